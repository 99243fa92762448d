package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// runsAlready has the honest peers behave as in a running network: they rest for up to two steps, state its size, and keep their sectors.
func (s *siege) runsAlready() {
	var rules prefix.Rules
	sectors := make([][]prefix.Host, wire.Sectors(s.floor))
	for i := range s.prefixes {
		sector := wire.SectorOf(&rules, s.host(i), len(sectors))
		sectors[sector] = append(sectors[sector], s.host(i))
	}
	s.honest = func(i int, request, reply *wire.Packet) time.Duration {
		reply.Facts.Size = uint16(s.prefixes)
		if request.Kind == wire.Pull && request.Flags&wire.Sector != 0 && len(sectors) >= 4 {
			holders := s.holders(i, wire.MaxPacked)
			hosts := slices.Concat(holders[:8], sectors[wire.SectorOf(&rules, s.host(i), len(sectors))], holders[8:])
			reply.Tips, _ = wire.AppendList(nil, hosts, wire.TipRoom, true)
		}
		return Step * time.Duration(s.random.IntN(3))
	}
}

// delayAnswers adds to the time that honest prefixes take over a challenge.
func (s *siege) delayAnswers(delay func(i int) time.Duration) {
	honest := s.honest
	s.honest = func(i int, request, reply *wire.Packet) time.Duration {
		if request.Kind != wire.Challenge {
			return honest(i, request, reply)
		}
		return honest(i, request, reply) + delay(i)
	}
}

// Release 0.8.2 takes 9.75 to 12.75 s for these joins, 9 s for a restart and 7.25 s for a heal.
func TestStartsInARunningNetworkTakeSeconds(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]struct {
		begin  func(*siege)
		median time.Duration
	}{
		"join":    {func(s *siege) { s.boot(Config{}) }, 7500 * time.Millisecond},
		"restart": {func(s *siege) { s.boot(Config{Saved: s.decayedDisk(1), Downtime: time.Second}) }, 3250 * time.Millisecond},
		"return":  {func(s *siege) { s.boot(Config{Saved: s.decayedDisk(1), Downtime: time.Hour}) }, 4 * time.Second},
		// Two thirds of the hosts have moved in that second.
		"spoiled": {func(s *siege) { s.boot(Config{Saved: s.decayedDisk(3), Downtime: time.Second}) }, 14 * time.Second},
		"heal":    {starts["heal"], 4500 * time.Millisecond},
	} {
		for _, prefixes := range []int{24, 600, 12_000} {
			t.Run(fmt.Sprint(name, "/", prefixes), func(t *testing.T) {
				t.Parallel()
				runs, mayMiss := 9, 0
				if name == "spoiled" && prefixes == 12_000 {
					// One in 20 of these takes 22 to 30 s.
					runs, mayMiss = 25, 4
				}
				var took []time.Duration
				for seed := range uint64(runs) {
					s := newSiege(t, prefixes, seed)
					s.loss = 0.02
					s.runsAlready()
					s.tellEveryLie()
					start.begin(s)
					took = append(took, s.passUntil(true, 45*time.Second))
				}
				slices.Sort(took)
				if t.Log(took); took[runs/2] > start.median || took[runs-1-mayMiss] > start.median+8*time.Second {
					t.Errorf("the median is over %v, or more than %d take 8 s longer", start.median, mayMiss)
				}
			})
		}
	}
}

// Attackers answer just before a seat may start, just after, or as late as they can. A sixth of the honest peers
// are slower than the early seats, which the floor just allows, or a third are.
func TestHasteBuysAttackersNeitherSamplesNorRounds(t *testing.T) {
	t.Parallel()
	// With 160 restarts, a share of the first 10 s has a standard error of 0.1 points, and that of one second 0.27.
	const seconds = 10
	for _, c := range []struct {
		hostile, slow time.Duration
		slowOneIn     int
	}{{0, 1250 * time.Millisecond, 6}, {0, time.Second, 3}, {1500 * time.Millisecond, 0, 1}, {3 * time.Second, 0, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			// The latest attackers' seats all come in one second, which gives them 12% of it.
			restarts := choose[uint64](c.hostile == 3*time.Second, 800, 160)
			var all share
			var each [seconds]share
			var variety float64
			for seed := range restarts {
				s, client := newSiege(t, 600, seed), new(Client)
				s.runsAlready()
				s.delayAnswers(func(i int) time.Duration { return c.slow * time.Duration(oneIf(i%c.slowOneIn == 0)) })
				s.tactic = func(_ prefix.Host, request, _ *wire.Packet) time.Duration {
					return c.hostile * time.Duration(oneIf(request.Kind == wire.Challenge))
				}
				s.join(Config{Saved: s.decayedDisk(1)})
				s.passUntil(true, 10*time.Second)
				var h history
				for round := range seconds * 4 {
					h.take(s, client, 20)
					for _, i := range h[round] {
						hostile := oneIf(i < s.hostile)
						all, each[round/4] = share{all.hostile + hostile, all.all + 1}, share{each[round/4].hostile + hostile, each[round/4].all + 1}
					}
					s.step()
				}
				variety += h.variety(0, s.live()) / float64(restarts)
			}
			all.wantAtMost(t, 10.6)
			for _, second := range each {
				second.wantAtMost(t, 12.5)
			}
			if t.Log(variety); variety < 0.98 {
				t.Errorf("the first 20 rounds hold %.1f%% as many prefixes as independent ones", 100*variety)
			}
		})
	}
}

// The disk and the floor are from when the network had half its size, and the attackers were all there.
func TestPeersWhoStateALargerSizeStopAHastyStart(t *testing.T) {
	t.Parallel()
	var first share
	for seed := range uint64(12) {
		s := newSiege(t, 4000, seed)
		s.runsAlready()
		s.delayAnswers(func(i int) time.Duration { return 2 * time.Second * time.Duration(min(i%3, 1)*int(seed%2)) })
		s.tell(lies[0])
		s.join(Config{Saved: Snapshot{Hosts: s.decayedDisk(1).Hosts[:s.prefixes/2]}, MinPrefixes: s.floor / 2})
		s.passUntil(true, 30*time.Second)
		first.addView(s.victim, s.isHostile)
	}
	first.wantAtMost(t, 14)
}

// Hostile seeds and keepers name all attackers and nine tenths of the network, and honest lists come late. Attackers
// would have 11.1% of such a memory. The share of so many first views has a standard error of 0.13 points.
func TestNoHostileListGivesAttackersMoreOfAFirstView(t *testing.T) {
	t.Parallel()
	const starts = 120
	deadHost := func(s *siege, i int) prefix.Host { return beside(s.host(i), 9) }
	for name, c := range map[string]struct {
		prefixes int
		late     time.Duration
		rest     func(s *siege, i int) prefix.Host
	}{
		"left out":       {300, 2250 * time.Millisecond, func(*siege, int) prefix.Host { return prefix.Host{} }},
		"empty prefixes": {300, 1500 * time.Millisecond, func(s *siege, i int) prefix.Host { return s.host(i + s.prefixes) }},
		"dead hosts":     {1500, 0, deadHost},
		"dead and late":  {1500, 1500 * time.Millisecond, deadHost},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var first share
			for seed := range uint64(starts) {
				s := newSiege(t, c.prefixes, seed)
				s.runsAlready()
				s.shortlist(c.late, c.rest)
				s.boot(Config{})
				s.passUntil(true, 40*time.Second)
				got := s.pass(10 * time.Second)
				first = share{first.hostile + got.hostile, first.all + got.all}
			}
			first.wantAtMost(t, 10.5)
		})
	}
}

// shortlist has attackers give honest lists, but for what rest says in place of the last tenth of the network. Honest ones come late.
func (s *siege) shortlist(late time.Duration, rest func(s *siege, i int) prefix.Host) {
	honest := s.honest
	s.honest = func(i int, request, reply *wire.Packet) time.Duration {
		return honest(i, request, reply) + late*time.Duration(oneIf(request.Kind == wire.Pull))
	}
	s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
		if request.Kind == wire.Pull {
			s.fillHonestList(indexOf(fake), request, reply)
		}
		if honest(indexOf(fake), request, reply); request.Kind != wire.Pull {
			return 0
		}
		var hosts []prefix.Host
		for n, host := range reply.Tips.AppendHosts(nil) {
			if i := indexOf(host); i >= s.prefixes*9/10 {
				host = rest(s, i)
			} else if request.Flags&wire.Sector == 0 && s.prefixes > 1000 {
				host = s.host((n + int(s.salt)) % s.hostile) // the keepers to come
			}
			if !host.IsZero() {
				hosts = append(hosts, host)
			}
		}
		reply.Tips, _ = wire.AppendList(nil, hosts, wire.TipRoom, true)
		return 0
	}
}

// No node can know of a freeze before its peers have answered, which takes a serving one about 2 s.
func TestAFreezeAtAnyMomentOfAHastyStartIsNoticed(t *testing.T) {
	t.Parallel()
	for steps := range 16 {
		c := newClocks(t, 600, uint64(steps), dates["right dates"])
		honest := c.honest
		c.honest = func(i int, request, reply *wire.Packet) time.Duration {
			reply.Facts.Size = uint16(c.prefixes)
			return honest(i, request, reply)
		}
		c.join(Config{Saved: c.decayedDisk(1), Paused: func() { c.voided++ }})
		c.victim.KeepNeighbours(4)
		c.idle(time.Duration(1+steps) * Step)
		stale := c.thaw(35*time.Second, false)
		if t.Log(steps, stale, c.voided); stale > 3*time.Second || steps < 3 && stale > 0 || !c.serving() {
			t.Errorf("after %d steps: stale peers for %v: %s", 1+steps, stale, c.describe())
		}
	}
}

func TestNodeWhoseLinkIsDownFor4SecondsInEvery20ServesThreeQuartersOfItsRounds(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for seed := range uint64(6) {
			s := newSiege(t, prefixes, seed)
			s.runsAlready()
			// A third of the peers are up to 1.5 s further away.
			near := s.honest
			s.honest = func(i int, request, reply *wire.Packet) time.Duration {
				return near(i, request, reply) + time.Duration(oneIf(i%3 == 0)*int(seed/2))*3*Step
			}
			s.settle(Config{})
			var got share
			// Attackers are still in reach, or nobody is.
			for range 15 {
				s.blocked, s.passes = s.prefixes, func() bool { return seed%2 == 0 }
				down := s.pass(4 * time.Second)
				s.blocked, s.passes = 0, nil
				up := s.pass(16 * time.Second)
				got = share{got.hostile + down.hostile + up.hostile, got.all + down.all + up.all}
			}
			got.wantAtMost(t, 12.5)
			if served := float64(got.all) / (80 * 300); served < 0.75 {
				t.Errorf("siege %d: it serves %.0f%% of its rounds", s.salt, 100*served)
			} else {
				t.Log(served)
			}
		}
	})
}
