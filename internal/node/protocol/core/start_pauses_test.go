package core

import (
	"testing"
	"time"
)

// Under some seeds the first pause costs the node its proof, and the next falls between its new draws and its start.
func TestPausesDuringAStartLeaveNoGapsInTheDraws(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		s := newSiege(t, 2000, seed)
		s.settle(Config{})
		for range 7 {
			s.pause(6500 * time.Millisecond)
			s.pass(8 * time.Second)
		}
		s.wantEvenDraws(seed)
	}
}

func TestOnePauseAtAnyTimeOfAStartLeavesNoGapsInTheDraws(t *testing.T) {
	t.Parallel()
	for at := range uint64(12) {
		s := newSiege(t, 2000, at)
		s.join(Config{})
		s.pass(time.Duration(1+at) * time.Second)
		// The next test has the first second of service.
		if served := s.serving(); s.pass(time.Second).all > 0 && !served {
			s.pass(time.Second)
		}
		s.pause(7500 * time.Millisecond)
		s.wantEvenDraws(at)
	}
}

func TestPauseInTheFirstSecondOfServiceLeavesTheDrawsEven(t *testing.T) {
	t.Parallel()
	least := float64(DefaultDraws)
	for run := range uint64(20) {
		s := newSiege(t, 2000, run)
		s.join(Config{})
		s.victim.needed = byAPoll // or extra draws would fill a part of the gap
		s.passUntil(true, time.Minute)
		s.pass(time.Duration(run%5) * Step)
		s.pause(7500 * time.Millisecond)
		s.pass(time.Minute)
		for range 7 {
			least = min(least, s.draws(3*time.Second))
		}
	}
	if least < DefaultDraws/2 {
		t.Errorf("for 3 s it draws %.0f a second", least)
	}
}

func (s *siege) wantEvenDraws(run uint64) {
	s.t.Helper()
	s.pass(time.Minute)
	for range 7 {
		if draws := s.draws(3 * time.Second); draws < DefaultDraws/2 {
			s.t.Errorf("run %d: for 3 s it draws %.0f a second", run, draws)
		}
	}
}
