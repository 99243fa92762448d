package reach

import (
	"testing"
	"time"
)

// slowestNotice cuts 300 nodes to seven tenths of 2,000 prefixes, after a time among so many live ones.
func slowestNotice(t *testing.T, population, live float64, before time.Duration) (longest time.Duration) {
	if testing.Short() {
		t.Skip("a gate has one thread, so the race detector would only slow its simulations")
	}
	for seed := range uint64(300) {
		r := newRig(t, seed, 1600, population, 2000)
		r.until(true, time.Minute)
		r.live = live
		r.while(true, before)
		r.live = 1400
		longest = max(longest, r.until(false, time.Minute))
	}
	return longest
}

func TestCutOfThreeTenthsIsNoticedInTwentySeconds(t *testing.T) {
	for name, longest := range map[string]time.Duration{
		"with none dead": slowestNotice(t, 2000, 2000, time.Minute),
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
