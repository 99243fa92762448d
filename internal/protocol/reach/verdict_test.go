package reach

import (
	"testing"
	"time"
)

// These tests have the right floor for 10,000 prefixes.
const rightFloor = 8000

// serving returns a gate that has served a whole network for a minute.
func serving(t *testing.T, seed uint64, population float64) *rig {
	t.Helper()
	r := newRig(t, seed, rightFloor, population, 10_000)
	r.until(Serving, time.Minute)
	r.while(true, time.Minute)
	return r
}

func TestLosingAnEighthStopsNobodyAndIsSoonProved(t *testing.T) {
	for seed := range uint64(20) {
		for _, population := range []float64{8800, 10_000, 11_500} {
			r := newRig(t, seed, rightFloor, population, 8700)
			r.until(Serving, 25*time.Second)
			r.while(true, 20*time.Minute)
		}
	}
}

// The gate tests for ever, so it must be very seldom wrong, however few of its tries are answered.
func TestLuckAmongGhostsDoesNotServe(t *testing.T) {
	for seed := range uint64(20) {
		for _, population := range []float64{10_000, 40_000, 240_000} {
			newRig(t, seed, rightFloor, population, 0.8*rightFloor).while(false, 20*time.Minute)
		}
	}
}

// Chernoff's bound is exact about small counts, where 4.5 standard errors come once in 700.
func TestHandfulOfAnswersIsNoProof(t *testing.T) {
	const population, tries = 100 * rightFloor, 40
	lucky := tally{tries: tries, tried: tries * population, answered: 3 * population}
	if lucky.proves(rightFloor) {
		t.Error("3 answers, where 0.4 were due, are a proof")
	}
	lucky.answered = 6 * population
	if !lucky.proves(rightFloor) {
		t.Error("6 answers are no proof")
	}
}

// This is the bound on the attackers' share. Here the surveys find a whole network.
func TestDrawsNeverFallFarBehindWhileANodeServes(t *testing.T) {
	for seed := range uint64(10) {
		for _, part := range []float64{0.5, 0.8, 0.9, 0.97} {
			r := serving(t, seed, 12_000)
			r.live = part * rightFloor
			r.onlySurveyed = 12_000 - r.live
			open := patience * tick
			served := r.until(Unproven, 20*time.Minute) - open
			// Luck may bring more answers than their mean, but not twice the allowance more.
			if lacking := 20 * served.Seconds() * (rightFloor - r.live) / r.population; lacking > 3*allowance {
				t.Errorf("at %v of its floor it served for %v, while %.0f answers were lacking", part, served, lacking)
			}
		}
	}
}

func TestLateAnswersAreNoShortfall(t *testing.T) {
	r := serving(t, 1, 10_000)
	for start := r.now; r.now-start < 5*time.Minute; {
		r.roundTrip = step
		r.while(true, time.Second)
		r.roundTrip = (patience + 2) * tick
		r.while(true, 2*step)
	}
}

func TestMemoryUnderTheFloorStopsANodeAtOnce(t *testing.T) {
	r := serving(t, 1, 10_000)
	r.population, r.live = rightFloor-1, rightFloor-1
	r.until(Unproven, 2*step)
}

func TestMemoryWithLittleToSpareMayMissATry(t *testing.T) {
	r := newRig(t, 1, rightFloor, 1.06*rightFloor, 1.055*rightFloor)
	r.until(Serving, time.Minute)
	r.while(true, time.Hour)
}

func TestSlowLinkDoesNotHideAProof(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed, rightFloor, 9000, 8750)
		r.roundTrip = 3500 * time.Millisecond
		r.until(Serving, 20*time.Second)
	}
}
