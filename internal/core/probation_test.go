package core

import (
	"errors"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// joinBeforeWarning starts a newcomer on a side that has yet to notice the split.
func joinBeforeWarning(t *testing.T, seed uint64, honest int) *siege {
	s := newSide(t, seed, honest)
	s.victim = s.start(public(s.prefixes), Config{Seeds: []prefix.Host{public(s.prefixes - 1)}})
	return s
}

func serveBeforeWarning(t *testing.T, seed uint64, honest int) *siege {
	s := joinBeforeWarning(t, seed, honest)
	s.passUntil(true, time.Minute)
	return s
}

func (s *siege) restartVictim(downtime time.Duration) {
	s.victim = s.start(s.victim.host, Config{Saved: s.victim.Snapshot(), Downtime: downtime, Seeds: []prefix.Host{public(s.prefixes - 1)}})
}

// warnLate has the victim's side warn it until it refuses.
func (s *siege) warnLate() {
	s.t.Helper()
	s.honestFlags = wire.CutOff
	s.passUntil(false, 25*time.Second)
	if _, err := s.victim.Sample(s.now, Request{Count: 20}, nil); !errors.Is(err, ErrCutOff) {
		s.t.Errorf("siege %d: it says: %v", s.salt, err)
	}
}

// wantWholeNetwork heals the split. The victim must serve, but not before it knows the other side.
func (s *siege) wantWholeNetwork() {
	s.t.Helper()
	s.victim.host, s.prefixes, s.honestFlags = public(12_000), 12_000, 0
	s.wantFairStart()
	if known := s.victim.pool.Len(); known < 9000 {
		s.t.Errorf("siege %d: it serves knowing %d of 12,000 prefixes", s.salt, known)
	}
}

func TestNewcomerHeedsAWarningThatComesJustAfterItServes(t *testing.T) {
	t.Parallel()
	for _, honest := range []int{600, 5000} {
		for seed := range uint64(4) {
			s := serveBeforeWarning(t, seed, honest)
			s.pass(15 * time.Second)
			s.warnLate()
			s.passWhile(false, 3*time.Minute)
			s.lag = time.Duration(seed%2) * 2500 * time.Millisecond
			s.wantWholeNetwork()
		}
	}
}

func TestLateWarningOutlastsARestart(t *testing.T) {
	t.Parallel()
	s := serveBeforeWarning(t, 1, 600)
	s.warnLate()
	s.restartVictim(time.Second)
	s.passWhile(false, 2*time.Minute)
	s.lag = 2500 * time.Millisecond
	s.wantWholeNetwork()
}

func TestProbationOutlastsAPause(t *testing.T) {
	t.Parallel()
	s := serveBeforeWarning(t, 1, 5000)
	s.now += 70 * time.Second
	s.pass(5 * time.Second)
	s.passUntil(true, 10*time.Second)
	s.warnLate()
}

// The split comes as its first view is drawn, so its memory already holds both sides.
func TestLateWarningEndsWithoutASeed(t *testing.T) {
	t.Parallel()
	s := joinBeforeWarning(t, 1, 6000)
	for s.victim.phase != filling {
		s.step()
	}
	s.blocked = 3000
	s.passUntil(true, 10*time.Second)
	s.warnLate()
	s.thaw, s.blocked, s.honestFlags = never, 0, 0
	s.victim.SetSeeds(s.now, []prefix.Host{public(20_000)}, false)
	s.wantFairStart()
}

func TestNodeThatWasLongDownHeedsALateWarning(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := serveBeforeWarning(t, seed, 600)
		s.restartVictim(time.Hour)
		s.passUntil(true, time.Minute)
		s.warnLate()
		s.passWhile(false, 30*time.Second)
		s.lag = 2500 * time.Millisecond
		s.wantWholeNetwork()
	}
}

func TestLateWarningOutlastsThoseWhoGaveIt(t *testing.T) {
	t.Parallel()
	s := serveBeforeWarning(t, 1, 500)
	s.warnLate()
	s.blocked = 500
	s.passWhile(false, 3*time.Minute)
}

// Attackers are a fifth of one view now and then, so a warning must last until every holder has changed.
func TestBriefWarningDoesNotStopANodeThatServes(t *testing.T) {
	t.Parallel()
	n := newWorld(t).start(public(0), Config{})
	n.enter(serving)
	n.onProbation, n.unwarned = true, n.now
	for i := range n.slots {
		n.view.Seat(i, &Peer{Prefix: 1, Challenged: n.now})
		n.slots[i].seen.warns = true
	}
	n.now += usualTenure
	if n.reviewProbation(); n.phase != serving {
		t.Error("one view stops it")
	}
	n.now += lead + Step
	if n.reviewProbation(); !n.warned() {
		t.Error("a second view does not stop it")
	}
}

func TestResetReachOverrulesALateWarning(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{5 * time.Second, 30 * time.Second} {
		s := serveBeforeWarning(t, 1, 5000)
		s.honestFlags = wire.CutOff
		s.pass(wait)
		s.victim.ResetReach(s.now)
		s.passUntil(true, 10*time.Second)
		s.passWhile(true, time.Minute)
	}
}

func TestSettledNodeGoesByItsOwnReach(t *testing.T) {
	t.Parallel()
	s := serveBeforeWarning(t, 1, 5000)
	s.passWhile(true, 65*time.Second)
	s.honestFlags = wire.CutOff
	s.passWhile(true, time.Minute)
}

func TestAttackersCannotStopAServingNewcomerWithFalseWarnings(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := newSiege(t, 2000, seed, 1)
		s.tactic = func(_ prefix.Host, _, reply *wire.Packet) time.Duration {
			reply.Flags |= wire.CutOff
			return 0
		}
		s.join(Config{})
		s.passUntil(true, time.Minute)
		s.passWhile(true, 70*time.Second)
	}
}
