package reach

import (
	"testing"
	"time"
)

// surveyRate returns the prefixes that are surveyed each second, over an hour.
func (r *rig) surveyRate() float64 {
	r.surveyed = 0
	for range time.Hour / step {
		r.step()
	}
	return float64(r.surveyed) / time.Hour.Seconds()
}

func TestSurveysAreFew(t *testing.T) {
	for _, c := range []struct{ population, live, most float64 }{
		{10_000, 10_000, 0},
		{11_500, 8750, 2.5},
		{10_000, 5000, 0.1},
		// Here the verdict is always in doubt, and only the refill is left to bound them.
		{10_000, 7700, 11},
	} {
		r := serving(t, 1, c.population)
		r.live = c.live
		if rate := r.surveyRate(); rate > c.most {
			t.Errorf("with %v live it surveys %.2f prefixes a second", c.live, rate)
		}
	}
}

// The draws alone would take minutes.
func TestSurveysHastenAProofAmongGhosts(t *testing.T) {
	for seed := range uint64(20) {
		newRig(t, seed, rightFloor, 80_000, 10_000).until(Serving, 45*time.Second)
	}
}

func TestLongWaitForAProofDoesNotSlowARefusal(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed, rightFloor, 20_000, 7300)
		r.while(false, 3*time.Minute)
		r.live = 10_000
		r.until(Serving, time.Minute)
		r.live = 5000
		r.until(Unproven, 14*time.Second)
	}
}

// Half of 1,000 prefixes are cut off. The draws alone would take over a minute.
func TestGhostsDoNotHideACutForLong(t *testing.T) {
	// The lower floor leaves the node nearer to its requirement, which takes more tries to show.
	for floor, limit := range map[int]time.Duration{RightFloor(1000): 12500 * time.Millisecond, 667: 16 * time.Second} {
		var sum time.Duration
		for seed := range uint64(50) {
			r := newRig(t, seed, floor, 5000, 1000)
			r.until(Serving, time.Minute)
			r.while(true, 130*time.Second)
			r.live = 500
			sum += r.until(Unproven, 2*time.Minute)
		}
		if sum/50 > limit {
			t.Errorf("with a floor of %d it is noticed after %v on average", floor, sum/50)
		}
	}
}

func TestNewViewThatWillSufficeIsNotSurveyed(t *testing.T) {
	r := newRig(t, 1, rightFloor, 10_000, 9500)
	r.until(Filling, ordinaryJoin)
	r.surveyed = 0
	r.until(Serving, ordinaryJoin)
	if r.surveyed > 0 {
		t.Errorf("it surveyed %d prefixes", r.surveyed)
	}
}

// The latest tries were made from a smaller memory, and would hide its growth for seconds.
func TestMemoryThatHasJustGrownEnoughIsSurveyedAtOnce(t *testing.T) {
	r := newRig(t, 1, rightFloor, 4000, 4000)
	r.while(false, 5*time.Second)
	r.population, r.live = 10_000, 10_000
	r.while(false, 2*step)
	if r.surveyed == 0 {
		t.Error("it has not surveyed")
	}
}
