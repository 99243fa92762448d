package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// The floor is met under all of these rules.
func TestNoPeerFillsTwoPlacesOfARoundUnderNewRules(t *testing.T) {
	t.Parallel()
	for _, rules := range []prefix.Rules{{Bits4: 17}, {Bits4: 15}} {
		s := newSiege(t, 200, 1)
		s.settle(Config{MinPrefixes: 60})
		s.victim.SetRules(s.now, rules)
		for range MaxAge / Step {
			s.step()
			round, err := s.victim.Sample(s.now, Request{Count: 20, MinDistinct: 20}, nil)
			prefixes := map[prefix.Key]bool{}
			for _, p := range round.Peers {
				prefixes[rules.Of(p.Host)] = true
			}
			if err != nil || len(prefixes) < 20 {
				t.Fatalf("under %+v a round has %d prefixes, error %v", rules, len(prefixes), err)
			}
		}
	}
}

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
