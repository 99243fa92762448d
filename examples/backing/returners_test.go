package backing

import (
	"slices"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/knownbug"
)

// Each prefix has two hosts, and the second restarts. Each side has the first host of half of the prefixes.
func TestHalfHasEnoughInASplitDuringARollingRestart(t *testing.T) {
	stay, back := fleet(1, 1), fleet(2, 2)
	bothHaveEnough := func(farewell []peersample.Peer) bool {
		for _, side := range [][]peersample.Peer{slices.Concat(stay[:10], back[10:]), slices.Concat(back[:10], stay[10:])} {
			r := new(Roll)
			r.Add(slices.Concat(stay, back), 16)
			if r.Leave(farewell); !areEnough(r, side) {
				return false
			}
		}
		return true
	}
	if bothHaveEnough(nil) {
		t.Error("both sides have enough without a farewell")
	}
	knownbug.Shows(t, "restart-in-split", bothHaveEnough(back), "each side has excused the hosts that came back on the other")
}

func TestNodesThatMoveToEachOthersPrefixesHaveTooLittle(t *testing.T) {
	before, after := fleet(1, 1), fleet(2, 1)
	for i := range after {
		after[i].ID = before[(i+1)%len(before)].ID
	}
	r := new(Roll)
	r.Add(before, 16)
	r = restarted(r)
	pass(r, 1, after)
	knownbug.Shows(t, "renumber-halt", !areEnough(r, after), "all vote, and each is missed at its old address")
}
