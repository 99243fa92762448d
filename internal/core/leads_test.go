package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// stalling is how attackers spend their live news on leads, to keep a crawl from the
// drawn peers that would end it.
type stalling struct {
	// A list holds this many baits, and they spend perSecond of them.
	baits, perSecond int
	// young says that those lists claim to be catching up. The empty ones between always do.
	young bool
}

func (s *siege) stall(how stalling) {
	s.hidden = s.hostile * 3 / 4
	var next Instant
	s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
		switch {
		case request.Kind == wire.Challenge && (indexOf(fake) < s.hidden || fake != public(indexOf(fake))):
			reply.Flags = wire.NotServing
		case request.Kind != wire.Pull:
		case s.now < next:
			reply.Flags = wire.CatchingUp
		default:
			if how.young {
				reply.Flags = wire.CatchingUp
			}
			reply.Tips = s.encode(fake, request, s.baits(how.baits))
			next = max(next, s.now-Step) + time.Second*time.Duration(how.baits)/time.Duration(how.perSecond)
		}
		return 0
	}
}

// baits returns live hosts that are all the same kind of news, or none. The victim's
// pings show attackers what it knows.
func (s *siege) baits(count int) []prefix.Host {
	found := map[pool.Novelty][]prefix.Host{}
	for _, i := range s.random.Perm(s.hostile) {
		bait := public(i)
		bait.Lo += (1 + s.random.Uint64N(250)) << 8
		kind := s.victim.pool.Classify(s.victim.cfg.Rules.Of(bait), bait)
		found[kind] = append(found[kind], bait)
	}
	for _, kind := range []pool.Novelty{pool.FreePlace, pool.NewPrefix} {
		if len(found[kind]) >= count {
			return found[kind][:count]
		}
	}
	return nil
}

func TestSpareHostsDoNotHoldTheCrawl(t *testing.T) {
	for name, c := range map[string]struct {
		prefixes, minPrefixes int
		how                   stalling
	}{
		"scouts":       {12_000, 7200, stalling{baits: 39, perSecond: 60}},
		"young leads":  {12_000, 7200, stalling{baits: 30, perSecond: 120, young: true}},
		"unknown size": {8000, 0, stalling{baits: 39, perSecond: 80}},
	} {
		t.Run(name, func(t *testing.T) {
			besiege(t, c.prefixes, func(s *siege) Config {
				s.stall(c.how)
				return Config{MinPrefixes: c.minPrefixes}
			})
		})
	}
}
