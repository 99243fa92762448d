package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// One node's 20 minutes stand for the 2 minutes of a network, in which each host of the crowd is due nine samples.
// No sampler that is fair between prefixes can be sure of covering such a crowd.
func TestChanceLeavesSomeOfAGreatCrowdUnsampled(t *testing.T) {
	t.Parallel()
	const crowd = 500
	s, sampled := newSiege(t, 20, 1), map[prefix.Host]bool{}
	s.settle(Config{})
	subnets := inPrefix(0, 4)
	var hosts []prefix.Host
	for i := range crowd {
		hosts = append(hosts, beside(subnets[i%4], i/4))
	}
	for range 20 * time.Minute / Step {
		s.step()
		for range 10 {
			caller := hosts[s.random.IntN(crowd)]
			s.victim.push(caller, wire.Announce, caller)
		}
		for _, p := range s.victim.sample() {
			sampled[p.Host] = true
		}
	}
	starved := 0
	for _, host := range hosts {
		if !sampled[host] {
			starved++
		}
	}
	knownbug.Shows(t, "k15-crowd", starved > 0, "%d of %d hosts are never sampled", starved, crowd)
}

// The first counts rest on a few tries, so only programs get them.
func TestFirstRefusalsOfACutQuoteNoCount(t *testing.T) {
	t.Parallel()
	if counts, _ := firstCounts(t, 60, 20); slices.Max(counts) > 20*7/5 {
		t.Errorf("a refusal has %d live prefixes of 20", slices.Max(counts))
	}
	s := newSiege(t, 300, 1)
	s.settle(Config{})
	s.blocked = 255
	s.passUntil(false, notice)
	if r := s.victim.refusal(s.now); r.Error() != "cut_off: too few live prefixes in reach, need 240" || r.Have == 0 {
		t.Errorf("it has %d, and says %v", r.Have, r)
	}
}
