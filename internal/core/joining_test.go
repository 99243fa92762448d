package core

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/learn"
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// novelty is what a host would add to the victim's memory, which its pings show attackers.
func (s *siege) novelty(h prefix.Host) pool.Novelty {
	return s.victim.pool.Classify(s.victim.cfg.Rules.Of(h), h)
}

// known counts the prefixes whose honest address the victim remembers.
func (s *siege) known() (n int) {
	for i := range s.prefixes {
		if s.novelty(s.host(i)) == pool.Known {
			n++
		}
	}
	return n
}

func TestNewcomerServesKnowingNearlyAllOfARealNetwork(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.found(400)
	w.run(5*time.Second, nil)
	joiner := w.start(public(400), Config{Seeds: []prefix.Host{public(3)}})
	w.await("the joiner serves", 15*time.Second, func() bool { return joiner.Serving(w.now) })
	if known := joiner.status().Remembered; known < 360 {
		t.Errorf("it serves knowing %d of 400 prefixes", known)
	}
}

func TestJoiningAFullSizeNetworkIsQuickAndCheap(t *testing.T) {
	t.Parallel()
	for _, l := range lies {
		t.Run(l.name, func(t *testing.T) {
			var (
				first share
				took  []time.Duration
			)
			for seed := range uint64(5) {
				s := newSiege(t, 9000, seed)
				s.tell(l)
				s.join(Config{})
				took = append(took, s.passUntil(true, 20*time.Second))
				first.addView(s.victim, s.isHostile)
				if c := s.victim.status().Counters; c.PullsAnswered > 120 || c.Sent > 2000 {
					t.Errorf("siege %d: it took %d pulls and %d packets", seed, c.PullsAnswered, c.Sent)
				}
				if s.pass(time.Minute); s.known() < s.prefixes*97/100 {
					t.Errorf("siege %d: a minute later it knows %d prefixes", seed, s.known())
				}
			}
			first.wantAtMost(t, 15)
			if slices.Sort(took); took[2] > 10*time.Second {
				t.Errorf("joining took %v", took)
			}
		})
	}
}

func TestLiarsDoNotBiasAFirstView(t *testing.T) {
	t.Parallel()
	for _, l := range lies {
		t.Run(l.name, func(t *testing.T) {
			besiege(t, 3000, func(s *siege) Config {
				s.tell(l)
				return Config{}
			})
		})
	}
}

func TestRestartWithADiskNeedsNoSeed(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for downtime, limit := range map[time.Duration]time.Duration{0: 10 * time.Second, 24 * time.Hour: 15 * time.Second} {
			s := newSiege(t, prefixes, 1)
			s.settle(Config{})
			s.join(Config{Saved: s.victim.Snapshot(), Downtime: downtime, Seeds: []prefix.Host{public(prefixes)}})
			s.passUntil(true, limit)
		}
	})
}

func TestHourLongSplitHealsWithAllSeedsOnOneSide(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(18)
	w.run(time.Minute, nil)
	west := func(h prefix.Host) bool { return h.Lo < public(9).Lo }
	w.filter = func(d *datagram) bool { return west(d.from) == west(d.to) }
	w.run(20*time.Second, nil)
	w.run(time.Hour, func() {
		for _, n := range nodes {
			if _, err := n.Sample(w.now, Request{Count: 20}, nil); !errors.Is(err, ErrCutOff) {
				t.Fatalf("at %v, %v reaches half the network and says %v", w.now, n.host, err)
			}
		}
	})
	round, err := nodes[1].Sample(w.now, Request{Count: 20, AllowPartial: true}, nil)
	if err != nil || !round.Partial || round.Reach > 0.6 {
		t.Errorf("a partial round: %+v, %v", round, err)
	}
	w.filter = nil
	w.await("all serve after the heal", 30*time.Second, func() bool { return allServe(nodes) })
	for _, n := range nodes {
		if known := n.status().Remembered; known < 16 {
			t.Errorf("%v serves knowing %d of 17 prefixes", n.host, known)
		}
	}
	if seen := len(w.tally(10*time.Second, nodes[:9])); seen != len(nodes) {
		t.Errorf("the west samples %d of %d nodes", seen, len(nodes))
	}
}

// A split that is not refused lets the node forget the other side, and its seeds are gone.
func TestForgottenSideIsFoundAgainWithoutASeed(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 200, 1)
	s.hostile = 0
	s.settle(Config{})
	s.victim.SetSeeds(s.now, nil)
	s.blocked, s.hidden = 40, 40
	s.passWhile(true, 5*time.Minute)
	if s.known() > 160 {
		t.Fatalf("it still knows %d prefixes", s.known())
	}
	s.blocked = 0
	s.honest = func(i int, request, reply *wire.Packet) time.Duration {
		if i < s.hidden && request.Kind == wire.Pull {
			s.fillSlice(request, reply, func(i int) prefix.Host { return hostIf(i < s.hidden, s.host(i)) })
		}
		return 0
	}
	if s.pass(3 * time.Minute); s.known() <= 160 {
		t.Error("it has not found the other side")
	}
}

// A node that is cut off forgets no proven host, so after a long split much of its memory is dead.
func TestHealDoesNotWaitForTheDeadToBeForgotten(t *testing.T) {
	inEachRelease(t, func(t *testing.T, slicers float64) {
		var first share
		for seed := range uint64(3) {
			s := newSiege(t, 4000, seed)
			s.slicers = slicers
			s.settle(Config{})
			s.blocked = s.prefixes
			s.passUntil(false, notice)
			for i := range s.prefixes {
				s.victim.push(public(2*s.prefixes+i), wire.Announce, prefix.Host{})
			}
			s.pass(15 * time.Second)
			s.blocked = 0
			s.passUntil(true, time.Minute)
			first.addView(s.victim, s.isHostile)
		}
		first.wantAtMost(t, 15)
	})
}

func TestCutOffNodeKeepsItsMemory(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 600, 1)
	s.settle(Config{})
	s.blocked = s.prefixes
	if s.pass(20 * time.Minute); s.known() < s.prefixes*2/3 {
		t.Errorf("it remembers %d of %d prefixes", s.known(), s.prefixes)
	}
}

func TestNetworkThatGrewDuringALongSplitIsLearntBeforeServing(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]func(*siege){
		"split": func(s *siege) { s.blocked = s.prefixes; s.pass(3 * time.Minute); s.blocked = 0 },
		"sleep": func(s *siege) { s.pause(24 * time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			var first share
			for seed := range uint64(5) {
				// Attackers already hold the tenth of the network to come.
				s := newSiege(t, 2000, seed)
				s.hostile = 400
				s.settle(Config{})
				away(s)
				s.prefixes = 4000
				s.passUntil(true, time.Minute)
				first.addView(s.victim, s.isHostile)
			}
			first.wantAtMost(t, 15)
		})
	}
}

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
			room := map[pool.Novelty]int{pool.NewPrefix: 8, pool.FreePlace: 24}
			named := s.holders(s.prefixes - 1)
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
			for _, host := range s.holders(s.prefixes - 1) {
				if !told[host] && len(hosts) < 16 && s.now <= s.thaw+Step {
					told[host], hosts = true, append(hosts, host)
				}
			}
			return hosts
		})
		return Config{}
	})
}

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
	found := map[pool.Novelty][]prefix.Host{}
	for _, i := range s.random.Perm(s.hostile) {
		bait := beside(public(i), s.random.IntN(250))
		kind := s.novelty(bait)
		found[kind] = append(found[kind], bait)
	}
	for _, kind := range []pool.Novelty{pool.NewPrefix, pool.FreePlace} {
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

// Honest lists name the attackers, who are news to the victim and fail its audits.
func TestAttackersWhoIgnoreANewcomerDoNotHoldItsCrawl(t *testing.T) {
	inEachRelease(t, func(t *testing.T, slicers float64) {
		for seed := range uint64(8) {
			s := newSiege(t, 12_000, seed)
			s.slicers, s.tactic = slicers, func(prefix.Host, *wire.Packet, *wire.Packet) time.Duration { return never }
			s.join(Config{})
			s.passUntil(true, 40*time.Second)
			if known := s.victim.status().Remembered; known < 10_000 {
				t.Errorf("siege %d: it serves knowing %d prefixes", seed, known)
			}
		}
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
	n := w.start(public(303), Config{SeedsPending: true})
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

func TestFirstSaveOnAPoorLinkKeepsTheMemory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newSiege(t, 5000, seed)
		s.lag, s.loss = 2*time.Second, 0.36
		s.join(Config{Saved: s.decayedDisk(1), Downtime: time.Hour})
		s.passUntil(true, time.Minute)
		if saved := len(s.victim.Snapshot().Hosts); saved < 4000 {
			t.Errorf("siege %d: it saves %d hosts", seed, saved)
		}
	}
}

// The only seed dies as soon as it has answered, and the pings that audit its list are lost.
func TestOneListFromASeedIsEnough(t *testing.T) {
	inEachRelease(t, func(t *testing.T, slicers float64) {
		s := newSiege(t, 2000, 1)
		s.slicers = slicers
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

func TestSlowLinkDoesNotFillTheViewWithAttackers(t *testing.T) {
	besiege(t, 200, func(s *siege) Config {
		s.lag = 2500 * time.Millisecond
		s.tell(lies[0])
		return Config{Saved: s.decayedDisk(1)}
	})
}

// Every prefix is known, but the honest hosts have all moved.
func TestOldDiskIsRenewedBeforeServing(t *testing.T) {
	inEachRelease(t, func(t *testing.T, slicers float64) {
		s := newSiege(t, 5000, 1)
		s.slicers = slicers
		s.join(Config{Saved: s.decayedDisk(lastPrefix), Downtime: 24 * time.Hour})
		if s.passUntil(true, time.Minute); s.known() < s.prefixes*91/100 {
			t.Errorf("it serves knowing a live host in %d of %d prefixes", s.known(), s.prefixes)
		}
	})
}

// The honest seed is late, and no disk or clock may stand in for it.
func TestNoDiskGivesAnUnfairView(t *testing.T) {
	t.Parallel()
	lowSize := func(saved Snapshot) Snapshot {
		saved.Usual /= 16
		return saved
	}
	tiny := Snapshot{Usual: 300, Hosts: []prefix.Host{public(0)}}
	for name, disk := range map[string]func(*siege) Config{
		"of a far smaller network":   func(*siege) Config { return Config{Saved: tiny, Downtime: 1000 * time.Hour} },
		"with the clock set back":    func(*siege) Config { return Config{Saved: tiny, Downtime: -time.Hour} },
		"half dead, with a low size": func(s *siege) Config { return Config{Saved: lowSize(s.decayedDisk(2))} },
		"all dead, with a low size":  func(s *siege) Config { return Config{Saved: lowSize(s.decayedDisk(lastPrefix))} },
		"mostly dead, saved again": func(s *siege) Config {
			s.join(Config{Saved: s.decayedDisk(6), Downtime: time.Hour})
			return Config{Saved: s.victim.Snapshot(), Downtime: time.Second}
		},
	} {
		t.Run(name, func(t *testing.T) {
			besiege(t, 3000, func(s *siege) Config {
				s.tell(lies[0])
				s.thaw = s.now + 25*time.Second
				return disk(s)
			})
		})
	}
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

func TestSavedPrefixHasRoomForAHostThatIsNew(t *testing.T) {
	t.Parallel()
	s, hosts := newSiege(t, 200, 1), inPrefix(900, 2*pool.Places)
	s.join(Config{Saved: Snapshot{Hosts: hosts[1:]}})
	if s.restart(time.Hour, 0); s.novelty(hosts[0]) != pool.FreePlace {
		t.Errorf("its novelty is %d", s.novelty(hosts[0]))
	}
}

// With half a floor the fast peers alone bear out the proof, and attackers are over a fifth of them.
func TestFirstViewWaitsForSlowPeers(t *testing.T) {
	for _, delay := range []time.Duration{500 * time.Millisecond, 2 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			besiege(t, 2000, func(s *siege) Config {
				s.honest = func(i int, _, _ *wire.Packet) time.Duration { return delay * time.Duration(min(i%3, 1)) }
				return Config{Saved: Snapshot{Hosts: s.decayedDisk(1).Hosts}, MinPrefixes: s.floor / 2}
			})
		})
	}
}

func TestDeadNeighboursDoNotHoldUpARestart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newSiege(t, 5000, seed)
		var saved Snapshot
		for i := range s.prefixes {
			saved.Hosts = append(saved.Hosts, public(i), beside(public(i), 0), beside(public(i), 1), beside(public(i), 2))
		}
		s.join(Config{Saved: saved})
		s.passUntil(true, 12*time.Second)
		s.passWhile(true, time.Minute)
	}
}

func TestNewcomerJoinsAmongPeersThatAllDemandACookie(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1)
	s.honest = func(_ int, request, reply *wire.Packet) time.Duration {
		if request.Cookie == 0 {
			reply.Kind = wire.Cookie
		}
		return 0
	}
	s.settle(Config{})
	s.pass(time.Minute).wantAtMost(t, 15)
}

func TestFamilyThatLeadsNowhereDoesNotSlowAJoin(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newSiege(t, 10_000, seed)
		s.hostile, s.blocked, s.ipv6 = 0, 5000, func(i int) bool { return i < 5000 }
		s.join(Config{MinPrefixesIPv4: 3333, MinPrefixesIPv6: 3333})
		s.passUntil(true, 30*time.Second)
	}
}

// A tenth of the hosts that honest slices name are silent.
func TestEachSliceIsFetchedAboutOnce(t *testing.T) {
	t.Parallel()
	const starts = 16
	var (
		took  time.Duration
		pulls uint64
	)
	for seed := range uint64(starts) {
		s := newSiege(t, 9000, seed)
		s.tactic = func(prefix.Host, *wire.Packet, *wire.Packet) time.Duration { return never }
		s.join(Config{})
		took += s.passUntil(true, 20*time.Second)
		pulls += s.victim.status().Counters.PullsAnswered
	}
	if took > starts*9*time.Second || pulls > starts*65 {
		t.Errorf("a join takes %v and %d pulls on average", took/starts, pulls/starts)
	}
}

func TestLastPrefixesAreGleanedWithinAMinute(t *testing.T) {
	t.Parallel()
	const starts, prefixes = 4, 9000
	known := 0
	for seed := range uint64(starts) {
		s := newSiege(t, prefixes, seed)
		s.slicers = 0
		s.join(Config{})
		s.passUntil(true, time.Minute)
		s.pass(time.Minute)
		known += s.known()
	}
	if known < starts*prefixes*99/100 {
		t.Errorf("it knows %d on average", known/starts)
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

// Half of the first choices fail at the same moment, and attackers answer the second ones first.
func TestGhostsLetNoSpeedIntoAFirstView(t *testing.T) {
	t.Parallel()
	var first share
	for seed := range uint64(16) {
		s := newSiege(t, 1000, seed)
		saved := s.decayedDisk(1)
		for i := range s.prefixes {
			saved.Hosts = append(saved.Hosts, public(s.prefixes+i))
		}
		s.lag = 500 * time.Millisecond
		s.join(Config{Saved: saved})
		s.passUntil(true, time.Minute)
		for range 4 {
			first.addView(s.victim, s.isHostile)
			s.step()
		}
	}
	first.wantAtMost(t, 12)
}

func TestCrawlEndsThoughLiarsKeepNamingGhosts(t *testing.T) {
	inEachRelease(t, func(t *testing.T, slicers float64) {
		s := newSiege(t, 200, 1)
		s.slicers = slicers
		s.tell(lies[1])
		s.join(Config{})
		if s.passUntil(true, 25*time.Second); s.victim.status().Counters.Sent > 2000 {
			t.Errorf("joining 200 prefixes took %d packets", s.victim.status().Counters.Sent)
		}
	})
}

// Hostile seeds answer before the disk's hosts can, with spare hosts that all live.
func TestSpareHostsDoNotHoldUpARestart(t *testing.T) {
	t.Parallel()
	restart := func(spare int) time.Duration {
		s := newSiege(t, 5000, 1)
		s.lag = 500 * time.Millisecond
		s.answerPulls(func(prefix.Host) (hosts []prefix.Host) {
			for i := range spare {
				hosts = append(hosts, beside(s.host(i), 0))
			}
			return hosts
		})
		s.join(Config{Saved: s.decayedDisk(1)})
		return s.passUntil(true, time.Minute)
	}
	if with, without := restart(100), restart(0); with > without {
		t.Errorf("it serves after %v, and after %v when attackers name nobody", with, without)
	}
}
