package reach

import (
	"testing"
	"time"
)

// Attackers are found first, so draws from the smaller memory would give them too much of the first view.
func TestProofTakesNoDrawsFromAMemoryThatHasSinceGrownByAFifth(t *testing.T) {
	for seed := range uint64(10) {
		whole := newRig(t, seed, 800, 1000, 1000).until(true, time.Minute)
		r := newRig(t, seed, 800, 830, 830)
		r.while(false, 3*time.Second)
		r.population, r.live = 1000, 1000
		if took := r.until(true, time.Minute); took < whole-time.Second || took > whole+step {
			t.Errorf("seed %d: it takes %v more, and %v with a whole memory", seed, took, whole)
		}
	}
}

func TestProofWaitsLittleLongerThanItsAnswersTake(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 1500 * time.Millisecond, 2 * time.Second} {
		near := newRig(t, 1, 800, 1000, 950).until(true, time.Minute)
		r := newRig(t, 1, 800, 1000, 950)
		r.roundTrip = roundTrip
		if took := r.until(true, time.Minute); took > near+roundTrip+usualAnswer*tick {
			t.Errorf("with round trips of %v it takes %v, and otherwise %v", roundTrip, took, near)
		}
	}
}
