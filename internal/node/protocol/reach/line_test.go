package reach

import (
	"math"
	"testing"
	"time"
)

func TestLineLeavesRoomForThePromisedLossAndNoneForLuck(t *testing.T) {
	// Churn hides 0.8 points more than is lost.
	if line := lineFor(1); line > 0.76-0.008-0.009 {
		t.Errorf("the line is %.4f", line)
	}
	for part := 0.05; part <= 1; part += 0.05 {
		if reach := LeastShare + part/10; lineFor(part/2) < lineFor(part) || samplesFor(reach+0.01) > samplesFor(reach) {
			t.Errorf("at %.2f, fewer draws lower the line, or more reach raises the pace", part)
		}
		// A node that uses up its allowance serves a window 0.3 points under its line.
		p, n := 0.1/(lineFor(part)-0.003), min(part*96*8/9, 80)*300
		if z := (0.15 - p) / math.Sqrt(p*(1-p)/n); z < 6.7 {
			t.Errorf("with %.2f of its draws, a node's line leaves a margin of %.2f", part, z)
		}
	}
}

// The floor is for half of the network, so only the node's count of its size sets the line. That is least sure among the dead.
func TestLineUnderACountedSizeIsNotTooLow(t *testing.T) {
	t.Parallel()
	const size = 2000
	for _, population := range []float64{size, 1.05 * size, 1.5 * size, 2.5 * size} {
		for _, counted := range []time.Duration{time.Minute, 3 * time.Minute} {
			high := 0
			for seed := range uint64(20) {
				r := newRig(t, seed, RightFloor(size/2), population, size)
				r.Size.share = FloorShare
				r.SetDrawn(1)
				r.until(true, time.Minute)
				r.while(true, counted)
				if line := r.lineWith(1) / size; line < reachFor(UsualPace)-0.004 || r.Size.known() > size*6/5 {
					t.Errorf("after %v among %v, seed %d has its line at %.3f", counted, population, seed, line)
				}
				if r.Size.known() > size*1.1 {
					high++
				}
			}
			if high > 3 {
				t.Errorf("after %v among %v, %d nodes go by a tenth too much", counted, population, high)
			}
		}
	}
}
