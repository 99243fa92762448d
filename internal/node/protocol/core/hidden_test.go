package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// lastRefusal returns when the victim last refuses in the next 4 minutes, or zero.
func (s *siege) lastRefusal() (last time.Duration) {
	for start := s.now; s.now < start+4*time.Minute; {
		if s.pass(Step); !s.serving() {
			last = s.now - start
		}
	}
	return last
}

func (s *siege) wantBackInAMinute() (last time.Duration) {
	s.t.Helper()
	if last = s.lastRefusal(); last > time.Minute {
		s.t.Errorf("it still refuses after %v: %s", last, s.describe())
	}
	return last
}

func TestTheDeadHideTheLivingForUnderAMinute(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, 1000, 4900} {
		for seed, crowd := range []float64{0.5, 1, 3, 0.35} {
			run := func(name string, test func(*siege, Config)) {
				t.Run(fmt.Sprint(name, size, crowd), func(t *testing.T) {
					t.Parallel()
					s := newSiege(t, size, uint64(seed))
					s.hostile = 0
					test(s, Config{MinReach: floorAlone, Seeds: []prefix.Host{s.host(size - 1)}})
					s.wantBackInAMinute()
				})
			}
			atFifty := prefix.Rules{AS: byIndex(func(i int) int { return i % 50 })}
			run("a crowd at the same providers ", func(s *siege, cfg Config) {
				cfg.Rules, s.prefixes = atFifty, int(float64(size)*(1+crowd))
				s.settle(cfg)
				s.pass(5 * time.Minute)
				s.prefixes = size
			})
			run("a crowd in the same prefixes ", func(s *siege, cfg Config) {
				s.neighbours = func(int) int { return int(4 + 4*crowd) }
				s.settle(cfg)
				s.neighbours = nil
			})
			for name, rules := range map[string]prefix.Rules{"mapped": atFifty, "plain": {}} {
				run("new prefixes for old, "+name, func(s *siege, cfg Config) {
					cfg.Rules = rules
					s.settle(cfg)
					s.blocked = int(float64(size) * crowd / (1 + crowd))
					s.prefixes, s.hidden = size+s.blocked, s.blocked
				})
			}
		}
	}
}

// Such a cut looks like a crowd that has left, so the node sets its memory aside.
func TestACutAmongCrowdedPrefixesStopsANodeUntilItHeals(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{30 * time.Second, 10 * time.Minute} {
		s := newSiege(t, 3000, 1)
		s.neighbours = func(int) int { return 6 }
		s.settle(Config{})
		s.blocked, s.hidden = 1200, s.hostile+1200
		s.passUntil(false, notice)
		s.passWhile(false, length)
		if kept := len(s.victim.Snapshot().Hosts); kept < s.prefixes {
			t.Errorf("it would save only %d hosts", kept)
		}
		s.blocked, s.hidden = 0, 0
		s.wantBackInAMinute()
		s.pass(5*time.Minute).wantAtMost(t, 12)
	}
}

func TestANodeThatHasSleptWhileNearlyEveryHostWasReplacedIsBackInAMinute(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 12_000, 1)
	s.neighbours = func(int) int { return 2 } // so no prefix is full
	s.settle(Config{})
	s.pass(10 * time.Minute)
	s.pause(2 * time.Hour)
	// Each prefix but the seed's now has only its fourth host.
	var to prefix.Host
	s.neighbours, s.sent = func(int) int { return 3 }, func(d datagram) { to = d.to }
	s.passes = func() bool {
		return s.isHostile(to) || to == s.host(s.prefixes-1) || to == beside(s.host(indexOf(to)), 2)
	}
	s.honest = func(i int, _, reply *wire.Packet) time.Duration {
		if reply.Kind == wire.Peers {
			hosts := s.holders(i, plainHolders)
			for k, host := range hosts {
				hosts[k] = beside(s.host(indexOf(host)), 2)
			}
			reply.Tips = wire.AppendTips(nil, hosts)
		}
		return 0
	}
	s.wantBackInAMinute()
	if dead := s.known() - s.hostile; dead > s.prefixes/10 {
		t.Errorf("it still has %d of its old hosts", dead)
	}
}

// Peers rest as the node does, so an answer can take two of its steps.
func TestThreeDeadHostsDoNotMakeALivePrefixCountAsLost(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, Rest, 2 * Rest} {
		s := newSiege(t, 10_000, 1)
		s.lag, s.neighbours = lag, func(int) int { return 3 }
		s.settle(Config{})
		s.pass(10 * time.Minute)
		s.neighbours, s.blocked = nil, 1000
		s.passWhile(true, time.Minute)
		if s.victim.status().Live < 8500 {
			t.Errorf("with a lag of %v: %s", lag, s.describe())
		}
	}
}

// afterACrowd returns a siege whose victim has joined among so many guests in each prefix, who have just left.
func afterACrowd(t *testing.T, prefixes, guests int) *siege {
	s := newSiege(t, prefixes, 1)
	s.neighbours = func(int) int { return guests }
	s.join(Config{MinReach: floorAlone})
	s.passUntil(true, time.Minute)
	s.pass(30 * time.Second)
	s.neighbours = nil
	return s
}

func TestANodeThatKnowsOnlyHostsThatHaveLeftRefusesForAsLongAsAJoinTakes(t *testing.T) {
	t.Parallel()
	refusal := func(prefixes, guests, lost int) (total time.Duration) {
		s := afterACrowd(t, prefixes, guests)
		s.blocked = lost
		for range 2 * time.Minute / Step {
			if s.pass(Step); !s.serving() {
				total += Step
			}
		}
		if total > 20*time.Second {
			t.Errorf("it has refused for %v: %s", total, s.describe())
		}
		return total
	}
	longest := max(refusal(3000, 6, 0), refusal(19_000, 8, 0), refusal(12_500, 3, 1500), refusal(19_000, 3, 2200))
	knownbug.Shows(t, "crowd-in-same-prefixes-halts", longest > 0, "it refuses for %v", longest)
}

func TestACrowdRaisesNoRequirementAtANodeThatGoesByItsFloorAlone(t *testing.T) {
	t.Parallel()
	for _, left := range []int{MinPeers, 70, 875} {
		s := newSiege(t, 2*left, 1)
		s.hostile, s.floor = 0, RightFloor(left*8/7)
		s.settle(Config{MinReach: floorAlone, Seeds: []prefix.Host{s.host(0)}})
		s.prefixes = left
		for end := s.now + 2*time.Minute; s.now < end; {
			s.step()
		}
		s.passWhile(true, 10*time.Minute)
	}
}

func TestAHigherFloorRaisesNoCapAndStopsAMappedNodeOnlyIfTooFewAreLeft(t *testing.T) {
	t.Parallel()
	for seed, floor := range []int{410, 420, 430, 440} {
		for _, live := range []int{50, 25} {
			s := providers{floor: 400, hostileEach: 1, honest: 50, honestEach: 40}.serve(t, uint64(seed))
			s.blocked = (50 - live) * 40
			if s.victim.SetFloors(s.now, Floors{All: floor}); s.blocked == 0 {
				s.passWhile(true, time.Minute)
				s.victim.SetFloors(s.now, Floors{All: 800})
				s.passUntil(false, time.Second)
			} else {
				s.passUntil(false, notice)
			}
		}
	}
}

func TestOneLostDrawDoesNotStopANetworkOfNine(t *testing.T) {
	t.Parallel()
	s := newSiege(t, MinPeers, 1)
	s.settle(Config{Seeds: []prefix.Host{s.host(0)}})
	s.loss = 0.15
	s.passWhile(true, 20*time.Minute)
}

func TestANodeFindsMostOfItsPeersAtNewAddressesWithinAMinute(t *testing.T) {
	t.Parallel()
	for _, n := range []int{5000, 12000, 19000} {
		for _, tenths := range []int{4, 7} {
			s := newSiege(t, n, 1)
			s.settle(Config{})
			moved := func(i int) prefix.Host {
				if i >= s.hostile && i%10 < tenths {
					return beside(s.host(i), 0)
				}
				return s.host(i)
			}
			var to prefix.Host
			s.neighbours, s.sent = func(int) int { return 1 }, func(d datagram) { to = d.to }
			s.passes = func() bool { return s.isHostile(to) || to == moved(indexOf(to)) }
			s.honest = func(i int, pull, reply *wire.Packet) time.Duration {
				if reply.Kind == wire.Peers {
					count := plainHolders
					if pull.Flags&wire.Crawl != 0 {
						count = wire.MaxPacked
					}
					hosts := s.holders(i, count)
					for k, host := range hosts {
						hosts[k] = moved(indexOf(host))
					}
					reply.Tips, _ = wire.AppendList(nil, hosts, wire.TipRoom, pull.Flags&wire.Crawl != 0)
				}
				return 0
			}
			s.wantBackInAMinute()
		}
	}
}

// Only the one open node hears the others' new addresses, and it has no holders to name.
func TestNewAddressesInKnownPrefixesArePassedOnInAHalt(t *testing.T) {
	t.Parallel()
	for _, size := range []int{24, 40} {
		h := newHomes(t, RightFloor(size-1), false)
		for i := range size {
			h.add(i, i == 0, Config{})
		}
		h.await("all serve", time.Minute, func() bool { return allServe(h.nodes) })
		h.run(30*time.Second, nil)
		h.down = true
		h.run(5*time.Minute, nil)
		h.down, h.lease = false, h.lease+1
		h.await("all serve again", 30*time.Second, func() bool { return allServe(h.nodes) })
	}
}

func TestTheHostsThatACrowdKeptOutAreKnownAMinuteAfterItLeaves(t *testing.T) {
	t.Parallel()
	for seed, c := range []struct{ prefixes, every, left int }{
		{12_000, 4, 7200}, {12_000, 13, 9400}, {12_000, 3, 12_000}, {3000, 8, 3000}, {3000, 2, 1500}, {200, 5, 120},
	} {
		s := newSiege(t, c.prefixes, uint64(seed))
		s.neighbours = func(i int) int { return 20 * (i % c.every / (c.every - 1)) }
		s.settle(Config{})
		s.neighbours, s.prefixes = nil, c.left
		s.pass(time.Minute)
		hidden := 0
		for i := s.hostile; i < c.left; i++ {
			if s.novelty(s.host(i)) != memory.Known {
				hidden++
			}
		}
		left := s.now - time.Minute
		s.pass(4 * time.Minute)
		if doubted := s.victim.status().Relearned - left; hidden > c.left/100 || doubted < 0 || doubted > 90*time.Second {
			t.Errorf("%+v: %d live prefixes were hidden, and its draws were in doubt for %v", c, hidden, doubted)
		}
	}
}

func TestDrawsAreNotInDoubtForLongAfterACrowdHasLeftWithHalfOfTheNetwork(t *testing.T) {
	t.Parallel()
	onSeeds(t, "", 20, func(t *testing.T, seed uint64) {
		s := newSiege(t, 3000, seed)
		s.neighbours = func(i int) int { return 20 * (i % 2) }
		s.settle(Config{})
		s.neighbours, s.prefixes = nil, 1500
		left := s.now
		s.pass(5 * time.Minute)
		if doubted := s.victim.status().Relearned - left; doubted > 90*time.Second {
			t.Errorf("its draws are in doubt for %v", doubted)
		}
	})
}

func TestAttackersWhoFeignALeavingCrowdCastDoubtOnlyOnTheStartOfAHalt(t *testing.T) {
	t.Parallel()
	s, pulls := newSiege(t, 3000, 1), 0
	s.neighbours = func(i int) int { return 6 * min(s.hostile/(i+1), 1) }
	s.settle(Config{})
	s.prefixes = 1800
	s.tactic = func(prefix.Host, *wire.Packet, *wire.Packet) time.Duration {
		if s.now%time.Minute < 15*time.Second {
			return never
		}
		return 0
	}
	s.pass(longestDoubt + notice)
	s.sent = func(d datagram) {
		if d.parse().Kind == wire.Pull {
			pulls++
		}
	}
	from := s.now
	s.pass(10 * time.Minute)
	if doubted := s.victim.status().Relearned; doubted > from || doubted == 0 || pulls > 3*600 {
		t.Errorf("from %v on it made %d pulls in 10 minutes, and its draws were last in doubt at %v", from, pulls, doubted)
	}
}

// stepUnevenly does as a real node does, so a host's turn can come just after a step.
func (s *siege) stepUnevenly() {
	s.each = func() {
		if s.advanced == s.now-Step && s.random.IntN(3) == 0 {
			s.advanced -= Step
		}
	}
}

func TestAHaltedNodeWithUnevenStepsAsksTheLastHostOfAPrefixInTime(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 10_000, 1)
	s.neighbours = func(int) int { return 3 }
	s.settle(Config{})
	s.pass(10 * time.Minute)
	s.neighbours = nil
	s.pass(time.Minute)
	s.prefixes, s.victim.relearnAt = 6000, never/2 // no fresh start
	s.stepUnevenly()
	live := 0
	for i := range 5 {
		if s.pass(30 * time.Second); i > 0 {
			live += s.victim.status().Live / 4
		}
	}
	if t.Log(live); live < 5650 {
		t.Errorf("it counts %d of %d", live, s.prefixes)
	}
}

func TestACrowdThatLeavesJustAfterARenewalHidesNobodyForLongInAHalt(t *testing.T) {
	t.Parallel()
	for seed, gap := range []time.Duration{45 * time.Second, 80 * time.Second} {
		s := newSiege(t, 3000, uint64(seed))
		s.neighbours = func(i int) int { return 12 * (i % 6 / 5) }
		s.settle(Config{})
		s.prefixes = 1800
		s.pass(gap)
		s.neighbours = nil
		// Attackers' other addresses still answer.
		if s.pass(40 * time.Second); s.known() < s.prefixes*99/100-s.hostile/6 {
			t.Errorf("after a gap of %v it knows %d hosts of %d", gap, s.known(), s.prefixes)
		}
	}
}

// A try counts as silent after 4 s, whether it is for a seat or a sounding, and peers rest too.
func TestAServingNodeWithUnevenStepsAsksTheLastHostOfAPrefixInTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		s := newSiege(t, 10_000, seed)
		s.lag, s.neighbours = Rest, func(int) int { return 3 }
		s.settle(Config{})
		s.pass(10 * time.Minute)
		s.stepUnevenly()
		s.pass(10 * time.Second)
		s.neighbours, s.blocked = nil, 1000
		if last := s.lastRefusal(); last > 0 {
			t.Errorf("siege %d: it refuses until %v", seed, last)
		}
	}
}
