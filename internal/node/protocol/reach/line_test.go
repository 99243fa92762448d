package reach

import (
	"testing"
	"time"
)

func TestLineLeavesRoomForThePromisedLossAndNoneForLuck(t *testing.T) {
	for size := 20.0; size <= 30_000; size *= 1.1 {
		for _, lots := range []float64{0, size / 10, size} {
			l := laps{size, lots}
			line := l.line(l.draws())
			for _, draws := range []float64{l.draws(), usualSamples} {
				if noise := l.spread(draws) / draws / window.Seconds(); noise > bearableNoise(line) {
					t.Errorf("%+v: a line of %.3f has no margin at %v draws", l, line, draws)
				}
			}
			if lots == 0 && size <= 2300 && l.spread(l.draws())/l.draws()/window.Seconds() > bearableNoise(line/(1+0.1*line*size/l.draws()/60)) {
				t.Errorf("%+v: a line of %.3f has no margin against traders", l, line)
			}
			// Churn hides 0.8 points more.
			if lots == 0 && (size <= 2000 && line > 0.702 || size <= 12_000 && line > 0.712) {
				t.Errorf("%+v: the line is %.3f", l, line)
			}
			if l.line(l.draws()/2) < line || l.pace(line+0.02) > l.pace(line+0.01) {
				t.Errorf("%+v: fewer draws lower the line, or more reach raises the pace", l)
			}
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
				right := laps{size: size}
				if line := r.lineWith(1) / size; line < right.leastReach(right.draws())-0.004 || r.laps().size > size*6/5 {
					t.Errorf("after %v among %v, seed %d has its line at %.3f", counted, population, seed, line)
				}
				if r.laps().size > size*1.1 {
					high++
				}
			}
			if high > 3 {
				t.Errorf("after %v among %v, %d nodes go by a tenth too much", counted, population, high)
			}
		}
	}
}
