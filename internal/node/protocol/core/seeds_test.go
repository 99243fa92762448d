package core

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/learn"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The honest seed has had its say, but the network behind it is out of reach.
func TestNewcomerWaitsForTheNetworkBehindItsSeed(t *testing.T) {
	for _, loss := range []float64{0.85, 1} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			besiege(t, 200, func(s *siege) Config {
				s.tell(lies[0])
				start := s.now
				s.each = func() {
					if s.loss = 0; s.now > start+time.Second && s.now < start+45*time.Second {
						s.loss = loss
					}
				}
				return Config{}
			})
		})
	}
}

// However long the honest network was out of reach, it is found soon after.
func TestNewcomerKeepsAskingASeedWhosePeersWereSilent(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 200, 1)
	s.tell(lies[0])
	s.blocked = s.prefixes - s.hostile - 1
	s.join(Config{})
	s.passWhile(false, 5*time.Minute)
	s.blocked = 0
	s.passUntil(true, 20*time.Second)
}

func TestNeighbourCannotSilenceTheHonestSeed(t *testing.T) {
	t.Parallel()
	w, hostile := newWorld(t), strangers(6)
	seed := w.found(54)[3]
	for _, host := range hostile {
		w.puppet(host, hostile, nil)
	}
	neighbour := inPrefix(200, 6)[5]
	pull := testWire.AppendMarshal(nil, &wire.Packet{Kind: wire.Pull, Cookie: seed.cookie(neighbour)})
	flooded := w.now
	w.at[seed.host] = func(d datagram) {
		for ; flooded < w.now; flooded += time.Millisecond {
			seed.Receive(w.now, neighbour, seed.host, pull, discard{})
		}
		seed.receive(d)
	}
	w.run(20*time.Second, nil)
	joiner := w.start(public(200), Config{Seeds: append(slices.Clone(hostile), seed.host)})
	w.await("it serves", 20*time.Second, func() bool { return joiner.Serving(w.now) })
}

// Anyone can pull the honest seed. Here attackers fill just the prefixes that it
// names with dead hosts, so that its list holds no news.
func TestShadowedSeedIsNotTakenAsKnown(t *testing.T) {
	besiege(t, 5000, func(s *siege) Config {
		const baits = 24
		s.thaw = s.now + 7*time.Second
		s.answerPulls(func(prefix.Host) (hosts []prefix.Host) {
			if s.now >= s.thaw+2*time.Second {
				return nil
			}
			for i := range baits {
				hosts = append(hosts, public((int(s.now/Step)*baits+i)%s.hostile))
			}
			room := map[memory.Novelty]int{memory.NewPrefix: 8, memory.FreePlace: 24}
			named := s.holders(s.prefixes-1, plainHolders)
			for _, i := range s.random.Perm(len(named)) {
				dead := beside(named[i], s.random.IntN(250))
				if kind := s.novelty(dead); !s.isHostile(dead) && room[kind] > 0 {
					room[kind]--
					hosts = append(hosts, dead)
				}
			}
			return hosts
		})
		return Config{}
	})
}

// Here they pass on the honest seed's own list, too slowly to start a crawl.
func TestMirroredSeedIsNotTakenAsKnown(t *testing.T) {
	besiege(t, 5000, func(s *siege) Config {
		s.thaw = s.now + 7*time.Second
		told := map[prefix.Host]bool{}
		s.answerPulls(func(prefix.Host) (hosts []prefix.Host) {
			for i := 0; i < s.hostile && len(told) == 0; i++ {
				s.victim.push(public(i), wire.Announce, prefix.Host{})
			}
			for _, host := range s.holders(s.prefixes-1, plainHolders) {
				if !told[host] && len(hosts) < 16 && s.now <= s.thaw+Step {
					told[host], hosts = true, append(hosts, host)
				}
			}
			return hosts
		})
		return Config{}
	})
}

func TestSeedsThatAnswerInTurnDoNotProlongTheWait(t *testing.T) {
	besiege(t, 400, func(s *siege) Config {
		start := s.now
		s.tactic = func(fake prefix.Host, _, reply *wire.Packet) time.Duration {
			if s.now < start+time.Duration(seedRank(fake))*9*time.Second {
				return never
			}
			reply.Tips = wire.AppendTips(nil, []prefix.Host{public(s.prefixes + 1)})
			return 0
		}
		return Config{}
	})
}

// call has a modelled host draw the victim, and announce itself if the answer asks for that.
func (s *siege) call(from prefix.Host) {
	s.sent = func(d datagram) {
		if p := d.parse(); p.Kind == wire.Answer && p.Flags&wire.Wanted != 0 {
			s.send(d.to, Step, &wire.Packet{Kind: wire.Push, Flags: wire.Announce, Cookie: p.Cookie})
		}
	}
	s.send(from, Step, &wire.Packet{Kind: wire.Challenge, Flags: wire.Seat, Host: s.victim.host})
}

// The node has lost its disk, and its honest seed is gone for good. Those who knew it
// still draw it, once a second, while attackers call from all their prefixes.
func TestNodeThatLostItsDiskIsLedOutByThoseWhoDrawIt(t *testing.T) {
	t.Parallel()
	for _, prefixes := range []int{150, 5000} {
		t.Run(fmt.Sprint(prefixes), func(t *testing.T) {
			besiege(t, prefixes, func(s *siege) Config {
				s.thaw = never
				s.answerPulls(func(prefix.Host) []prefix.Host { return []prefix.Host{public(0), public(1)} })
				s.each = func() {
					for range 25 {
						s.call(public(s.random.IntN(s.hostile)))
					}
					if s.now%time.Second == 0 {
						s.call(public(s.hostile + s.random.IntN(s.prefixes-s.hostile-1)))
					}
				}
				return Config{Advertise: public(lastPrefix)}
			})
		})
	}
}

func TestRealCallersLeadOutANodeThatLostItsDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(40)
	w.run(90*time.Second, nil)
	nodes[0].down, nodes[7].down = true, true
	n := w.start(nodes[7].host, Config{Seeds: []prefix.Host{nodes[0].host}})
	w.await("it serves", time.Minute, func() bool { return n.Serving(w.now) })
}

func TestStatusSaysWhatCameOfEachSeed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(12)
	young := w.start(public(300), Config{MinPrefixes: 100})
	w.puppet(public(301), strangers(100), nil)
	want := []SeedStatus{
		{Host: nodes[1].host, State: learn.SeedDone},
		{Host: young.host, State: learn.SeedCatchingUp},
		{Host: public(301), State: learn.SeedUnreliable},
		{Host: public(302), State: learn.SeedSilent},
		{Host: mustParse("10.0.0.1:7946"), State: learn.SeedNotAdmitted},
		{Host: public(303), State: learn.SeedSelf},
	}
	n := w.start(public(303), Config{})
	var seeds []prefix.Host
	for _, seed := range want {
		seeds = append(seeds, seed.Host, seed.Host)
	}
	n.SetSeeds(w.now, seeds)
	w.await("each has its state", 30*time.Second, func() bool { return slices.Equal(n.status().Seeds, want) })
	if n.SetSeeds(w.now, seeds[:4]); !slices.Equal(n.status().Seeds, want[:2]) {
		t.Errorf("the seeds that stay are %v", n.status().Seeds)
	}
}

// The only seed dies as soon as it has answered, and the pings that audit its list are lost.
func TestOneListFromASeedIsEnough(t *testing.T) {
	inEachRelease(t, func(t *testing.T, packers float64) {
		s := newSiege(t, 2000, 1)
		s.packers = packers
		s.join(Config{Seeds: []prefix.Host{public(s.prefixes - 1)}})
		for s.victim.status().Counters.PullsAnswered == 0 {
			s.step()
		}
		s.thaw, s.loss = never, 1
		s.pass(4 * time.Second)
		s.loss = 0
		s.passUntil(true, time.Minute)
	})
}

func TestLastOfManySeedsIsHeard(t *testing.T) {
	besiege(t, 1000, func(s *siege) (cfg Config) {
		s.tell(lies[2])
		for i := range MaxSeeds - 1 {
			cfg.Seeds = append(cfg.Seeds, public(i))
		}
		cfg.Seeds = append(cfg.Seeds, public(s.prefixes-1))
		return cfg
	})
}

// The balancer keeps a flow for as long as it is used. The first flows make two groups, and one pod's leads back to itself.
func TestPodsWhoseOnlySeedIsTheirOwnBalancerFindEachOther(t *testing.T) {
	t.Parallel()
	const pods, half = 24, 12
	w, service := newWorld(t), public(100)
	w.floor, w.knocking = RightFloor(pods), true
	flows := map[prefix.Host]prefix.Host{public(pods - 1): public(pods - 1)}
	for i := range pods - 1 {
		flows[public(i)] = public(i/half*half + (i+1)%(half-1))
	}
	balanced := map[wire.Nonce]bool{}
	w.filter = func(d *datagram) bool {
		if d.to == service {
			d.to, balanced[d.parse().Nonce] = cmp.Or(flows[d.from], public(w.random.IntN(pods))), true
		} else if wire.KindOf(d.data).IsReply() && balanced[d.parse().Nonce] {
			d.from = service
		}
		return true
	}
	for i := range pods {
		w.start(public(i), Config{Seeds: []prefix.Host{service}})
	}
	w.await("all serve", time.Minute, func() bool { return allServe(w.nodes) })
}
