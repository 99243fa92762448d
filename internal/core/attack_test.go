package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// attackers returns hosts in prefixes that no founder has.
func attackers(count int) (hosts []prefix.Host) {
	for i := range count {
		hosts = append(hosts, public(1000+i))
	}
	return hosts
}

// wantFairStart waits for a node to serve, as it must within a minute, and judges its first view.
func (w *world) wantFairStart(n *node, hostile []prefix.Host) {
	w.t.Helper()
	w.await("it serves", time.Minute, func() bool { return n.Serving(w.now) })
	w.wantFairView(n, func(h prefix.Host) bool { return slices.Contains(hostile, h) })
}

// wantFairView judges the rounds that go once through a node's view.
func (w *world) wantFairView(n *node, hostile func(prefix.Host) bool) {
	// limit is 15% plus four standard errors of one view.
	const rounds, limit = 8, 0.25
	w.t.Helper()
	bad, all := 0.0, 0.0
	for range rounds {
		for _, p := range n.sample() {
			if all++; hostile(p.Host) {
				bad++
			}
		}
	}
	if bad > limit*all {
		w.t.Errorf("its first samples are %.0f%% hostile", 100*bad/all)
	}
}

func TestLastOfManySeedsIsHeardBeforeServing(t *testing.T) {
	t.Parallel()
	w, hostile := newWorld(t), attackers(20)
	w.found(200)
	// The hostile seeds lead to slow peers that name nothing but each other, and
	// a few dead hosts, which holds every crawl until its deadline.
	var seeds []prefix.Host
	for i := range MaxSeeds - 1 {
		seed := hostile[i%len(hostile)]
		seed.Port += uint16(i / len(hostile))
		seeds = append(seeds, seed)
	}
	for _, host := range seeds {
		w.puppet(host, hostile, nil)
	}
	joiner := w.start(public(200), Config{Seeds: append(slices.Clone(seeds), public(3))})
	pulls, counts := map[wire.Nonce]bool{}, map[job]int{}
	w.filter = func(d *datagram) bool {
		if d.from != joiner.host || !slices.Contains(hostile, d.to) || d.parse().Kind != wire.Pull {
			return true
		}
		nonce := d.parse().Nonce
		if _, met := pulls[nonce]; !met {
			j := joiner.requests[joiner.findRequest(nonce, d.to)].job
			counts[j]++
			pulls[nonce] = j.purpose != forCrawl || counts[j]%12 < 5
		}
		return pulls[nonce]
	}
	w.wantFairStart(joiner, seeds)
}

func TestSlowLinkDoesNotFillTheViewWithAttackers(t *testing.T) {
	t.Parallel()
	const delay = 2750 * time.Millisecond
	w, hostile := newWorld(t), attackers(20)
	nodes := w.found(180)
	for _, host := range hostile {
		w.puppet(host, hostile, nil)
		w.announce(host, wire.Announce)
	}
	w.run(30*time.Second, nil)
	nodes[5].down = true
	n := w.start(nodes[5].host, Config{Saved: nodes[5].Snapshot(), Seeds: []prefix.Host{public(0)}})
	held := map[Instant][]datagram{}
	w.at[n.host] = func(d datagram) {
		if slices.Contains(hostile, d.from) {
			n.receive(d)
		} else {
			held[w.now+delay] = append(held[w.now+delay], d)
		}
		for _, due := range held[w.now] {
			n.receive(due)
		}
		delete(held, w.now)
	}
	w.wantFairStart(n, hostile)
}

func TestNeighbourCannotSilenceTheHonestSeed(t *testing.T) {
	t.Parallel()
	w, hostile := newWorld(t), attackers(20)
	seed := w.found(200)[3]
	for _, host := range hostile {
		w.puppet(host, hostile, nil)
	}
	neighbour := public(200)
	neighbour.Lo += 5 << 8
	pull := testWire.AppendMarshal(nil, &wire.Packet{Kind: wire.Pull, Cookie: w.cookieOf(seed, neighbour)})
	flooded := w.now
	w.at[seed.host] = func(d datagram) {
		for ; flooded < w.now; flooded += time.Millisecond {
			seed.Receive(w.now, neighbour, seed.host, pull, discard{})
		}
		seed.receive(d)
	}
	w.run(5*time.Second, nil)
	joiner := w.start(public(200), Config{Seeds: append(slices.Clone(hostile[:7]), seed.host)})
	w.wantFairStart(joiner, hostile)
}

func TestNamedThirdPartyGetsNoFullSizePackets(t *testing.T) {
	t.Parallel()
	w, liar, bystander := newWorld(t), public(1000), public(2000)
	w.puppet(liar, []prefix.Host{bystander}, nil)
	w.start(public(0), Config{Seeds: []prefix.Host{liar}})
	sent, got := 0, 0
	w.at[bystander] = func(d datagram) { got += len(d.data) }
	w.filter = func(d *datagram) bool {
		if d.from == liar && d.parse().Kind == wire.Peers {
			if sent > 0 {
				return false
			}
			sent = len(d.data)
		}
		return true
	}
	w.run(time.Minute, nil)
	if got == 0 || got > 2*wire.MaxPacket {
		t.Errorf("a list of %d bytes drew %d", sent, got)
	}
}

// Fakes can call an honest node and then ignore a newcomer's pings. If it named
// them to the newcomer's crawl, its lists would fail their audits.
func TestCrawlIsToldOnlyOfSlotHolders(t *testing.T) {
	w, asker := newWorld(t), public(900)
	n, hostile := w.found(20)[0], attackers(30)
	for _, fake := range hostile {
		w.inject(fake, n.host, &wire.Packet{Kind: wire.Push, Flags: wire.Announce, Cookie: w.cookieOf(n, fake)})
	}
	for _, flags := range []wire.Flags{wire.Crawl, 0} {
		named := false
		w.at[asker] = func(d datagram) {
			named = slices.ContainsFunc(d.parse().Tips.AppendHosts(nil), func(h prefix.Host) bool { return slices.Contains(hostile, h) })
		}
		w.run(time.Second, nil)
		w.inject(asker, n.host, &wire.Packet{Kind: wire.Pull, Flags: flags})
		if w.run(time.Second, nil); named != (flags == 0) {
			t.Errorf("a pull with flags %#x was told of callers: %v", flags, named)
		}
	}
}

// besiege judges a few starts. The plan sets the tactic, and returns the victim's settings.
func besiege(t *testing.T, prefixes int, plan func(*siege) Config) {
	t.Helper()
	inEachRelease(t, func(t *testing.T, packers float64) {
		for seed := range uint64(5) {
			s := newSiege(t, prefixes, seed, packers)
			s.join(plan(s))
			s.wantFairStart()
		}
	})
}

// answerPulls sets a tactic that answers everything at once, and pulls with these lists.
func (s *siege) answerPulls(list func(fake prefix.Host) []prefix.Host) {
	s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
		if request.Kind == wire.Pull {
			reply.Tips = s.encode(fake, request, list(fake))
		}
		return 0
	}
}

// Anyone can pull the honest seed. Here attackers fill just the prefixes that it
// names with dead hosts, so that its list holds no news.
func TestShadowedSeedIsNotTakenAsKnown(t *testing.T) {
	besiege(t, 12_000, func(s *siege) Config {
		const baits = 24
		s.thaw = s.now + 7*time.Second
		s.answerPulls(func(prefix.Host) (hosts []prefix.Host) {
			if s.now >= s.thaw+2*time.Second {
				return nil
			}
			for i := range baits {
				hosts = append(hosts, public((int(s.now/Step)*baits+i)%s.hostile))
			}
			room := map[pool.Novelty]int{pool.NewPrefix: secondPing - baits, pool.FreePlace: freePlaces}
			named := s.holders(s.prefixes - 1)
			for _, i := range s.random.Perm(len(named)) {
				dead := named[i]
				dead.Lo += 1 + s.random.Uint64N(60_000)
				// The pings show attackers which of their lists have passed.
				if kind := s.victim.pool.Classify(s.victim.cfg.Rules.Of(dead), dead); indexOf(dead) >= s.hostile && room[kind] > 0 {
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
			if s.victim.pool.Len() < s.hostile {
				for i := range s.hostile {
					push := wire.Packet{Kind: wire.Push, Flags: wire.Announce, Cookie: s.cookieOf(s.victim, public(i))}
					s.victim.receive(datagram{public(i), s.victim.host, testWire.AppendMarshal(nil, &push)})
				}
			}
			for _, host := range s.holders(s.prefixes - 1) {
				if !told[host] && len(hosts) < shortList/newsRatio && s.now <= s.thaw+Step {
					told[host], hosts = true, append(hosts, host)
				}
			}
			return hosts
		})
		return Config{}
	})
}

// All lists of a wave hide their ghosts among the same baits, which answer no ping
// until it is over. Baits decline every seat, so no honest node tells of them.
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
			switch {
			case request.Kind == wire.Challenge && (indexOf(fake) < s.hidden || fake != public(indexOf(fake))):
				reply.Flags = wire.NotServing
			case request.Kind == wire.Ping && slices.Contains(shared, fake):
				return max(ends-s.now, 0)
			case request.Kind == wire.Pull:
				if s.now >= ends {
					shared, ends, waves = nil, s.now+3*time.Second, waves+1
					for i := range baits {
						shared = append(shared, public((waves*baits+i)%s.hidden))
					}
					for i := range places {
						host := public(s.hidden + (waves*places+i)%(s.hostile-s.hidden))
						host.Lo += uint64(waves)
						shared = append(shared, host)
					}
				}
				hosts := slices.Clone(shared)
				for range ghosts {
					hosts = append(hosts, public(s.prefixes+1+s.random.IntN(7000)))
				}
				reply.Tips = s.encode(fake, request, hosts)
			}
			return 0
		}
		return Config{}
	})
}

func TestSeedsThatAnswerInTurnDoNotProlongTheWait(t *testing.T) {
	besiege(t, 400, func(s *siege) Config {
		first := s.now + blindPatience - time.Second
		s.tactic = func(fake prefix.Host, _, reply *wire.Packet) time.Duration {
			if rank := seedRank(fake); rank > 0 && s.now < first+time.Duration(rank-1)*(lastWord-time.Second) {
				return never
			}
			reply.Tips = wire.AppendTips(nil, []prefix.Host{public(s.prefixes + 1)})
			return 0
		}
		return Config{}
	})
}

func TestDiskOfAFarSmallerNetworkVouchesForNothing(t *testing.T) {
	besiege(t, 5000, func(s *siege) Config {
		s.thaw = s.now + 12*time.Second
		s.answerPulls(func(fake prefix.Host) (hosts []prefix.Host) {
			for i := indexOf(fake) % 7; i < s.hostile; i += 7 {
				hosts = append(hosts, public(i))
			}
			return hosts
		})
		return Config{Saved: Snapshot{Usual: float64(s.hostile), Hosts: []prefix.Host{public(0)}}, Downtime: 1000 * time.Hour}
	})
}

// Every prefix is known, but the honest hosts have all moved, and their lists are short.
func TestOldDiskIsRenewedBeforeServing(t *testing.T) {
	inEachRelease(t, func(t *testing.T, packers float64) {
		s := newSiege(t, 5000, 1, packers)
		s.slots = usualSlots / 2
		saved := Snapshot{Usual: float64(s.prefixes)}
		for i := range s.prefixes {
			host := public(i)
			if i >= s.hostile {
				host.Lo++
			}
			saved.Hosts = append(saved.Hosts, host)
		}
		s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
		s.join(Config{Saved: saved, Downtime: 24 * time.Hour})
		s.wantFairStart()
		known := 0
		for i := s.hostile; i < s.prefixes; i++ {
			if s.victim.pool.Classify(s.victim.cfg.Rules.Of(public(i)), public(i)) == pool.Known {
				known++
			}
		}
		if honest := s.prefixes - s.hostile; 100*known < 90*honest {
			t.Errorf("it serves knowing a live host in %d of %d honest prefixes", known, honest)
		}
	})
}

// decayedDisk is a memory of the whole network, in which one honest host in so many still lives.
func (s *siege) decayedDisk(liveOneIn int) Snapshot {
	saved := Snapshot{Usual: float64(s.prefixes)}
	for i := range s.prefixes {
		host := public(i)
		if i >= s.hostile && i%liveOneIn != 0 {
			host.Lo++
		}
		saved.Hosts = append(saved.Hosts, host)
	}
	return saved
}

// The node is stopped once more before it has served, and so saves its old memory again.
func TestOldDiskThatWasSavedAgainVouchesForNothing(t *testing.T) {
	for _, c := range []struct {
		age       time.Duration
		liveOneIn int
	}{{time.Hour, 6}, {40 * time.Minute, 3}, {22 * time.Minute, 2}} {
		t.Run(c.age.String(), func(t *testing.T) {
			besiege(t, 5000, func(s *siege) Config {
				s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
				first := s.start(public(s.prefixes), Config{Saved: s.decayedDisk(c.liveOneIn), Downtime: c.age})
				return Config{Saved: first.Snapshot(), Downtime: time.Second}
			})
		})
	}
}

func TestSizeFarUnderItsMemoryVouchesForNothing(t *testing.T) {
	besiege(t, 5000, func(s *siege) Config {
		s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
		saved := s.decayedDisk(6)
		saved.Usual /= 4
		return Config{Saved: saved, Downtime: time.Second}
	})
}

// Honest lists name the attackers, who are news to the victim and fail its audits.
func TestAttackersWhoIgnoreANewcomerDoNotHoldItsCrawl(t *testing.T) {
	inEachRelease(t, func(t *testing.T, packers float64) {
		for seed := range uint64(8) {
			s := newSiege(t, 12_000, seed, packers)
			s.tactic = func(prefix.Host, *wire.Packet, *wire.Packet) time.Duration { return never }
			s.join(Config{MinPrefixes: 8000})
			for start := s.now; !s.victim.Serving(s.now); s.step() {
				if s.now-start > 40*time.Second {
					t.Fatalf("siege %d: it does not serve within 40 s", seed)
				}
			}
			if known := s.victim.pool.Len(); known < 10_000 {
				t.Errorf("siege %d: it serves knowing %d prefixes", seed, known)
			}
		}
	})
}

func TestLostHostIsPulledOnlyOnceItAnswers(t *testing.T) {
	t.Parallel()
	w, bystander := newWorld(t), public(2000)
	n := w.found(12)[1]
	n.remember([]tip{{bystander, n.cfg.Rules.Of(bystander)}})
	got := map[wire.Kind]int{}
	w.at[bystander] = func(d datagram) { got[d.parse().Kind]++ }
	w.run(3*time.Minute, nil)
	if got[wire.Ping] == 0 || got[wire.Pull] > 0 {
		t.Errorf("it was sent %d pings and %d pulls", got[wire.Ping], got[wire.Pull])
	}
	w.puppet(bystander, nil, nil)
	w.filter = func(d *datagram) bool {
		if p := d.parse(); d.from == n.host && d.to == bystander && p.Flags&wire.Crawl != 0 {
			got[p.Kind]++
		}
		return true
	}
	w.await("it is pulled", 3*time.Minute, func() bool { return got[wire.Pull] > 0 })
}

func TestSlowAndLossyLinkLeavesANodeServing(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 5000, 1, 1)
	s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
	s.join(Config{})
	s.wantFairStart()
	s.lag = 2 * time.Second
	s.pass(time.Minute)
	hostile, all := 0, 0
	for range 3 * time.Minute / Step {
		s.flying = slices.DeleteFunc(s.flying, func(d datagram) bool { return indexOf(d.to) >= s.hostile && s.random.Float64() < 0.36 })
		s.step()
		for _, p := range s.victim.sample() {
			if all++; indexOf(p.Host) < s.hostile {
				hostile++
			}
		}
	}
	if all < 3*60*80 || 100*hostile > 12*all {
		t.Errorf("%d of %d samples are hostile", hostile, all)
	}
}
