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
	r.until(true, time.Minute)
	r.while(true, time.Minute)
	return r
}

func TestLosingAnEighthStopsNobodyAndIsSoonProved(t *testing.T) {
	for seed := range uint64(20) {
		for _, population := range []float64{8800, 10_000, 11_500} {
			r := newRig(t, seed, rightFloor, population, 8700)
			r.until(true, 25*time.Second)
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
	floor := goal{needed: rightFloor, unfair: nearMiss * rightFloor, odds: floorOdds}
	if lucky.proves(floor) {
		t.Error("3 answers, where 0.4 were due, are a proof")
	}
	lucky.answered = 9 * population
	if !lucky.proves(floor) {
		t.Error("9 answers are no proof")
	}
}

// This is the bound on the attackers' share.
func TestDrawsNeverFallFarBehindWhileANodeServes(t *testing.T) {
	for seed := range uint64(10) {
		for _, part := range []float64{0.5, 0.8, 0.9, 0.97} {
			r := serving(t, seed, 12_000)
			r.live = part * rightFloor
			before := r.made
			served := r.until(false, 20*time.Minute)
			settled := (r.made - before) * (1 - (patience*tick).Seconds()/served.Seconds())
			// Luck may bring more answers than their mean, but not twice the allowance more.
			if lacking := settled * (rightFloor - r.live) / r.population; lacking > 3*allowance {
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

func TestSmallMemoryPressesOrStopsANodeAtOnce(t *testing.T) {
	r := serving(t, 1, 10_000)
	r.SetDrawn(1)
	r.population, r.live = rightFloor-1, rightFloor-1
	if r.step(); !r.Pressed() {
		t.Error("it is not pressed under its floor")
	}
	r.population, r.live = 7000, 7000
	r.until(false, 2*step)
}

func TestMemoryWithLittleToSpareMayMissATry(t *testing.T) {
	r := newRig(t, 1, rightFloor, 1.06*rightFloor, 1.055*rightFloor)
	r.until(true, time.Minute)
	r.while(true, time.Hour)
}

func TestSlowLinkDoesNotHideAProof(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed, rightFloor, 9000, 8750)
		r.roundTrip = 3500 * time.Millisecond
		r.until(true, 20*time.Second)
	}
}

func TestGhostsDoNotHideAProof(t *testing.T) {
	for seed := range uint64(20) {
		newRig(t, seed, rightFloor, 80_000, 10_000).until(true, 45*time.Second)
	}
}

func TestLongWaitForAProofDoesNotSlowARefusal(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed, rightFloor, 20_000, 7300)
		r.while(false, 3*time.Minute)
		r.live = 10_000
		r.until(true, time.Minute)
		r.live = 5000
		r.until(false, 25*time.Second)
	}
}

// Half of 1,000 prefixes are cut off, among 4,000 ghosts. At 40 tries a second, 48 answers are
// lacking after 20 s under the right floor, and 36 s under the lower. Tries take 4 s to settle.
func TestGhostsDoNotHideACutForLong(t *testing.T) {
	for floor, limit := range map[int]time.Duration{RightFloor(1000): 25 * time.Second, 667: 42 * time.Second} {
		var sum time.Duration
		for seed := range uint64(50) {
			r := newRig(t, seed, floor, 5000, 1000)
			r.until(true, time.Minute)
			r.while(true, 130*time.Second)
			r.live = 500
			sum += r.until(false, 3*time.Minute)
		}
		if sum/50 > limit {
			t.Errorf("with a floor of %d it is noticed after %v on average", floor, sum/50)
		}
	}
}

// The latest tries were made from a smaller memory, and would hide its growth for seconds.
func TestMemoryThatHasJustGrownEnoughGivesHopeAtOnce(t *testing.T) {
	r := newRig(t, 1, rightFloor, 4000, 4000)
	r.while(false, 5*time.Second)
	before := r.Hopeful()
	r.population, r.live = 10_000, 10_000
	if r.step(); before || !r.Hopeful() {
		t.Errorf("hope was %v, and is %v", before, r.Hopeful())
	}
}

// A wary node stops on less evidence, and must still settle in a network that has lost an eighth.
func TestWaryNodeSeldomStopsAgainWithoutCause(t *testing.T) {
	const runs = 500
	stops := 0
	for seed := range uint64(runs) {
		r := newRig(t, seed, rightFloor, 10_500, 10_000)
		r.until(true, time.Minute)
		r.live = 1000
		r.until(false, time.Minute)
		r.live = 8750
		r.until(true, time.Minute)
		for range time.Minute / step {
			if r.step(); !r.Open() {
				stops++
				break
			}
		}
	}
	if stops > runs/100 {
		t.Errorf("%d of %d stop again", stops, runs)
	}
}

// One step's hasty draws were all unanswered, in a network that had only just started.
func TestOneSilentStepThatLaterTriesHaveMadeUpForIsNoShortfall(t *testing.T) {
	r := newRig(t, 1, 8, 12, 12)
	r.until(true, time.Minute)
	r.Hamper()
	for range 35 {
		r.Meter.Try(r.now, r.population)
	}
	r.while(true, 30*time.Second)
}
