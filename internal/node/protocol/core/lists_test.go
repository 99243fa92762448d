package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// gossip returns what the victim tells a stranger who pulls with these flags.
func (s *siege) gossip(flags wire.Flags) []prefix.Host {
	return s.victim.pull(public(lastPrefix-1-s.random.IntN(1000)), flags).Tips.AppendHosts(nil)
}

// Releases that send no Long flag can't read a packed list.
func TestOnlyALongPullGetsAPackedList(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1)
	s.settle(Config{})
	for i, flags := range []wire.Flags{0, wire.Long, wire.Crawl, wire.Crawl | wire.Long} {
		list := s.victim.pull(public(3000+i), flags).Tips
		// A plain list of gossip has half a packet.
		if tips := len(list.AppendHosts(nil)); tips < 90 || flags != 0 && tips < 160 || list.Packed() != (flags&wire.Long != 0) {
			t.Errorf("a pull with flags %#x got %d tips; packed: %v", flags, tips, list.Packed())
		}
	}
}

// Hosts of one prefix share a quota, and a crowd of them may have just one seed.
func TestCallerOverItsQuotaIsStillToldOfSomePeers(t *testing.T) {
	t.Parallel()
	// A list is cut by its bytes. Those hold 16 tips, and a host at another port takes the place of two.
	// If such a host comes after 15 others, the list ends there.
	var least []int
	for seed := range uint64(21) {
		s := newSiege(t, 2000, seed)
		s.settle(Config{})
		lists, shortest := 0, wire.MaxPacked
		for i := range 800 {
			if i%40 == 0 {
				s.step()
			}
			if reply := s.victim.pull(public(3000), wire.Crawl|wire.Long); reply != nil {
				lists, shortest = lists+1, min(shortest, len(reply.Tips.AppendHosts(nil)))
			}
		}
		if lists != 800 || shortest < 15 || shortest > 64 {
			t.Errorf("siege %d: %d of 800 pulls got a list, the shortest of %d tips", seed, lists, shortest)
		}
		least = append(least, shortest)
	}
	if slices.Sort(least); least[len(least)/2] < 16 {
		t.Errorf("the shortest lists have %v tips", least)
	}
}

// Fakes can call an honest node and then ignore a newcomer's pings. If it named
// them to the newcomer's crawl, its lists would fail their audits.
func TestCallersAreRelayedInGossipButNotToACrawl(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 500, 1)
	s.settle(Config{})
	for _, fake := range strangers(30) {
		s.victim.push(fake, wire.Announce, fake)
	}
	named := func(flags wire.Flags) bool {
		return slices.ContainsFunc(s.gossip(flags), func(h prefix.Host) bool { return indexOf(h) >= s.prefixes })
	}
	if s.pass(time.Second); named(wire.Crawl) || !named(0) {
		t.Errorf("a crawl is told of callers: %v; gossip is: %v", named(wire.Crawl), named(0))
	}
	if s.pass(2 * time.Minute); named(0) {
		t.Error("they are still relayed after two minutes")
	}
}

func TestSubnetIsRelayedAFewTimesHoweverManyOfItsHostsCall(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 500, 1)
	s.settle(Config{})
	subnets := inPrefix(900, 6)
	for _, host := range subnets {
		s.victim.push(host, wire.Announce, host)
	}
	for i := range 1000 {
		fake := beside(subnets[5], i)
		fake.Port += uint16(i)
		s.victim.push(fake, wire.Announce, fake)
	}
	s.pass(time.Second)
	relayed := slices.DeleteFunc(s.gossip(0), func(h prefix.Host) bool { return indexOf(h) != 900 })
	for _, host := range subnets {
		if !slices.Contains(relayed, host) || len(relayed) > len(subnets)+8 {
			t.Fatalf("it relays %v", relayed)
		}
	}
}

// Otherwise every ghost that got past one node would reach all.
func TestHearsayIsNotPassedOn(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 200, 1)
	s.settle(Config{})
	// Each hostile list has a ghost behind a bait, which lives in a hostile prefix that the victim has yet to see.
	next := s.prefixes
	s.answerPulls(func(prefix.Host) []prefix.Host {
		next++
		bait := public(s.random.IntN(s.hostile))
		for _, host := range s.victim.memory.AppendHosts(nil, s.victim.x.Rules.Of(bait)) {
			s.victim.memory.Forget(s.victim.x.Rules.Of(bait), host, false)
		}
		return []prefix.Host{bait, public(next)}
	})
	most := 0
	for i := range 100 {
		s.pass(2 * time.Second)
		most = max(most, s.victim.status().Remembered)
		crawl := s.victim.pull(public(5000+i), wire.Long|wire.Crawl)
		for _, host := range append(crawl.Tips.AppendHosts(nil), s.gossip(0)...) {
			if indexOf(host) >= s.prefixes {
				t.Fatalf("it passes on the ghost %v", host)
			}
		}
	}
	if most <= s.prefixes {
		t.Error("it took no ghost")
	}
}

func TestAuditsKeepGhostsAndPoisonOutOfTheMemory(t *testing.T) {
	t.Parallel()
	for _, l := range []lie{lies[1], lies[3]} {
		s := newSiege(t, 5000, 1)
		s.tell(l)
		s.settle(Config{})
		s.pass(3 * time.Minute)
		dead := slices.DeleteFunc(s.victim.Snapshot().Hosts, s.answers)
		if len(dead) > s.prefixes/5 || s.victim.status().Counters.RejectedReplies == 0 {
			t.Errorf("%s: it holds %d dead hosts", l.name, len(dead))
		}
	}
}

// A dead host may outrank the live ones of a crowded prefix, and costs four challenges each time.
func TestListWithLittleNewsIsNotTakenUnchecked(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 1000, 1)
	s.settle(Config{})
	s.answerPulls(func(prefix.Host) []prefix.Host {
		hosts := []prefix.Host{public(s.prefixes + s.random.IntN(1000))}
		for i := range 20 {
			hosts = append(hosts, beside(public(s.hostile+i), s.random.IntN(250)))
		}
		return hosts
	})
	s.pass(3 * time.Minute)
	if dead := slices.DeleteFunc(s.victim.Snapshot().Hosts, s.answers); len(dead) > 0 {
		t.Errorf("it holds %d dead hosts", len(dead))
	}
}

func TestLostHostIsSentOnlyPings(t *testing.T) {
	t.Parallel()
	s, bystander := newSiege(t, 20, 1), public(2000)
	s.join(Config{Saved: Snapshot{Hosts: []prefix.Host{bystander}}})
	s.pass(time.Minute)
	got := map[wire.Kind]int{}
	s.sent = func(d datagram) {
		if d.to == bystander {
			got[wire.KindOf(d.data)]++
		}
	}
	if s.pass(3 * time.Minute); got[wire.Ping] == 0 || len(got) > 1 {
		t.Errorf("by kind, it was sent %v", got)
	}
}

type observer struct{ drawn, appeared []prefix.Host }

func (o *observer) Drawn(_ Instant, h prefix.Host, _ float64, _ bool) { o.drawn = append(o.drawn, h) }
func (o *observer) Missed(Instant, prefix.Host)                       {}
func (o *observer) Appeared(_ Instant, h prefix.Host)                 { o.appeared = append(o.appeared, h) }

func TestObserverHearsOfFairDrawsAndOfPrefixesThatAreReallyNew(t *testing.T) {
	t.Parallel()
	s, o := newSiege(t, 200, 1), new(observer)
	s.tell(lies[0])
	s.thaw = s.now + time.Minute
	s.join(Config{Observer: o})
	if s.pass(time.Minute); len(o.drawn) == 0 {
		t.Error("it heard of no draws while the node refused")
	}
	o.drawn = nil
	s.pass(2 * time.Minute)
	s.prefixes++
	if s.pass(time.Minute); len(o.drawn) < 150*DefaultDraws || !slices.Equal(o.appeared, []prefix.Host{public(200)}) {
		t.Errorf("it heard of %d draws, and that %v appeared", len(o.drawn), o.appeared)
	}
}

func TestLiveHostGetsIntoAPrefixThatIsFullOfDeadOnes(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 5000, 1)
	s.hostile, s.hidden = 0, 1
	s.settle(Config{})
	tips := append(inPrefix(0, 1+memory.Places)[1:], public(0))
	s.honest = func(_ int, request, reply *wire.Packet) time.Duration {
		if request.Kind == wire.Pull && len(tips) > 0 {
			reply.Tips, tips = wire.AppendTips(nil, tips[:1]), tips[1:]
		}
		return 0
	}
	if s.pass(10 * time.Second); s.novelty(public(0)) != memory.Known {
		t.Errorf("its novelty is %d", s.novelty(public(0)))
	}
}

// With brief lists alone, some of a crowd of 2,500 need over a minute to learn a network that is starting.
func TestYoungNodeTellsACrowdEnoughUnderAFloodOfPulls(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 5000, 1)
	s.join(Config{})
	s.passUntil(true, time.Minute)
	s.floodWithPulls(200)
	s.pass(20 * time.Second)
	for _, host := range inPrefix(6000, 20) {
		if tips := len(s.victim.pull(host, wire.Long|wire.Crawl).Tips.AppendHosts(nil)); tips < 130 {
			t.Fatalf("%v is told of %d", host, tips)
		}
	}
}

// Each list names, in each crowded prefix, one host of a first subnet and then many of a second.
func TestListEntersOneHostOfACrowdedPrefixInItsContest(t *testing.T) {
	t.Parallel()
	const crowds = 10
	s := newSiege(t, 200, 1)
	s.settle(Config{})
	s.honest = func(_ int, request, reply *wire.Packet) time.Duration {
		if request.Kind != wire.Pull {
			return 0
		}
		var hosts []prefix.Host
		for i := range crowds {
			subnets := inPrefix(i, 2)
			hosts = append(hosts, beside(subnets[0], s.random.IntN(250)))
			for range 15 {
				hosts = append(hosts, beside(subnets[1], s.random.IntN(250)))
			}
		}
		reply.Tips = wire.AppendTips(nil, hosts)
		return 0
	}
	s.pass(5 * time.Minute)
	sampled := map[prefix.Host]bool{}
	for range 10 * time.Minute / Step {
		s.step()
		for _, p := range s.victim.sample() {
			sampled[p.Host] = true
		}
	}
	var bySubnet [2]int
	for host := range sampled {
		if indexOf(host) < crowds {
			bySubnet[host.Subnet()&1]++
		}
	}
	if bySubnet[0] < 2*crowds*memory.Places || bySubnet[1] > bySubnet[0]/2 {
		t.Errorf("it samples %d hosts of the first subnets, and %d of the second", bySubnet[0], bySubnet[1])
	}
}
