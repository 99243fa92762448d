package core

import (
	"errors"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// joinInsideSplit starts a newcomer on the smaller side of a split, with a seed on that side.
func joinInsideSplit(t *testing.T) (*world, *node) {
	w := newWorld(t)
	w.found(80)
	w.run(time.Minute, nil)
	east := func(h prefix.Host) bool { return h.Lo >= public(60).Lo }
	w.filter = func(d *datagram) bool { return east(d.from) == east(d.to) }
	w.run(15*time.Second, nil)
	n := w.start(public(80), Config{Seeds: []prefix.Host{public(70)}})
	w.run(3*time.Minute, func() {
		if n.Serving(w.now) {
			t.Fatal("it takes its side for the whole network")
		}
	})
	if _, err := n.Sample(w.now, Request{Count: 20}, nil); !errors.Is(err, ErrCutOff) {
		t.Errorf("it says: %v", err)
	}
	if round, err := n.Sample(w.now, Request{Count: 20, AllowPartial: true}, nil); err != nil || !round.Partial || round.Reach != 0 {
		t.Errorf("a partial round: %+v, %v", round, err)
	}
	return w, n
}

func TestNewcomerInsideASplitWaitsForTheHeal(t *testing.T) {
	t.Parallel()
	w, n := joinInsideSplit(t)
	w.filter = nil
	w.await("it serves", 30*time.Second, func() bool { return n.Serving(w.now) })
	if known := n.Status(w.now).Remembered; known < 72 {
		t.Errorf("it serves knowing %d of 80 prefixes", known)
	}
}

func TestWarnedNewcomerOutlivesItsSeed(t *testing.T) {
	t.Parallel()
	w, n := joinInsideSplit(t)
	w.nodes[70].down, w.filter = true, nil
	w.await("it serves", time.Minute, func() bool { return n.Serving(w.now) })
}

func TestOldDiskDoesNotOverruleAWarning(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{40 * time.Minute, 24 * time.Hour} {
		w, _ := joinInsideSplit(t)
		old := w.nodes[65]
		old.down = true
		n := w.start(old.host, Config{Saved: old.Snapshot(), Downtime: downtime, Seeds: []prefix.Host{public(70)}})
		w.run(3*time.Minute, func() {
			if n.Serving(w.now) {
				t.Fatalf("after %v down it takes its side for the whole network", downtime)
			}
		})
		w.filter = nil
		w.await("it serves", time.Minute, func() bool { return n.Serving(w.now) })
	}
}

func TestResetReachOverrulesAWarning(t *testing.T) {
	t.Parallel()
	w, n := joinInsideSplit(t)
	n.ResetReach(w.now)
	w.await("it serves", 10*time.Second, func() bool { return n.Serving(w.now) })
}

func TestAttackersCannotHoldANewcomerWithFalseWarnings(t *testing.T) {
	inEachRelease(t, func(t *testing.T, packers float64) {
		for seed := range uint64(10) {
			s := newSiege(t, 2000, seed, packers)
			s.tactic = func(_ prefix.Host, _, reply *wire.Packet) time.Duration {
				reply.Flags |= wire.CutOff
				return 0
			}
			s.join(Config{})
			s.wantFairStart()
		}
	})
}

func TestNewcomerPullsFromPeersThatWarn(t *testing.T) {
	t.Parallel()
	for _, flags := range []wire.Flags{0, wire.CutOff} {
		// The honest seed stays silent, so the crawl has long ended while the node waits for it.
		s, pulls := newSiege(t, 2000, 1, 0), 0
		s.thaw = never
		s.tactic = func(_ prefix.Host, request, reply *wire.Packet) time.Duration {
			if reply.Kind == wire.Answer {
				reply.Flags = flags
			} else if listKindOf(request.Flags) == longList && s.now-s.victim.entered > 20*time.Second {
				pulls++
			}
			return 0
		}
		s.join(Config{})
		for range 40 * time.Second / Step {
			s.step()
		}
		if (pulls > 10) != (flags != 0) || pulls > 21 {
			t.Errorf("with flags %#x it made %d long pulls in 20 s", flags, pulls)
		}
	}
}

func TestSecondViewConfirmsAWarningByALowerBar(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		earlier, warners int
		want             bool
	}{{0, 33, true}, {0, 28, false}, {1, 28, true}, {1, 20, false}} {
		n := newWorld(t).start(public(0), Config{})
		for i := range n.slots {
			n.view.Seat(i, &Peer{Prefix: 1, Challenged: n.now})
			n.slots[i].seen.warns = i < c.warners
		}
		if n.warnings = c.earlier; n.viewWarns() != c.want {
			t.Errorf("%+v: it decides otherwise", c)
		}
	}
}

// Attackers answer first, so they are more of a view that is not yet full.
func TestWarningIsNotHeededWhileRepliesAreStillDue(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.start(public(0), Config{})
	n.enter(filling)
	seat := func(from, to int) {
		for i := from; i < to; i++ {
			n.view.Seat(i, &Peer{Prefix: 1, Challenged: n.now})
			n.slots[i].seen.warns = i < 28
		}
	}
	seat(0, 130)
	n.now += lead
	if n.reviewReadiness(); n.phase != filling || n.warnings > 0 {
		t.Fatalf("with 28 of 130 warning it is in phase %d, with %d warnings", n.phase, n.warnings)
	}
	seat(130, len(n.slots))
	if n.reviewReadiness(); n.phase != serving {
		t.Errorf("with 28 of 160 warning it is in phase %d", n.phase)
	}
}

// newSide is one side of a split: 1,200 hostile prefixes, and some honest ones.
func newSide(t *testing.T, seed uint64, honest int) *siege {
	s := newSiege(t, 1200+honest, seed, 1)
	s.hostile = 1200
	s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
	return s
}

// joinSmallSide starts a newcomer on a side that warns it. One of its seeds is on the other side.
func joinSmallSide(t *testing.T, seed uint64, honest int, lag time.Duration) *siege {
	s := newSide(t, seed, honest)
	s.honestFlags, s.lag = wire.CutOff, lag
	s.victim = s.start(public(s.prefixes), Config{Seeds: []prefix.Host{public(s.prefixes - 1), public(9000)}})
	return s
}

func servesSmallSide(t *testing.T, seed uint64, honest int, lag time.Duration) bool {
	s := joinSmallSide(t, seed, honest, lag)
	for range 2 * time.Minute / Step {
		if s.step(); s.victim.Serving(s.now) {
			return true
		}
	}
	return false
}

// Those who warn are under a quarter of its side, so one view in six or more would have under a fifth.
func TestNewcomerOnAVerySmallSideGoesByAllItsDraws(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, 2500 * time.Millisecond} {
		for seed := range uint64(15) {
			if servesSmallSide(t, seed, 380, lag) {
				t.Errorf("siege %d, with a lag of %v: it serves", seed, lag)
			}
		}
	}
}

// The split heals, and the memory begins to grow, while a view of the small side is being drawn.
func TestHealDoesNotClearAViewFromBeforeIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		s := joinSmallSide(t, seed, 380, 0)
		for s.victim.phase != filling {
			s.step()
		}
		s.step()
		s.prefixes = 12_000
		for i := range 200 {
			s.victim.vouch(public(2000 + i))
		}
		s.step()
		s.step()
		s.honestFlags = 0
		s.wantFairStart()
	}
}

// Nobody warns it, so it serves. But not for long after its other seed has answered.
func TestSeedThatAnswersAsTheViewFillsEndsAnEclipse(t *testing.T) {
	t.Parallel()
	s := joinSmallSide(t, 1, 380, 0)
	s.honestFlags = 0
	for s.victim.phase != filling {
		s.step()
	}
	s.pass(lead - 2*Step)
	s.prefixes = 12_000
	s.victim.seeds[1].heard, s.victim.seeds[1].firstHeard = true, s.now
	s.victim.addLead(trail{informant: informant{host: public(9000)}})
	for range 20 * time.Second / Step {
		if s.step(); s.victim.Serving(s.now) && s.victim.pool.Len() > 2*s.victim.fairSize {
			t.Fatalf("it serves a view of %d prefixes, knowing %d", s.victim.fairSize, s.victim.pool.Len())
		}
	}
}

func TestViewDoesNotLowerItsOwnBar(t *testing.T) {
	t.Parallel()
	for p, suspects := range map[phase]bool{catchingUp: true, filling: false} {
		n := newWorld(t).start(public(0), Config{})
		n.enter(p)
		for i := range 2 * usualSlots {
			n.noteWarning(sighting{warns: i%5 == 0})
		}
		if n.suspects() != suspects {
			t.Errorf("a fifth of the draws in phase %d warn, and it decides otherwise", p)
		}
	}
}
