package core

import (
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestChallengeFloodLeavesANodeSampled(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(30)
	victim, counts := nodes[9], map[prefix.Host]int{}
	w.run(time.Minute, func() {
		cookies := []uint64{victim.cookie(public(1000)), victim.cookie(public(1001)), victim.cookie(public(1002))}
		// The flood comes first at every step.
		honest := w.flying
		w.flying = nil
		for i := range 1500 {
			forged, proven := nodes[i%len(nodes)].host, public(1000+i%3)
			w.inject(forged, victim.host, &wire.Packet{Kind: wire.Challenge, Host: victim.host})
			w.inject(proven, victim.host, &wire.Packet{Kind: wire.Challenge, Host: victim.host, Cookie: cookies[i%3]})
		}
		w.flying = append(w.flying, honest...)
		for _, n := range nodes {
			for _, p := range n.sample() {
				counts[p.Host]++
			}
		}
	})
	if ratio := float64(counts[victim.host]) / float64(counts[nodes[10].host]); ratio < 0.9 || victim.x.Counters.Shed == 0 {
		t.Errorf("the victim shed %d requests, and was sampled %.2f times as often as another", victim.x.Counters.Shed, ratio)
	}
}

func TestFloodAllocatesNothing(t *testing.T) {
	w := newWorld(t)
	n, fake := w.found(12)[0], public(100)
	n.x.Counters.Malformed, n.x.Counters.Received = math.MaxUint64-5, math.MaxUint64-5
	packets := [][]byte{{}, {wire.Version}, make([]byte, 2000), wire.NewNetwork("other").AppendMarshal(nil, &wire.Packet{Kind: wire.Ping})}
	for _, kind := range []wire.Kind{wire.Ping, wire.Cookie, wire.Answer, wire.Pull, wire.Peers, wire.Push} {
		p := testWire.AppendMarshal(nil, &wire.Packet{Kind: kind, Flags: wire.Announce, Cookie: n.cookie(fake), Tips: wire.AppendTips(nil, nil)})
		packets = append(packets, p, p[:len(p)-1])
	}
	w.puppet(fake, nil, nil)
	allocations := testing.AllocsPerRun(10_000, func() {
		for _, p := range packets {
			n.Receive(w.now, fake, n.host, p, discard{})
		}
	})
	if allocations != 0 || n.x.Counters.Malformed != 9*10_001-6 || n.x.Counters.OtherNetwork != 10_001 {
		t.Errorf("%v allocations for each round of packets; counters %+v", allocations, n.x.Counters)
	}
	if w.run(10*time.Second, nil); !n.Serving(w.now) {
		t.Error("it has stopped serving")
	}
}

func TestFairnessSurvivesWrappingCounters(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(36)
	for _, n := range nodes {
		n.x.Counters.Received, n.x.Counters.Seatings, n.x.Counters.Samples = math.MaxUint64-5, math.MaxUint64-5, math.MaxUint64-5
	}
	var fakes []prefix.Host
	for i := range 400 {
		fake := public(100 + i%4)
		fake.Lo += uint64(i / 4 << 8)
		fakes = append(fakes, fake)
	}
	for i, fake := range fakes {
		w.puppet(fake, fakes[i/100*100:][:100], nil)
	}
	hostile, all := 0, 0
	w.run(time.Minute, func() {
		for range 25 {
			w.announce(fakes[w.random.IntN(len(fakes))], wire.Announce)
		}
		for _, n := range nodes {
			peers := n.sample()
			if peers == nil {
				t.Fatalf("%v refuses: %+v", n.host, n.status())
			}
			for _, p := range peers {
				if all++; p.Host.Lo >= public(100).Lo {
					hostile++
				}
			}
		}
	})
	if share := float64(hostile) / float64(all); share < 0.07 || share > 0.11 {
		t.Errorf("4 prefixes of 40 got %.1f%%", 100*share)
	}
}

func TestMemoryStaysFlatThroughAnHourOfIPv6Ghosts(t *testing.T) {
	w := newWorld(t)
	nodes := w.found(18)
	// So few are taken without an audit.
	ghosts := make([]prefix.Host, 8)
	for i := range 2 {
		w.puppet(public(100+i), ghosts, nil)
		w.announce(public(100+i), wire.Announce)
	}
	var (
		early runtime.MemStats
		asked int
	)
	w.filter = func(d *datagram) bool {
		if !d.to.Is4() {
			asked++
		}
		return true
	}
	for minute := range 60 {
		w.run(time.Minute, func() {
			for i := range ghosts {
				ghosts[i] = prefix.Host{Hi: 0x2800<<48 | w.random.Uint64()>>5, Lo: 1, Port: 1}
			}
			// Rounds are most of the cost, so the nodes take turns.
			for i, n := range nodes {
				if !n.Serving(w.now) || i == minute%len(nodes) && n.sample() == nil || n.memory.Len() > 100 {
					t.Fatalf("minute %d: %+v", minute, n.status())
				}
			}
		})
		if minute == 5 {
			runtime.GC()
			runtime.ReadMemStats(&early)
		}
	}
	var late runtime.MemStats
	defer runtime.KeepAlive(nodes)
	runtime.GC()
	runtime.ReadMemStats(&late)
	if grown := int64(late.HeapAlloc-early.HeapAlloc) / int64(len(nodes)); grown > 32<<10 || asked < 500*len(nodes) {
		t.Errorf("each node grew by %d bytes; ghosts were sent %d packets", grown, asked)
	}
}

// Attackers would like to aim a node's pings at a third party.
func TestIntroductionsSendAThirdPartyAlmostNothing(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1)
	s.settle(Config{})
	bystander, pings, introductions := public(5000), 0, 0
	s.sent = func(d datagram) {
		if d.to == bystander {
			pings++
		} else if p := d.parse(); p.Kind == wire.Push && p.Flags&wire.Introduce != 0 {
			introductions++
		}
	}
	s.each = func() { s.victim.push(public(s.random.IntN(s.hostile)), wire.Introduce|wire.Check, bystander) }
	if s.pass(5 * time.Minute); pings == 0 || pings > 100 || introductions == 0 || introductions > 100 {
		t.Errorf("in five minutes it sent %d pings and %d introductions", pings, introductions)
	}
}

func TestSilenceDoesNotMakeANodeWorkHarder(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 5000, 1)
	s.settle(Config{})
	s.blocked = s.prefixes
	s.pass(30 * time.Second)
	before := s.victim.status().Counters.Sent
	s.pass(time.Minute)
	// Each of its usual draws is tried four times.
	if each := (s.victim.status().Counters.Sent - before) / 60; each > 5*DefaultDraws {
		t.Errorf("it sends %d packets a second", each)
	}
}

func TestAwaitedPeersAreNamedOnlyWhileTheSocketOverflows(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1)
	s.settle(Config{})
	if awaited := s.victim.Awaited(nil); len(awaited) > 0 || s.victim.Strained() {
		t.Errorf("it awaits %v", awaited)
	}
	s.victim.Overflowed(s.now)
	s.step()
	awaited := s.victim.Awaited(nil)
	for _, d := range s.flying {
		if wire.KindOf(d.data) != wire.Push && !slices.Contains(awaited, d.to) {
			t.Errorf("it does not await %v", d.to)
		}
	}
	if s.pass(time.Minute); len(awaited) == 0 || len(s.victim.Awaited(nil)) > 0 || s.victim.Strained() {
		t.Errorf("it awaited %d peers, and a minute later %d", len(awaited), len(s.victim.Awaited(nil)))
	}
}

func BenchmarkPushFlood(b *testing.B) {
	for name, floor := range map[string]int{"serving": 0, "starting": 15_000} {
		s := newSiege(b, 12_000, 1)
		s.join(Config{MinPrefixes: floor})
		s.pass(2 * time.Minute)
		b.Run(name, s.benchmarkPushes)
	}
}

func (s *siege) benchmarkPushes(b *testing.B) {
	flood := make([]datagram, 1<<16)
	for i := range flood {
		from := inPrefix(i%s.hostile, 16)[i/s.hostile%16]
		push := wire.Packet{Kind: wire.Push, Flags: pick(s, wire.Announce, wire.Announce, wire.Check, wire.Introduce), Cookie: s.victim.cookie(from), Host: from}
		flood[i] = datagram{from, s.victim.host, testWire.AppendMarshal(nil, &push)}
	}
	for i := 0; b.Loop(); i++ {
		d := &flood[i%len(flood)]
		s.victim.Receive(s.now, d.from, d.to, d.data, discard{})
	}
}

// About one newcomer in 25 is taken for a prefix that has had its list, so a few dozen would be too few to judge.
func TestNewcomersGetWholeListsUnderAFloodOfPulls(t *testing.T) {
	t.Parallel()
	const newcomers = 500
	s := newSiege(t, 12_000, 1)
	s.settle(Config{})
	s.floodWithPulls(200)
	s.pass(2 * time.Minute)
	whole := 0
	for i := range newcomers {
		if i%50 == 49 {
			s.pass(time.Second)
		}
		reply := s.victim.pull(public(s.prefixes+i), wire.Long|wire.Crawl)
		if reply != nil && len(reply.Tips.AppendHosts(nil)) >= 300 {
			whole++
		}
	}
	if whole < newcomers*9/10 {
		t.Errorf("%d of %d newcomers get a whole list", whole, newcomers)
	}
}

// floodWithPulls has the hostile prefixes pull with their cookies.
func (s *siege) floodWithPulls(perSecond int) {
	s.each = func() {
		for range perSecond / int(time.Second/Step) {
			fake := beside(public(s.random.IntN(s.hostile)), s.random.IntN(250))
			s.victim.pull(fake, wire.Long|pick(s, 0, wire.Crawl))
		}
	}
}

// The lab's hundredfold flood holds under 20 such pulls a second. The limit is 400 bytes a sample.
func TestFloodOfPullsBuysFewBytes(t *testing.T) {
	t.Parallel()
	const limit = 400 * 80
	for _, perSecond := range []int{20, 200} {
		s := newSiege(t, 12_000, 1)
		s.settle(Config{})
		s.floodWithPulls(perSecond)
		s.pass(5 * time.Minute)
		before := s.victim.status().Counters
		s.pass(5 * time.Minute)
		after := s.victim.status().Counters
		// Each pull fetched its cookie with a ping, which a flood would not.
		sent := (after.SentBytes - before.SentBytes - (after.Pulls-before.Pulls)*wire.PingSize) / 300
		if sent > limit {
			t.Errorf("under %d pulls a second it sends %d bytes a second, want at most %d", perSecond, sent, limit)
		}
	}
}
