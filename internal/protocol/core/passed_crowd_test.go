package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// The floor is confirmed for 900 prefixes, and 702 are left. The node can't know whether
// the others were visitors, or a growth that has made room for more attackers.
func TestALossAfterACrowdHasPassedIsTakenForADeeperCutAfterAGrowth(t *testing.T) {
	t.Parallel()
	for _, prefixes := range []int{1000, 1100} {
		o := newOutage(t, prefixes, 1)
		o.floor = RightFloor(900)
		o.settle(Config{Confirmed: today, WallClock: today})
		o.blocked = prefixes - 900
		o.during(40 * time.Second)
		o.blocked = prefixes - 702
		o.during(2 * time.Minute)
		got := o.during(5 * time.Minute)
		if percent, _ := o.worstWindows(0.95); percent > 15 {
			t.Errorf("after a growth to %d, attackers get %.1f%%", prefixes, percent)
		}
		knownbug.Shows(t, "passed-crowd-halts-in-loss", got.all < got.asked/2, "it serves %.0f of %.0f samples", got.all, got.asked)
	}
}
