package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/learn"
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// gossip returns what the victim tells a stranger who pulls with these flags.
func (s *siege) gossip(flags wire.Flags) []prefix.Host {
	return s.victim.pull(public(lastPrefix-1-s.random.IntN(1000)), flags, wire.Slice{}).Tips.AppendHosts(nil)
}

// Releases that send no Long flag can't read a packed list.
func TestOnlyALongPullGetsAPackedList(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1)
	s.settle(Config{})
	for i, flags := range []wire.Flags{0, wire.Long, wire.Crawl, wire.Crawl | wire.Long} {
		for j, slice := range []wire.Slice{{}, {Count: wire.Buckets}} {
			list := s.victim.pull(public(3000+2*i+j), flags, slice).Tips
			if tips := len(list.AppendHosts(nil)); tips < 160 || list.Packed() != (flags&wire.Long != 0) {
				t.Errorf("a pull with flags %#x for %v got %d tips; packed: %v", flags, slice, tips, list.Packed())
			}
		}
	}
}

func TestSlicesTogetherAreTheWholeMemory(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 3000, 1)
	s.ipv6 = func(i int) bool { return i%7 == 0 }
	s.settle(Config{})
	s.pass(3 * time.Minute)
	named := map[prefix.Host]bool{}
	for first := 0; first < wire.Buckets; {
		// A list that ends early is whole up to the last bucket that it names.
		reply := s.victim.pull(public(4000+first), wire.Long|wire.Crawl, wire.Slice{First: uint8(first), Count: uint16(wire.Buckets - first)})
		last := first
		for _, host := range reply.Tips.AppendHosts(nil) {
			bucket := int(learn.Bucket(&prefix.Rules{}, host))
			if named[host], last = true, max(last, bucket); bucket < first || reply.Flags&wire.Sliced == 0 {
				t.Fatalf("a slice from bucket %d, with flags %#x, names bucket %d", first, reply.Flags, bucket)
			}
		}
		if reply.Flags&wire.More == 0 {
			break
		}
		first = max(last, first+1)
	}
	if len(named) < s.prefixes*99/100 {
		t.Errorf("they name %d of %d prefixes", len(named), s.prefixes)
	}
}

// Hosts of one prefix share a quota, and a crowd of them may have just one seed.
func TestCallerOverItsQuotaIsStillToldOfSomePeers(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1)
	s.settle(Config{})
	lists, shortest := 0, wire.MaxPacked
	for i := range 800 {
		if i%40 == 0 {
			s.step()
		}
		if reply := s.victim.pull(public(3000), wire.Crawl|wire.Long, wire.Slice{First: uint8(i), Count: wire.Buckets}); reply != nil {
			lists, shortest = lists+1, min(shortest, len(reply.Tips.AppendHosts(nil)))
		}
	}
	if lists != 800 || shortest < 16 || shortest > 64 {
		t.Errorf("%d of 800 pulls got a list, the shortest of %d tips", lists, shortest)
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
	next := s.prefixes
	s.answerPulls(func(prefix.Host) []prefix.Host {
		next += 2
		hosts := []prefix.Host{public(next), public(next + 1)}
		for i := range s.hostile {
			hosts = append(hosts, beside(public(i), next))
		}
		return hosts
	})
	most := 0
	for i := range 100 {
		s.pass(2 * time.Second)
		most = max(most, s.victim.status().Remembered)
		slice := s.victim.pull(public(5000+i), wire.Long|wire.Crawl, wire.Slice{Count: wire.Buckets})
		for _, host := range append(slice.Tips.AppendHosts(nil), s.gossip(0)...) {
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
		for _, flags := range []wire.Flags{wire.Sliced, 0} {
			s := newSiege(t, 5000, 1)
			s.tell(l)
			answer := s.tactic
			s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
				answer(fake, request, reply)
				reply.Flags &^= wire.Sliced ^ flags
				return 0
			}
			s.settle(Config{})
			s.pass(3 * time.Minute)
			dead := slices.DeleteFunc(s.victim.Snapshot().Hosts, s.answers)
			if len(dead) > s.prefixes/5 || s.victim.status().Counters.RejectedReplies == 0 {
				t.Errorf("%s, with flags %#x: it holds %d dead hosts", l.name, flags, len(dead))
			}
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

func (o *observer) Drawn(_ Instant, h prefix.Host)    { o.drawn = append(o.drawn, h) }
func (o *observer) Appeared(_ Instant, h prefix.Host) { o.appeared = append(o.appeared, h) }

func TestObserverHearsOfFairDrawsAndOfPrefixesThatAreReallyNew(t *testing.T) {
	t.Parallel()
	s, o := newSiege(t, 200, 1), new(observer)
	s.tell(lies[0])
	s.thaw = s.now + time.Minute
	s.join(Config{Observer: o})
	if s.pass(time.Minute); len(o.drawn) > 0 {
		t.Errorf("it heard of %d draws while the node refused", len(o.drawn))
	}
	s.pass(2 * time.Minute)
	s.prefixes++
	if s.pass(time.Minute); len(o.drawn) < 150*DefaultDraws || !slices.Equal(o.appeared, []prefix.Host{public(200)}) {
		t.Errorf("it heard of %d draws, and that %v appeared", len(o.drawn), o.appeared)
	}
}

// Attackers have few live prefixes in any one slice, but could bring baits from the others.
func TestTipsOutsideTheSliceAreDropped(t *testing.T) {
	t.Parallel()
	s, stray, told := newSiege(t, 5000, 1), public(6000), 0
	s.honest = func(_ int, request, reply *wire.Packet) time.Duration {
		if reply.Flags&wire.Sliced != 0 && int(learn.Bucket(&prefix.Rules{}, stray)-request.Slice.First) >= request.Slice.Width() {
			reply.Tips, _ = wire.AppendList(nil, append([]prefix.Host{stray}, reply.Tips.AppendHosts(nil)...), wire.TipRoom, true)
			told++
		}
		return 0
	}
	s.join(Config{})
	if s.passUntil(true, time.Minute); told == 0 || s.novelty(stray) == pool.Known {
		t.Errorf("told of it %d times, its novelty is %d", told, s.novelty(stray))
	}
}

func TestLiveHostGetsIntoAPrefixThatIsFullOfDeadOnes(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 5000, 1)
	s.hostile, s.hidden = 0, 1
	s.settle(Config{})
	tips := append(inPrefix(0, 1+pool.Places)[1:], public(0))
	s.honest = func(_ int, request, reply *wire.Packet) time.Duration {
		if request.Kind == wire.Pull && len(tips) > 0 {
			reply.Tips, tips = wire.AppendTips(nil, tips[:1]), tips[1:]
		}
		return 0
	}
	if s.pass(10 * time.Second); s.novelty(public(0)) != pool.Known {
		t.Errorf("its novelty is %d", s.novelty(public(0)))
	}
}

// A rare prefix spreads through lists of the latest finds, and a slice would seldom name it.
func TestOnlyACallerThatIsFarBehindGetsASlice(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 5000, 1)
	s.hostile, s.hidden, s.slicers = 0, 1, 0
	s.join(Config{})
	s.passUntil(true, time.Minute)
	s.victim.SetSeeds(s.now, []prefix.Host{public(0)})
	s.pass(2 * time.Second)
	reply := s.victim.pull(public(6000), wire.Long|wire.Crawl, wire.Slice{Count: wire.Buckets, Known: 4000})
	if found := slices.Contains(reply.Tips.AppendHosts(nil), public(0)); !found || reply.Flags&wire.Sliced != 0 {
		t.Errorf("its list has flags %#x; it names the latest find: %v", reply.Flags, found)
	}
	if reply = s.victim.pull(public(6001), wire.Long|wire.Crawl, wire.Slice{Count: wire.Buckets, Known: 3000}); reply.Flags&wire.Sliced == 0 {
		t.Error("a caller that is far behind gets no slice")
	}
}

// Dead hosts must not count, or a node whose peers have moved would get no slices.
func TestPullSaysHowManyLivePrefixesItsSenderKnows(t *testing.T) {
	t.Parallel()
	for _, liveOneIn := range []int{1, 3} {
		s, seed := newSiege(t, 3000, 1), public(2999)
		s.hostile, s.hidden = 0, s.prefixes-1
		s.join(Config{Saved: s.decayedDisk(liveOneIn), Seeds: []prefix.Host{}})
		s.pass(8 * time.Second)
		known := -1
		s.sent = func(d datagram) {
			if p := d.parse(); d.to == seed && p.Kind == wire.Pull && p.Slice.Width() == wire.Buckets {
				known = int(p.Slice.Known)
			}
		}
		s.victim.SetSeeds(s.now, []prefix.Host{seed})
		if s.pass(2 * time.Second); known < s.known()*3/4 || known > s.known()*5/4 {
			t.Errorf("it knows a live host in %d prefixes, and says %d", s.known(), known)
		}
	}
}

// A young node so has slices to give, while a slice's lies go no further.
func TestAuditedListIsPassedOnOnlyIfItIsFirstHand(t *testing.T) {
	t.Parallel()
	for flags, passedOn := range map[wire.Flags]bool{0: true, wire.Sliced: false} {
		s, seed, told := newSiege(t, 2000, 1), public(1999), false
		s.hostile = 0
		s.honest = func(_ int, request, reply *wire.Packet) time.Duration {
			if request.Kind == wire.Pull {
				if reply.Flags, reply.Tips = flags, wire.AppendTips(nil, nil); !told {
					told, reply.Tips = true, wire.AppendTips(nil, s.decayedDisk(1).Hosts[:150])
				}
			}
			return 0
		}
		s.join(Config{Seeds: []prefix.Host{seed}})
		s.pass(3 * time.Second)
		reply := s.victim.pull(public(5000), wire.Long|wire.Crawl, wire.Slice{Count: wire.Buckets})
		if named := len(reply.Tips.AppendHosts(nil)); s.known() <= 150 || named > 75 != passedOn {
			t.Errorf("of a list with flags %#x it knows %d hosts, and names %d", flags, s.known(), named)
		}
	}
}

func TestCrawlsOfACrowdLeaveItsNewcomerASlice(t *testing.T) {
	t.Parallel()
	s, crowd := newSiege(t, 2000, 1), inPrefix(3000, 200)
	s.settle(Config{})
	for _, host := range crowd[1:] {
		s.victim.pull(host, wire.Long|wire.Crawl, wire.Slice{})
	}
	if reply := s.victim.pull(crowd[0], wire.Long|wire.Crawl, wire.Slice{Count: 16}); reply.Flags&wire.Sliced == 0 {
		t.Error("it gets none")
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
		if tips := len(s.victim.pull(host, wire.Long|wire.Crawl, wire.Slice{}).Tips.AppendHosts(nil)); tips < 130 {
			t.Fatalf("%v is told of %d", host, tips)
		}
	}
}

// Its first lists are too brief to be news, and only a slice can bring it far.
func TestNodeThatHearsNoNewsStillAsksForSlices(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 5000, 1)
	s.honest = func(_ int, request, reply *wire.Packet) time.Duration {
		if request.Kind == wire.Pull {
			reply.Tips, reply.Flags = wire.AppendTips(nil, nil), 0
		}
		return 0
	}
	s.join(Config{Saved: Snapshot{Hosts: s.decayedDisk(1).Hosts[s.hostile:2000]}, Seeds: []prefix.Host{}})
	s.pass(10 * time.Second)
	asked := 0
	s.sent = func(d datagram) {
		if p := d.parse(); p.Kind == wire.Pull && p.Slice.Count > 0 {
			asked++
		}
	}
	if s.pass(5 * time.Second); asked == 0 {
		t.Error("it asks for none")
	}
}

func TestPullThatDoesNotSayWhatItKnowsGetsEvenATinySlice(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 12, 1)
	s.settle(Config{})
	for known, sliced := range []bool{true, false} {
		reply := s.victim.pull(public(3000+known), wire.Long|wire.Crawl, wire.Slice{Count: wire.Buckets, Known: uint16(known)})
		if (reply.Flags&wire.Sliced != 0) != sliced {
			t.Errorf("knowing %d, it gets flags %#x", known, reply.Flags)
		}
	}
}

func TestPollIsSentAsOftenAsADraw(t *testing.T) {
	t.Parallel()
	s, pings := newSiege(t, 2000, 1), map[wire.Nonce]int{}
	s.hostile, s.blocked = 0, s.prefixes
	s.sent = func(d datagram) {
		if p := d.parse(); p.Kind == wire.Ping {
			pings[p.Nonce]++
		}
	}
	s.join(Config{Saved: s.decayedDisk(1), Seeds: []prefix.Host{}})
	s.pass(4 * time.Second)
	thorough := 0
	for _, tries := range pings {
		thorough += tries / 4
	}
	if thorough < 90 {
		t.Errorf("%d of %d pings had four tries", thorough, len(pings))
	}
}
