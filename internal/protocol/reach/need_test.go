package reach

import (
	"testing"
	"time"
)

// Whoever floods a voter can hold its extra draws back, and let them go just long enough to pay off the shortfall.
func TestNodeWhoseDrawsAreHeldBackMayLackOnlyTheUsualAnswers(t *testing.T) {
	r := newRig(t, 1, 800, 1000, 1000)
	r.until(true, ordinaryJoin)
	r.while(true, time.Minute)
	r.SetDrawn(1)
	for r.live = 750; !r.Pressed(); {
		r.step()
	}
	stopped := false
	for range 2 * time.Minute / step {
		if r.SetDrawn(0.2); r.Open() && r.Meter.behindLine.answers > 1.1*allowance {
			t.Fatalf("it serves while it lacks %.0f answers", r.Meter.behindLine.answers)
		}
		r.step()
		stopped = stopped || !r.Open()
	}
	if !stopped {
		t.Error("it has not stopped")
	}
}

// The tries that first show a loss are those with the worst luck, so they alone can't say how deep it is.
func TestLossThatCanBeBorneIsSeldomTakenForAHopelessOne(t *testing.T) {
	const nodes = 1000
	for live, want := range map[float64][2]int{740: {0, 3}, 500: {nodes * 9 / 10, nodes}} {
		stopped := 0
		for seed := range uint64(nodes) {
			r := newRig(t, seed, 800, 1000, 1000)
			r.until(true, ordinaryJoin)
			r.while(true, 35*time.Second)
			for r.live = live; r.Open() && !r.Pressed(); r.step() {
				r.SetDrawn(1)
			}
			if !r.Open() {
				stopped++
			}
		}
		if stopped < want[0] || stopped > want[1] {
			t.Errorf("with %v of 1000 live, %d of %d nodes stop without trying more draws, want %d to %d", live, stopped, nodes, want[0], want[1])
		}
	}
}
