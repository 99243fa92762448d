package core

import (
	"testing"
	"time"
)

// Every peer answers at once, and its answer waits in the node's socket.
func TestAShortPauseIsNotTakenForACut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s := newSiege(t, 100, seed)
		s.settle(Config{})
		s.pass(time.Duration(seed) * Step)
		for _, sent := range s.flying {
			s.carry(sent)
		}
		s.flying = nil
		s.pause(4500*time.Millisecond + time.Duration(seed)*Step)
		s.passWhile(true, 10*time.Second)
	}
}
