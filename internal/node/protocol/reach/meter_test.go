package reach

import (
	"math"
	"testing"
	"time"
)

func TestEstimateIsSteadyAndFollowsAChange(t *testing.T) {
	r := newRig(t, 1, 100, 1000, 0)
	for _, r.live = range []float64{900, 400, 700} {
		for range 30 * time.Second / step {
			r.step()
		}
		off := 0
		for range 2 * time.Minute / step {
			if r.step(); math.Abs(r.Meter.Live()-r.live) > 100 {
				off++
			}
		}
		if off > 5 {
			t.Errorf("with %v live it was over 100 off at %d steps", r.live, off)
		}
	}
}

// A refusing node states its reach with each partial round, from the first.
func TestEstimateIsCloseAtTheMomentOfACut(t *testing.T) {
	off := 0
	for seed := range uint64(1000) {
		r := newRig(t, seed, 48, 72, 72)
		r.until(true, 10*time.Second)
		r.while(true, 10*time.Second)
		r.live = 25
		if r.until(false, time.Minute); math.Abs(r.Meter.Live()-r.live) > 0.1*72 {
			off++
		}
	}
	if off > 50 {
		t.Errorf("%d of 1,000 are over 10 points out", off)
	}
}

func TestEstimateFollowsAMemoryThatGrowsButNotHearsay(t *testing.T) {
	for _, live := range []float64{700, 1000} {
		r := newRig(t, 1, 500, 700, 700)
		r.until(true, 10*time.Second)
		r.while(true, time.Minute)
		r.population, r.live = 1000, live
		if r.while(true, 15*time.Second); math.Abs(r.Meter.Live()-live) > 70 {
			t.Errorf("with %v live it states %v", live, r.Meter.Live())
		}
	}
}

func TestEstimateIsQuickWhenNearlyAllAnswer(t *testing.T) {
	r := newRig(t, 1, 500, 730, 700)
	r.until(true, 10*time.Second)
	r.while(true, time.Minute)
	r.population, r.live = 1040, 1000
	if r.while(true, 12*time.Second); r.Meter.Live() < 930 {
		t.Errorf("it states %v", r.Meter.Live())
	}
}

// The error is about 4.2% from the most tries, and 7.9% from the least.
func TestEstimateTakesMoreTriesAmongGhosts(t *testing.T) {
	const steps = int(time.Hour / step)
	r, squares := newRig(t, 1, 100, 2000, 1000), 0.0
	r.until(true, 10*time.Second)
	for range steps {
		r.step()
		squares += math.Pow(r.Meter.Live()/r.live-1, 2)
	}
	if off := math.Sqrt(squares / float64(steps)); off > 0.055 {
		t.Errorf("it is typically %.1f%% out", 100*off)
	}
}

// A young node's size is lasting after 45 s, and the estimate outlives a visit by many seconds.
func TestLagDoesNotMakeAVisitLast(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed, 40, 260, 260)
		r.until(true, 10*time.Second)
		r.while(true, 37*time.Second)
		r.live = 60
		for range time.Minute / step {
			r.step()
		}
		if usual := r.Size.Usual(); usual > 90 {
			t.Errorf("seed %d: its usual size is %.0f", seed, usual)
		}
	}
}
