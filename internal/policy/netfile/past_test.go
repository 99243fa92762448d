package netfile

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestAChainTakesIntoItsPastOnlyChangesThatLeadToItsKeys(t *testing.T) {
	second, third := board{2, 2, []key{alice, bob, dave}, trio.timer}, board{3, 2, []key{bob, dave, erin}, trio.timer}
	local, toSecond, toThird := third.file(t, 9, 100), trio.change(t, second, 2), second.change(t, third, 3)
	c := chainOf(t, local)
	for _, right := range []string{toThird, toSecond} {
		rival := boardOf(c.Lacks(), mallory)
		for _, wrong := range []string{"", local, second.draft(t, third, 3), trio.draft(t, second, 2), second.change(t, rival, 2), rival.change(t, rival, 2), signedBy(t, third.proposal(3), bob, proposer)} {
			if c.TakePast([]byte(wrong)) == nil {
				t.Fatalf("it takes\n%s", wrong)
			}
		}
		if err := c.TakePast([]byte(right)); err != nil {
			t.Fatal(err)
		}
	}
	late := chainOf(t, trio.text(1, 100))
	if catchUp(late, restarted(t, local, c)); late.Newest().Text != local || c.InForce().Text != local {
		t.Errorf("a late node ends with\n%s", late.Newest().Text)
	}
}

func TestAChainLearnsAChangeThatNoKeyOfTheNextListHasSigned(t *testing.T) {
	first, second, third := boardOf(1, alice), boardOf(2, bob), boardOf(3, carol)
	err := chainOf(t, second.change(t, third, 3)).TakePast([]byte(first.change(t, second, 2)))
	knownbug.Shows(t, "change-behind-new-list-forgotten", err != nil, "the verdict is: %v", err)
}

func TestNodesAgreeInWhicheverOrderTwoChangesFromOneListCome(t *testing.T) {
	local := trio.text(1, 100)
	east, west := chainOf(t, local, trio.change(t, boardOf(2, dave), 2)), chainOf(t, local, trio.change(t, boardOf(2, mallory), 2))
	catchUp(east, west)
	catchUp(west, east)
	knownbug.Shows(t, "k29-late-node-captured", east.Rank() != west.Rank(), "they hold %v and %v", east.Rank(), west.Rank())
}
