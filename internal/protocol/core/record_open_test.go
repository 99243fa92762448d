package core

import (
	"errors"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// The new rules give every host another prefix, and the floor is met under both.
func TestNewRulesLetOnePeerFillTwoPlacesOfARound(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 100, 1)
	s.settle(Config{})
	s.victim.SetRules(s.now, prefix.Rules{Bits4: 17})
	doubled := 0
	for range MaxAge / Step {
		s.step()
		round, _ := s.victim.Sample(s.now, Request{Count: 20, MinDistinct: 20}, nil)
		hosts := map[prefix.Host]bool{}
		for _, p := range round.Peers {
			hosts[p.Host] = true
		}
		if len(hosts) < len(round.Peers) {
			doubled++
		}
	}
	knownbug.Shows(t, "new-cap-doubles-peers", doubled > 0, "%d rounds of 20 distinct prefixes hold a peer twice", doubled)
}

// Every peer answers at once, and its answer waits in the node's socket.
func TestShortPauseIsTakenForACut(t *testing.T) {
	t.Parallel()
	const nodes = 6
	cutOff := 0
	for seed := range uint64(nodes) {
		s := newSiege(t, 100, seed)
		s.settle(Config{})
		s.pass(time.Duration(seed) * Step)
		s.pause(6 * time.Second)
		s.pass(2 * time.Second)
		if _, err := s.victim.Sample(s.now, Request{Count: 20}, nil); errors.Is(err, ErrCutOff) {
			cutOff++
		}
	}
	knownbug.Shows(t, "short-pause-cuts-off", cutOff > 0, "%d of %d nodes say that they are cut off after a pause of 6 s", cutOff, nodes)
}
