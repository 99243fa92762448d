package reach

import (
	"slices"
	"testing"
	"time"
)

// notices cuts 300 nodes to seven tenths of 2,000 prefixes, after a time among so many live ones. It returns how long each served on, in order.
func notices(t *testing.T, population, live float64, before time.Duration) (times []time.Duration) {
	if testing.Short() {
		t.Skip("a gate has one thread, so the race detector would only slow its simulations")
	}
	for seed := range uint64(300) {
		r := newRig(t, seed, 1600, population, 2000)
		r.until(true, time.Minute)
		r.live = live
		r.while(true, before)
		r.live = 1400
		times = append(times, r.until(false, time.Minute))
	}
	slices.Sort(times)
	return times
}

func slowestNotice(t *testing.T, population, live float64, before time.Duration) time.Duration {
	return slices.Max(notices(t, population, live, before))
}

func TestDeadHostsSeldomDelayTheNoticeOfACut(t *testing.T) {
	if times := notices(t, 4000, 2000, time.Minute); times[150] > 13*time.Second || times[296] > 20*time.Second {
		t.Errorf("with half of the memory dead the median takes %v, and the slowest hundredth %v", times[150], times[296])
	}
}

func TestCutOfThreeTenthsIsNoticedInTwentySecondsThoughTwoThirdsOfTheMemoryAreDead(t *testing.T) {
	if longest := slowestNotice(t, 6000, 2000, time.Minute); longest > 20*time.Second {
		t.Errorf("the slowest of 300 takes %v", longest)
	}
}

// They would hide a cut if only the silent ones were taken back, and show one if only the answered.
func TestSoundingsThatAreCalledOffCountForNothing(t *testing.T) {
	r := newRig(t, 1, 1600, 2000, 2000)
	r.until(true, time.Minute)
	r.while(true, time.Minute)
	r.roundTrip = 2 * time.Second
	r.while(true, time.Minute)
	before := r.Meter.latest(0, history)
	var tries []Try
	for range 300 {
		tries = append(tries, r.Meter.Sound(r.now, r.population))
	}
	r.Meter.Answered(tries[0])
	if !r.CallOffSoundings() || r.CallOffSoundings() {
		t.Error("it does not say that they were open, and then that none are")
	}
	r.Meter.Answered(tries[1])
	if after := r.Meter.latest(0, history); after != before {
		t.Errorf("the tries sum to %+v, and did to %+v", after, before)
	}
	r.while(true, time.Minute)
}

func TestCutOfThreeTenthsIsNoticedInTwentySeconds(t *testing.T) {
	for name, longest := range map[string]time.Duration{
		"with none dead":    slowestNotice(t, 2000, 2000, time.Minute),
		"with a sixth dead": slowestNotice(t, 2400, 2000, time.Minute),
		// They would like to use the soundings up.
		"after attackers have been silent": slowestNotice(t, 2100, 1800, 5*time.Minute),
	} {
		if longest > 20*time.Second {
			t.Errorf("%s the slowest takes %v", name, longest)
		}
	}
}

func TestSoundingsCostLittleWithoutACut(t *testing.T) {
	for _, c := range []struct{ population, live, most float64 }{{2100, 2000, 0.2}, {2000, 1700, 2.5}, {4000, 2000, 2.5}} {
		r := newRig(t, 1, 1600, c.population, c.live)
		r.until(true, time.Minute)
		r.while(true, time.Hour)
		if each := r.sounded / time.Hour.Seconds(); each > c.most {
			t.Errorf("%+v: it makes %.1f a second", c, each)
		}
	}
}
