package reach

import (
	"math"
	"testing"
	"time"
)

// Whoever floods a voter can hold its extra draws back, and let them go just long enough to pay off the shortfall.
func TestNodeWhoseDrawsAreHeldBackMayLackOnlyTheUsualAnswers(t *testing.T) {
	r := newRig(t, 1, 800, 1000, 1000)
	r.until(true, ordinaryJoin)
	r.while(true, time.Minute)
	r.SetDrawn(1)
	for r.live = 770; !r.Pressed(); {
		r.step()
	}
	stopped := false
	for range 2 * time.Minute / step {
		if r.SetDrawn(0.1); r.Open() && r.Meter.behindLine.answers > 1.1*allowance {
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
func TestLossThatCanBeBorneIsSeldomTakenForACut(t *testing.T) {
	t.Parallel()
	const nodes = 400
	for live, want := range map[float64][2]int{7700: {0, 1}, 7520: {0, nodes / 50}, 5000: {nodes, nodes}} {
		stopped := 0
		for seed := range uint64(nodes) {
			r := newRig(t, seed, rightFloor, 10_000, 10_000)
			r.SetDrawn(1)
			r.until(true, ordinaryJoin)
			r.while(true, 35*time.Second)
			end := r.now + choose(live > 5000, 30*time.Second, 10*time.Second)
			for r.live = live; r.Open() && r.now < end; {
				r.step()
			}
			if !r.Open() {
				stopped++
			}
		}
		if stopped < want[0] || stopped > want[1] {
			t.Errorf("with %v of 10,000 live, %d of %d nodes stop, want %d to %d", live, stopped, nodes, want[0], want[1])
		}
	}
}

func choose[T any](first bool, a, b T) T {
	if first {
		return a
	}
	return b
}

// Luck would give such a node a proof every few minutes, and its short spells would have little margin.
func TestNodeThatStopsJustUnderItsLineSeldomStartsAgain(t *testing.T) {
	t.Parallel()
	starts := 0
	for seed := range uint64(20) {
		r := serving(t, seed, 10_000)
		r.SetDrawn(1)
		r.live = 7350
		r.until(false, 10*time.Minute)
		for range 10 * time.Minute / step {
			r.step()
		}
		starts += r.proofs - 1
		r.live = 7900
		r.until(true, time.Minute)
	}
	if starts > 2 {
		t.Errorf("20 nodes start %d times in 10 minutes", starts)
	}
}

// A proof once ruled out only 15/16 of the line. Luck then started nodes well under it, and a restart had no record of that.
func TestNoNodeStartsJustUnderTheUnfairShare(t *testing.T) {
	t.Parallel()
	for seed := range uint64(120) {
		size := []float64{120, 1000, 11_000}[seed%3]
		r := newRig(t, seed, RightFloor(int(size)), size*(0.75+float64(seed%5)/6), math.Floor(0.699*size))
		r.SetDrawn(1)
		r.while(false, 3*time.Minute)
	}
}

// The earlier tries would prove the floor, which the memory has since fallen under.
func TestNodeThatJustMissesAProofOfItsFloorProvesItsLine(t *testing.T) {
	r := newRig(t, 1, 89, 91, 91)
	r.SetDrawn(1)
	for range 30 * time.Second / step {
		r.Meter.barred = r.Meter.newest
		r.step()
	}
	r.population, r.live = 87, 87
	r.until(true, 15*time.Second)
}
