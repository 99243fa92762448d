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
		s.pass(time.Duration(2+at) * time.Second)
		s.pause(7500 * time.Millisecond)
		s.wantEvenDraws(at)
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
