package reach

import (
	"math/rand/v2"
	"testing"
	"time"
)

const usual = 12_000

// drawer feeds a meter as a node would: from a memory with a fifth of ghosts,
// until 20 tries a second have answered or 40 have been made.
type drawer struct {
	*Meter
	now    time.Duration
	random *rand.Rand
}

func newDrawer(seed uint64) *drawer {
	d := &drawer{Meter: New(0, 0, 2.0/3, 0, 0), random: rand.New(rand.NewPCG(seed, 0))}
	d.run(time.Minute, 1, TooFew)
	return d
}

// run draws at a reach until the verdict is stop, and returns how long that took.
func (d *drawer) run(limit time.Duration, reach float64, stop Verdict) time.Duration {
	const remembered = 1.2 * usual
	start := d.now
	for d.now-start < limit && d.Verdict() != stop {
		for tries, answers := 0, 0; tries < 40 && answers < 20; tries++ {
			if d.Try(d.now, remembered); d.random.Float64() < reach*usual/remembered {
				d.Answered(d.now, remembered)
				answers++
			}
		}
		d.now += time.Second
		d.Update(d.now, d.Verdict() == Enough)
	}
	return d.now - start
}

func TestHalfTheNetworkIsNoticedAndItsReturnToo(t *testing.T) {
	for seed := range uint64(300) {
		d := newDrawer(seed)
		if took := d.run(time.Hour, 0.5, TooFew); took > 20*time.Second {
			t.Fatalf("seed %d: a split took %v to notice", seed, took)
		}
		if took := d.run(10*time.Minute, 0.5, Enough); took < 10*time.Minute {
			t.Fatalf("seed %d: it served again %v into the split", seed, took)
		}
		if took := d.run(time.Hour, 1, Enough); took > 15*time.Second {
			t.Fatalf("seed %d: a heal took %v to notice", seed, took)
		}
	}
}

func TestLosingAFifthIsNoReasonToRefuse(t *testing.T) {
	for seed := range uint64(300) {
		if took := newDrawer(seed).run(5*time.Minute, 0.8, TooFew); took < 5*time.Minute {
			t.Fatalf("seed %d: refused after %v", seed, took)
		}
	}
}

func TestUsualFollowsSlowChangeAndAgesOnDisk(t *testing.T) {
	d, reach := newDrawer(1), 1.0
	for range 60 {
		reach *= 0.98
		d.run(time.Minute, reach, TooFew)
	}
	if d.Verdict() != Enough || d.Usual() > 1.2*reach*usual {
		t.Errorf("after shrinking 2%% a minute to %.0f: verdict %d, usual %.0f", reach*usual, d.Verdict(), d.Usual())
	}
	if aged := New(0, 0, 2.0/3, 1000, 10*time.Minute).Usual(); aged < 730 || aged > 745 {
		t.Errorf("1,000 aged by ten minutes is %.0f, want 737", aged)
	}
}

func TestAnswersToDiscardedTriesDoNotCount(t *testing.T) {
	const live, required = 39, 46
	m := New(0, required, 2.0/3, 0, 0)
	m.Reset(time.Second / 2)
	for range 20 {
		m.Answered(time.Second/4, live)
	}
	for now := time.Second / 2; now < 10*time.Second; now += time.Second {
		for range 20 {
			m.Try(now, live)
			m.Answered(now, live)
		}
		if m.Update(now, false); m.Verdict() == Enough {
			t.Fatalf("after %v it takes %d prefixes for %.0f", now, live, m.Live())
		}
	}
	if m.Live() != live {
		t.Errorf("it estimates %.1f of %d prefixes", m.Live(), live)
	}
}
