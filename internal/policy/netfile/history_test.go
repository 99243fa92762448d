package netfile

import (
	"fmt"
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

// histories were each taken whole by releases up to b4fec10. A key comes back in them, and then carol's is replaced.
func histories(t *testing.T) (local string, all map[string][][]byte) {
	removed := unsealed(t, plain(2, 100, 1, alice, carol), alice)
	last := []byte(unsealed(t, plain(4, 100, 1, alice, bob, dave), bob))
	return plain(1, 100, 1, alice, bob, carol), map[string][][]byte{
		"put back":          {[]byte(removed), []byte(unsealed(t, plain(3, 100, 1, alice, bob, carol), alice)), last},
		"undone by a rival": {[]byte(removed), outranking(t, removed, plain(2, 100, 1, alice, bob, carol), alice), last},
	}
}

func TestAnUpgradeKeepsEveryFileThatWasTaken(t *testing.T) {
	local, all := histories(t)
	for name, kept := range all {
		for _, installed := range []string{local, string(kept[1])} {
			chain := NewChain(parsed(t, installed), false, kept)
			if got := chain.Newest().Serial; got != 4 || chain.Take([]byte(signedBy(t, plain(5, 8, 1, carol), carol))) == nil {
				t.Errorf("%s: it starts at serial %d, or obeys the replaced key", name, got)
			}
		}
	}
}

func TestANewcomerFollowsAHistoryInWhichAKeyCameBack(t *testing.T) {
	local, all := histories(t)
	reached := map[string]int64{}
	for name, kept := range all {
		newcomer := chainOf(t, local)
		catchUp(newcomer, NewChain(parsed(t, local), false, kept))
		reached[name] = newcomer.Newest().Serial
	}
	if reached["put back"] != 4 {
		t.Errorf("it gets to serial %d of 4", reached["put back"])
	}
	knownbug.Shows(t, "k29-rival-publishers", reached["undone by a rival"] < 4, "after rival lists it gets to serial %d of 4", reached["undone by a rival"])
}

func TestAKeyThatWasDroppedByMistakeComesBackAtEveryNode(t *testing.T) {
	first, second := plain(1, 100, 2, alice, bob, carol), plain(2, 100, 2, alice, bob)
	silent, cure := signedBy(t, plain(3, 100, 2, alice, bob, carol), alice, bob), signedBy(t, meant(3, 100, 2, alice, bob, carol), alice, bob)
	old := unsealed(t, second, alice, bob)
	wantTaken(t, true, first, []string{old}, silent)
	wantTaken(t, true, old, nil, silent)
	for _, mistake := range []string{old, signedBy(t, second, alice, bob), signedBy(t, meant(2, 100, 2, alice, bob), alice, bob)} {
		wantTaken(t, true, first, []string{mistake}, cure)
		wantTaken(t, true, mistake, nil, cure)
		// No node publishes a file that nodes with more history than its own would refuse.
		for _, chain := range []*Chain{chainOf(t, first, mistake), chainOf(t, mistake)} {
			wantError(t, chain.DoubtList(parsed(t, silent)), "add publishers-at = 3")
			if err := chain.DoubtList(parsed(t, cure)); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestAnOldDraftUnderALaterSerialUndoesNoChange(t *testing.T) {
	first := plain(1, 100, 1, alice, bob)
	for name, c := range map[string]struct {
		needed int
		list   []key
	}{"replaced": {1, []key{alice, carol}}, "removed": {1, []key{alice}}, "added": {1, []key{alice, bob, carol}}, "more must sign": {2, []key{alice, bob}}} {
		t.Run(name, func(t *testing.T) {
			draft := plain(9, 100, 1, alice, bob)
			sealed := signedBy(t, draft, alice, bob, carol)
			for _, stale := range []string{sealed, unsealed(t, draft, alice, bob)} {
				silent, everyday := signedBy(t, plain(2, 100, c.needed, c.list...), alice), signedBy(t, plain(3, 100, c.needed, c.list...), alice, bob)
				wantArrival(t, false, first, []string{silent}, stale)
				wantArrival(t, false, first, []string{silent, everyday}, stale)
				// With publishers-at, a node needs no history.
				said := meant(2, 100, c.needed, c.list...)
				wantTaken(t, false, said, nil, stale)
				wantArrival(t, false, signedBy(t, said, alice), nil, stale)
				wantTaken(t, false, signedBy(t, said, alice), nil, sealed)
				// A disk on which the fifth release has put the draft also has the list that shows it for one.
				kept := [][]byte{[]byte(signedBy(t, first, alice)), []byte(signedBy(t, said, alice)), []byte(stale)}
				wantSerial(t, NewChain(parsed(t, string(kept[1])), false, kept), 2)
				wantArrival(t, false, first, []string{signedBy(t, said, alice)}, stale)
			}
		})
	}
}

func TestADraftOfAnEarlierChangeUndoesNoLaterOne(t *testing.T) {
	first, second := plain(1, 100, 1, alice, bob), signedBy(t, meant(2, 100, 1, alice, carol), alice)
	third := signedBy(t, meant(3, 100, 1, alice, dave), alice)
	for _, draft := range []string{"publishers-at = 2\n" + plain(4, 100, 1, alice, carol), plain(4, 100, 1, alice, bob, mallory)} {
		wantArrival(t, false, first, []string{second, third}, signedBy(t, draft, alice))
		wantTaken(t, false, third, nil, signedBy(t, draft, alice))
	}
	forgetful := signedBy(t, plain(4, 100, 1, alice, dave), alice)
	wantError(t, chainOf(t, third).DoubtList(parsed(t, forgetful)), "lacks publishers-at = 3")
}

func TestANodeThatTookAnOldDraftIsWonBack(t *testing.T) {
	first := plain(1, 100, 1, alice, bob)
	ahead, late := chainOf(t, first, signedBy(t, plain(2, 100, 1, alice, carol), alice)), chainOf(t, first, signedBy(t, plain(3, 100, 1, alice, bob), alice))
	if catchUp(ahead, late) != 0 {
		t.Error("the draft has spread")
	}
	if err := ahead.Publish(parsed(t, signedBy(t, meant(4, 100, 1, alice, carol), alice))); err != nil {
		t.Fatal(err)
	}
	catchUp(late, ahead)
	wantSerial(t, late, 4)
}

// The fifth release signed the first change and the draft. A node that starts later does not know the first list.
func TestPublishersAtGuardsAnEarlierChangeToo(t *testing.T) {
	first, second := plain(1, 100, 1, alice, bob, carol), unsealed(t, plain(2, 100, 1, alice, bob, dave), alice)
	third := signedBy(t, meant(3, 100, 1, alice, erin, dave), alice)
	for _, list := range [][]key{{alice, bob, carol}, {alice, carol, dave}, {alice, carol}} {
		draft := unsealed(t, plain(4, 100, 1, list...), alice)
		wantArrival(t, false, first, []string{second, third}, draft)
		wantArrival(t, false, second, []string{third}, draft)
		silent := signedBy(t, plain(3, 100, 1, alice, bob, dave, erin), alice)
		wantArrival(t, false, second, []string{silent}, string(outranking(t, silent, plain(3, 100, 1, list...), alice)))
	}
}

// The node was off while dave's key was added and replaced, and got the later file from a peer or as its local one.
func TestANodeThatMissedAKeyDoesNotTakeItBack(t *testing.T) {
	first := plain(1, 100, 1, alice, carol)
	for _, at := range []int{3, 7} {
		change := signedBy(t, meant(at, 100, 1, alice, carol, erin), alice)
		installed := func() *Chain {
			return NewChain(parsed(t, change), false, [][]byte{[]byte(signedBy(t, first, alice))})
		}
		for _, stale := range []string{
			unsealed(t, plain(at+1, 100, 1, alice, carol, dave), alice),
			signedBy(t, fmt.Sprintf("publishers-at = %d\n", at)+plain(at+1, 100, 1, alice, mallory, dave), alice),
			string(outranking(t, change, meant(at, 100, 1, alice, mallory, dave), alice)),
		} {
			wantArrival(t, false, first, []string{change}, stale)
			if installed().Take([]byte(stale)) == nil {
				t.Errorf("with the change at %d as its local file it takes:\n%s", at, stale)
			}
		}
	}
	// The file before serial 1 had none.
	wantArrival(t, false, signedBy(t, meant(1, 100, 1, alice, erin), alice), nil, unsealed(t, plain(2, 100, 1, alice, dave), alice))
}

func TestRivalsSettleAfterEverydayFiles(t *testing.T) {
	first, everyday := plain(1, 100, 1, alice, carol), []string{signedBy(t, plain(2, 100, 1, alice, carol), alice), signedBy(t, plain(3, 100, 1, alice, carol), alice)}
	loser := signedBy(t, meant(4, 100, 1, alice, dave), alice)
	winner := outranking(t, loser, meant(4, 100, 1, alice, erin), alice)
	if err := chainOf(t, first, append(everyday, loser)...).Clone().Take(winner); err != nil {
		t.Error(err)
	}
}

// The change with publishers-at follows an everyday file. Then a publisher with the fifth release replaces carol's key.
func TestAChangeThatTheFifthReleaseSignedReachesNodesThatRestartedOrAreNew(t *testing.T) {
	first, everyday := plain(1, 100, 1, alice, carol, dave), signedBy(t, plain(2, 100, 1, alice, carol, dave), alice)
	change := signedBy(t, meant(3, 100, 1, alice, carol, erin), alice)
	for _, later := range [][]string{nil, {signedBy(t, "publishers-at = 3\n"+plain(4, 100, 1, alice, carol, erin), alice)}} {
		for _, local := range []string{first, everyday, change} {
			ahead := chainOf(t, signedBy(t, first, alice), append([]string{everyday, change}, later...)...)
			restarted, newcomer := NewChain(parsed(t, local), false, ahead.Signed()), chainOf(t, first)
			catchUp(newcomer, restarted)
			for _, chain := range []*Chain{restarted, NewChain(parsed(t, local), false, restarted.Signed()), newcomer} {
				wantError(t, chain.Take([]byte(unsealed(t, plain(5, 100, 1, alice, carol, dave), alice))), "old draft")
				if err := chain.Take([]byte(unsealed(t, plain(5, 100, 1, alice, bob, erin), alice))); err != nil {
					t.Error(err)
				}
			}
		}
	}
}

func TestRivalsSettleAtANodeThatRestartedAfterEverydayFiles(t *testing.T) {
	first, loser := plain(1, 100, 1, alice, carol), signedBy(t, meant(4, 100, 1, alice, dave), alice)
	ran := chainOf(t, first, signedBy(t, plain(2, 100, 1, alice, carol), alice), signedBy(t, plain(3, 100, 1, alice, carol), alice), loser)
	if err := NewChain(parsed(t, first), false, ran.Signed()).Take(outranking(t, loser, meant(4, 100, 1, alice, erin), alice)); err != nil {
		t.Error(err)
	}
}

func TestAChangeWithPublishersAtCostsALateNodeOneMoreFile(t *testing.T) {
	first := plain(1, 100, 1, alice)
	ahead, late := chainOf(t, first), chainOf(t, first)
	for serial, list, at := 2, []key{alice}, ""; serial <= 20; serial++ {
		if serial%8 == 0 {
			list, at = append(list, keyOf(byte(serial))), fmt.Sprintf("publishers-at = %d\n", serial)
		}
		if err := ahead.Take([]byte(signedBy(t, at+plain(serial, 100, 1, list...), alice))); err != nil {
			t.Fatal(err)
		}
	}
	if files := catchUp(late, ahead); files != 5 {
		t.Errorf("%d files for two changes of publishers and the newest", files)
	}
	wantSerial(t, late, 20)
}
