package core

import (
	"errors"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// serveBeforeWarning has a newcomer begin to serve a side that has yet to notice the split.
func serveBeforeWarning(t *testing.T, seed uint64, honest int) *siege {
	s := newSiege(t, 1200+honest, seed, 1)
	s.hostile = 1200
	s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
	s.victim = s.start(public(s.prefixes), Config{Seeds: []prefix.Host{public(s.prefixes - 1)}})
	s.passUntil(true, time.Minute)
	return s
}

// passUntil fails the test unless the victim serves, or refuses, within the limit.
func (s *siege) passUntil(serving bool, limit time.Duration) {
	s.t.Helper()
	for start := s.now; s.victim.Serving(s.now) != serving; s.step() {
		if s.now-start >= limit {
			s.t.Fatalf("siege %d: serving is not %v within %v", s.salt, serving, limit)
		}
	}
}

// passWhile fails the test unless the victim serves, or refuses, throughout.
func (s *siege) passWhile(serving bool, duration time.Duration) {
	s.t.Helper()
	for start := s.now; s.now-start < duration; s.step() {
		if s.victim.Serving(s.now) != serving {
			s.t.Fatalf("siege %d: after %v serving is %v", s.salt, s.now-start, !serving)
		}
	}
}

func TestNewcomerHeedsAWarningThatComesJustAfterItServes(t *testing.T) {
	t.Parallel()
	for _, honest := range []int{600, 5000} {
		for seed := range uint64(3) {
			s := serveBeforeWarning(t, seed, honest)
			s.pass(15 * time.Second)
			s.honestFlags = wire.CutOff
			s.passUntil(false, 25*time.Second)
			s.passWhile(false, 3*time.Minute)
			if _, err := s.victim.Sample(s.now, Request{Count: 20}, nil); !errors.Is(err, ErrCutOff) {
				t.Errorf("it says: %v", err)
			}
			s.victim.host, s.prefixes, s.honestFlags = public(12_000), 12_000, 0
			s.wantFairStart()
		}
	}
}

func TestLateWarningOutlastsARestart(t *testing.T) {
	t.Parallel()
	s := serveBeforeWarning(t, 1, 5000)
	s.honestFlags = wire.CutOff
	s.passUntil(false, 25*time.Second)
	saved := s.victim.Snapshot()
	s.victim = s.start(s.victim.host, Config{Saved: saved, Downtime: saved.Age + time.Second})
	s.passWhile(false, 2*time.Minute)
	s.honestFlags = 0
	s.passUntil(true, 30*time.Second)
}

func TestLateWarningEndsWithoutASeed(t *testing.T) {
	t.Parallel()
	s := serveBeforeWarning(t, 1, 5000)
	s.honestFlags = wire.CutOff
	s.passUntil(false, 25*time.Second)
	s.thaw, s.honestFlags = never, 0
	s.passUntil(true, 30*time.Second)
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
