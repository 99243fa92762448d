package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// declineAsBait makes the hidden prefixes and all spare hosts decline every seat, so that no honest node tells of them.
func (s *siege) declineAsBait(fake prefix.Host, request, reply *wire.Packet) {
	if request.Kind == wire.Challenge && (indexOf(fake) < s.hidden || fake != public(indexOf(fake))) {
		reply.Flags = wire.NotServing
	}
}

// All lists of a wave hide their ghosts among the same baits, which answer no ping until it is over.
func TestSharedBaitsDoNotProlongTheCrawl(t *testing.T) {
	besiege(t, 12_000, func(s *siege) Config {
		const baits, ghosts, places = 16, 16, 57
		s.hidden = s.hostile * 3 / 4
		var (
			shared []prefix.Host
			ends   Instant
			waves  int
		)
		s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
			switch s.declineAsBait(fake, request, reply); {
			case request.Kind == wire.Ping && slices.Contains(shared, fake):
				return max(ends-s.now, 0)
			case request.Kind == wire.Pull:
				if s.now >= ends {
					shared, ends, waves = nil, s.now+3*time.Second, waves+1
					for i := range baits {
						shared = append(shared, public((waves*baits+i)%s.hidden))
					}
					for i := range places {
						shared = append(shared, beside(public(s.hidden+(waves*places+i)%(s.hostile-s.hidden)), waves))
					}
				}
				hosts := slices.Clone(shared)
				for range ghosts {
					hosts = append(hosts, public(s.prefixes+s.random.IntN(7000)))
				}
				reply.Tips = wire.AppendTips(nil, hosts)
			}
			return 0
		}
		return Config{}
	})
}

// baits returns live hosts that are all the same kind of news, or none.
func (s *siege) baits(count int) []prefix.Host {
	found := map[memory.Novelty][]prefix.Host{}
	for _, i := range s.random.Perm(s.hostile) {
		bait := beside(public(i), s.random.IntN(250))
		kind := s.novelty(bait)
		found[kind] = append(found[kind], bait)
	}
	for _, kind := range []memory.Novelty{memory.NewPrefix, memory.FreePlace} {
		if len(found[kind]) >= count {
			return found[kind][:count]
		}
	}
	return nil
}

// Attackers spend their live news bit by bit, to keep a crawl going and to themselves.
func TestSpareHostsDoNotHoldTheCrawl(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ baits, perSecond int }{{20, 10}, {39, 60}, {70, 120}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			besiege(t, 8000, func(s *siege) Config {
				s.hidden = s.hostile * 3 / 4
				var next Instant
				s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
					if s.declineAsBait(fake, request, reply); request.Kind == wire.Pull && s.now >= next {
						reply.Tips = wire.AppendTips(nil, s.baits(c.baits))
						next = max(next, s.now-Step) + time.Second*time.Duration(c.baits)/time.Duration(c.perSecond)
					}
					return 0
				}
				return Config{}
			})
		})
	}
}

// Honest lists name the attackers, who are news to the victim and fail its audits.
func TestAttackersWhoIgnoreANewcomerDoNotHoldItsCrawl(t *testing.T) {
	inEachRelease(t, func(t *testing.T, packers float64) {
		for seed := range uint64(8) {
			s := newSiege(t, 12_000, seed)
			s.packers, s.tactic = packers, func(prefix.Host, *wire.Packet, *wire.Packet) time.Duration { return never }
			s.join(Config{})
			s.passUntil(true, 40*time.Second)
			if known := s.victim.status().Remembered; known < 10_000 {
				t.Errorf("siege %d: it serves knowing %d prefixes", seed, known)
			}
		}
	})
}

func TestGossipBringsNearlyAllTheRest(t *testing.T) {
	t.Parallel()
	const starts, prefixes = 4, 9000
	// A plain list names under half as many hosts as a packed one.
	for _, c := range []struct {
		packers, share float64
		within         time.Duration
	}{{1, 0.99, time.Minute}, {0, 0.985, time.Minute}, {0, 0.99, 90 * time.Second}} {
		known := 0
		for seed := range uint64(starts) {
			s := newSiege(t, prefixes, seed)
			s.packers = c.packers
			s.join(Config{})
			s.passUntil(true, time.Minute)
			s.pass(c.within)
			known += s.known()
		}
		if float64(known) < c.share*starts*prefixes {
			t.Errorf("%+v: it knows %d on average", c, known/starts)
		}
	}
}

// At first every list names only the half of the network that meets this stale floor.
func TestListsOfYoungNodesDoNotEndACrawl(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newSiege(t, 4000, seed)
		grown := s.now + 4*time.Second
		s.hostile, s.honest = 0, func(_ int, request, reply *wire.Packet) time.Duration {
			if request.Kind == wire.Pull && s.now < grown {
				hosts := reply.Tips.AppendHosts(nil)
				for i, host := range hosts {
					hosts[i] = s.host(indexOf(host) / 2)
				}
				reply.Flags = wire.CatchingUp
				reply.Tips, _ = wire.AppendList(nil, hosts, wire.TipRoom, true)
			}
			return 0
		}
		s.join(Config{MinPrefixes: s.prefixes / 3})
		s.passUntil(true, time.Minute)
		if s.known() < s.prefixes*9/10 {
			t.Errorf("siege %d: it serves knowing %d prefixes", seed, s.known())
		}
	}
}

func TestNodeThatServesCrawlsAgainWhenTheNetworkDoubles(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newSiege(t, 5000, seed)
		s.settle(Config{})
		s.prefixes *= 2
		if s.passWhile(true, 12*time.Second); s.known() < s.prefixes*9/10 {
			t.Errorf("siege %d: it knows %d prefixes", seed, s.known())
		}
	}
}

func TestCrawlEndsThoughLiarsKeepNamingGhosts(t *testing.T) {
	inEachRelease(t, func(t *testing.T, packers float64) {
		s := newSiege(t, 200, 1)
		s.packers = packers
		s.tell(lies[1])
		s.join(Config{})
		if s.passUntil(true, 25*time.Second); s.victim.status().Counters.Sent > 2000 {
			t.Errorf("joining 200 prefixes took %d packets", s.victim.status().Counters.Sent)
		}
	})
}
