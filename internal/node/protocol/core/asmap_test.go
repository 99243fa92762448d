package core

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// oneCloud returns the lookup of a map that knows one AS, which has these hosts.
func oneCloud(has func(prefix.Host) bool) func(netip.Addr) uint32 {
	return func(a netip.Addr) uint32 {
		if has(prefix.From(netip.AddrPortFrom(a, 1))) {
			return 64500
		}
		return 0
	}
}

// byIndex returns the lookup of a map that gives each modelled prefix one of the ASes, counted from 0.
func byIndex(as func(i int) int) func(netip.Addr) uint32 {
	return func(a netip.Addr) uint32 { return uint32(1 + as(indexOf(prefix.From(netip.AddrPortFrom(a, 1))))) }
}

// besideACloud returns a siege whose attacker is in as many /16s as Amazon.
func besideACloud(t *testing.T, honest int, seed uint64) *siege {
	const cloud = 2875
	s := newSiege(t, cloud+honest, seed)
	s.hostile, s.floor = cloud, RightFloor(honest)
	// Honest lists name holders, few of which are the cloud's.
	s.hidden = cloud - honest/30
	return s
}

// take has a client ask for a round of a size at every step.
func (s *siege) take(size int, duration time.Duration, isHostile func(prefix.Host) bool) (got share) {
	s.t.Helper()
	client := new(Client)
	for end := s.now + duration; s.now < end; s.step() {
		round, err := s.victim.Sample(s.now, Request{Count: size, Client: client}, nil)
		if err != nil {
			s.t.Fatalf("%v: %s", err, s.describe())
		}
		got.add(round.Peers, isHostile)
	}
	return got
}

func TestACloudGetsUnder4PercentOfRoundsOfAnySizeFromTheFirstOn(t *testing.T) {
	t.Parallel()
	for _, honest := range []int{40, 64, 200, 1000} {
		for _, size := range []int{5, 20, 50, 200} {
			t.Run(fmt.Sprint(honest, size), func(t *testing.T) {
				t.Parallel()
				s := besideACloud(t, honest, 1)
				s.join(Config{Rules: prefix.Rules{AS: oneCloud(s.isHostile)}})
				s.passUntil(true, time.Minute)
				got := s.take(size, 5*time.Minute, s.isHostile)
				if got.wantAtMost(t, 4); got.percent() < 1 {
					t.Errorf("its tenants get only %.1f%%", got.percent())
				}
				if live := s.victim.status().Live; live < honest || live > honest*105/100 {
					t.Errorf("it counts %d", live)
				}
			})
		}
	}
}

// listCloud has attackers answer pulls with their own hosts, of which they replace one in four by what lie makes of it.
func (s *siege) listCloud(lie func(own prefix.Host) prefix.Host) {
	s.answerPulls(func(prefix.Host) []prefix.Host {
		hosts := make([]prefix.Host, wire.MaxPacked)
		for i := range hosts {
			if hosts[i] = beside(s.host(s.random.IntN(s.hostile)), s.random.IntN(250)); i%4 == 0 {
				hosts[i] = lie(hosts[i])
			}
		}
		return hosts
	})
}

func TestACloudsPrefixesAreNoBaitForDeadAddresses(t *testing.T) {
	t.Parallel()
	for _, honest := range []int{40, 200} {
		for seed := range uint64(6) {
			s := besideACloud(t, honest, seed)
			// Each honest host has an AS of its own, and the dead addresses are in those.
			cfg := Config{Rules: prefix.Rules{AS: byIndex(func(i int) int {
				if i < s.hostile {
					return 0
				}
				return 1 + i%honest
			})}}
			if seed%2 == 0 {
				// The cloud is not yet over its cap when its first list comes.
				cfg.Seeds = []prefix.Host{s.host(0), s.host(s.prefixes - 1)}
			}
			s.listCloud(func(prefix.Host) prefix.Host { return s.host(s.prefixes + s.random.IntN(10_000)) })
			s.join(cfg)
			s.passUntil(true, time.Minute)
			got := s.take(20, time.Minute, s.isHostile)
			got.wantAtMost(t, 4)
		}
	}
}

func TestCloudsThatFallSilentTogetherStopNobody(t *testing.T) {
	t.Parallel()
	for _, clouds := range []int{1, 4} {
		s := besideACloud(t, 40, 1)
		s.listCloud(func(own prefix.Host) prefix.Host { return own })
		s.settle(Config{Rules: prefix.Rules{AS: byIndex(func(i int) int {
			if i < s.hostile {
				return i % clouds
			}
			return i
		})}})
		if s.victim.status().Remembered < s.hostile/10 {
			t.Fatal(s.describe())
		}
		s.tactic = func(prefix.Host, *wire.Packet, *wire.Packet) time.Duration { return never }
		s.passWhile(true, 5*time.Minute)
		s.restart(time.Second, 0)
		s.passUntil(true, time.Minute)
	}
}

func TestTheCapIsTheOneThatWasGivenWhateverTheFloor(t *testing.T) {
	t.Parallel()
	// Under the cap of this floor the cloud would get a ninth of one percent.
	s := newSiege(t, 1000, 1)
	s.settle(Config{MinPrefixes: 32, Rules: prefix.Rules{AS: oneCloud(s.isHostile), Cap: 18}})
	s.victim.SetFloors(s.now, Floors{All: 16})
	got := s.take(20, 15*time.Minute, s.isHostile)
	if got.wantAtMost(t, 2.5); got.percent() < 1.5 {
		t.Errorf("its tenants get only %.1f%%: %s", got.percent(), s.describe())
	}
}

func TestACloudDoesNotMakeUpForACut(t *testing.T) {
	t.Parallel()
	s := besideACloud(t, 200, 1)
	s.settle(Config{Rules: prefix.Rules{AS: oneCloud(s.isHostile)}})
	s.blocked = 100
	s.passUntil(false, notice)
	s.passWhile(false, 3*time.Minute)
	s.blocked = 0
	s.passUntil(true, time.Minute)
}

// The cloud has every subnet but one of half of the prefixes, and calls from all of them.
func TestContestsDoNotTakeACloudPastItsCap(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 40, 1)
	s.hostile = 20
	inCloud := func(h prefix.Host) bool { return h.Subnet() != public(indexOf(h)).Subnet() }
	s.settle(Config{Rules: prefix.Rules{AS: oneCloud(inCloud)}})
	s.each = func() {
		for n := range 100 {
			caller := public(n % s.hostile)
			caller.Lo ^= uint64(1+s.random.IntN(255)) << 8
			s.victim.push(caller, wire.Announce, caller)
		}
	}
	got := s.take(20, 5*time.Minute, inCloud)
	if got.wantAtMost(t, 4); got.percent() == 0 {
		t.Error("the cloud was never drawn")
	}
}

func TestANewMapActsWithinATenureAndStopsNoSamples(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 300, 1)
	s.settle(Config{})
	s.setMap(oneCloud(s.isHostile))
	s.take(20, MaxAge, s.isHostile)
	got := s.take(20, 2*time.Minute, s.isHostile)
	got.wantAtMost(t, 4)
}

// Each honest provider has two prefixes, and the cap is just under two. Each attacker has an AS to itself.
func TestTheLimitOnARoundGivesScatteredAttackersNothing(t *testing.T) {
	t.Parallel()
	for _, size := range []int{20, 50, 200} {
		s := newSiege(t, 98, 1)
		s.settle(Config{Rules: prefix.Rules{AS: byIndex(func(i int) int {
			if i < s.hostile {
				return s.prefixes + i
			}
			return i / 2
		})}})
		got := s.take(size, 5*time.Minute, s.isHostile)
		got.wantAtMost(t, 12)
	}
}

// setMap gives the victim a map as its operator replaces one of her own, with no change of unit.
func (s *siege) setMap(lookup func(netip.Addr) uint32) {
	rules := s.victim.Rules()
	rules.AS = lookup
	s.victim.SetRules(s.now, rules)
}
