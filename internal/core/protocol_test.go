package core

import (
	"encoding/binary"
	"maps"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// puppet is a peer played by the test. It answers like a node, names the given
// tips, and lets tamper change each Answer or where it comes from.
func (w *world) puppet(host prefix.Host, tips []prefix.Host, tamper func(from *prefix.Host, p *wire.Packet)) {
	signer := hashSigner(w.secret())
	w.at[host] = func(d datagram) {
		request, from := d.parse(), host
		reply := wire.Packet{Nonce: request.Nonce, Host: d.from, Cookie: 1}
		switch request.Kind {
		case wire.Ping:
			reply.Kind = wire.Cookie
		case wire.Pull:
			reply.Kind, reply.Tips = wire.Peers, wire.AppendTips(nil, tips)
		case wire.Challenge:
			reply.Kind, reply.Key = wire.Answer, signer.Key()
			reply.Signature = signer.Sign(testWire.AppendTranscript(nil, &reply, host))
			if tamper != nil {
				tamper(&from, &reply)
			}
		default:
			return
		}
		w.inject(from, d.from, &reply)
	}
}

// cookieOf fetches the cookie that a node gives an address.
func (w *world) cookieOf(n *node, caller prefix.Host) uint64 {
	return n.cookieFor(caller)
}

// announce has a puppet tell every node of itself.
func (w *world) announce(host prefix.Host, flags wire.Flags) {
	for _, n := range w.nodes {
		w.inject(host, n.host, &wire.Packet{Kind: wire.Push, Flags: flags, Cookie: w.cookieOf(n, host)})
	}
}

func TestFieldCase01SpecialAddressesAreNeitherContactedNorPassedOn(t *testing.T) {
	t.Parallel()
	var special []prefix.Host
	for _, text := range []string{
		"10.0.0.1:1", "100.64.0.1:1", "198.18.0.1:1", "240.0.0.1:1", "169.254.0.1:1", "127.0.0.1:1", "224.0.0.1:1",
		"[fc00::1]:1", "[fe80::1]:1", "[ff02::1]:1", "8.8.8.8:0",
	} {
		special = append(special, mustParse(text))
	}
	w, liar := newWorld(t), public(100)
	nodes := w.found(12)
	w.puppet(liar, special, nil)
	w.filter = func(d *datagram) bool {
		if p := d.parse(); d.to.Scope() != prefix.Public {
			t.Fatalf("%v contacted %v", d.from, d.to)
		} else if p.Kind == wire.Peers && d.from != liar {
			for _, tip := range p.Tips.AppendHosts(nil) {
				if tip.Scope() != prefix.Public {
					t.Fatalf("%v passed on %v", d.from, tip)
				}
			}
		}
		return true
	}
	w.announce(liar, wire.Announce)
	for _, host := range special {
		w.announce(host, wire.Announce|wire.Beg|wire.Check)
		w.inject(liar, nodes[0].host, &wire.Packet{Kind: wire.Push, Flags: wire.Introduce, Cookie: w.cookieOf(nodes[0], liar), Host: host})
	}
	w.run(time.Minute, nil)
	if heard := nodes[0].counters.PrivateAddresses; heard <= uint64(len(special)) {
		t.Errorf("only %d private addresses were counted, so the lists went unread", heard)
	}
}

func TestFieldCase11TwinsShareAKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	original := w.found(30)[7]
	twin := w.start(public(30), Config{Signer: original.cfg.Signer, Saved: original.Snapshot()})
	w.run(20*time.Second, nil)
	rounds, alike := 0, 0
	w.run(30*time.Second, func() {
		for _, n := range w.nodes {
			peers, keys := n.sample(), map[[32]byte]bool{n.cfg.Signer.Key(): true}
			for _, p := range peers {
				keys[p.Key] = true
			}
			if len(keys) != 21 {
				t.Fatalf("%v dealt %d peers with %d keys besides its own", n.host, len(peers), len(keys)-1)
			}
		}
		if rounds++; original.sample()[0].Host == twin.sample()[0].Host {
			alike++
		}
	})
	if alike > rounds/5 {
		t.Errorf("copies of one disk began %d of %d rounds alike", alike, rounds)
	}
	if original.counters.DuplicateKey == 0 || twin.counters.DuplicateKey == 0 || w.nodes[0].counters.DuplicateKey != 0 {
		t.Error("exactly the twins should report a duplicate key")
	}
}

func TestFieldCase12OnlyTheRightAnswerVerifies(t *testing.T) {
	t.Parallel()
	var first *wire.Packet
	w := newWorld(t)
	nodes := w.found(12)
	cheats := map[string]func(*prefix.Host, *wire.Packet){
		"wrong signature":     func(_ *prefix.Host, p *wire.Packet) { p.Signature[0] ^= 1 },
		"wrong nonce":         func(_ *prefix.Host, p *wire.Packet) { p.Nonce[0] ^= 1 },
		"other port":          func(from *prefix.Host, _ *wire.Packet) { from.Port++ },
		"changed service":     func(_ *prefix.Host, p *wire.Packet) { p.ServicePort++ },
		"changed service key": func(_ *prefix.Host, p *wire.Packet) { p.ServiceKey = []byte{1} },
		"replayed": func(_ *prefix.Host, p *wire.Packet) {
			if first == nil {
				first = &wire.Packet{Nonce: p.Nonce, Signature: p.Signature}
			}
			// For the request that it was made for, the signature is no replay.
			if p.Signature = first.Signature; p.Nonce == first.Nonce {
				p.Nonce[0] ^= 1
			}
		},
	}
	hosts := map[prefix.Host]string{}
	for _, name := range slices.Sorted(maps.Keys(cheats)) {
		host := public(100 + len(hosts))
		hosts[host] = name
		w.puppet(host, nil, cheats[name])
	}
	// The relay passes challenges to an honest node as its own, and the answers back.
	relay, honest, callers := public(200), public(201), map[wire.Nonce]prefix.Host{}
	hosts[relay] = "relayed"
	w.at[relay] = func(d datagram) {
		switch p := d.parse(); p.Kind {
		case wire.Challenge:
			callers[p.Nonce] = d.from
			w.inject(relay, nodes[0].host, p)
			p.Host = nodes[0].host
			w.inject(relay, nodes[0].host, p)
		case wire.Answer:
			w.inject(relay, callers[p.Nonce], p)
		default:
		}
	}
	w.puppet(honest, nil, nil)
	counts := map[prefix.Host]int{}
	for range 10 {
		for _, host := range append(slices.SortedFunc(maps.Keys(hosts), byAddress), honest) {
			w.announce(host, wire.Announce|wire.Beg)
		}
		maps.Copy(counts, w.tally(3*time.Second, nodes))
	}
	for host, name := range hosts {
		if counts[host] > 0 {
			t.Errorf("a peer was returned for an answer that was: %s", name)
		}
	}
	if counts[honest] == 0 || len(callers) == 0 {
		t.Error("the peers that were announced were never drawn")
	}
}

func byAddress(a, b prefix.Host) int { return a.AddrPort().Compare(b.AddrPort()) }

func TestFieldCase12UnprovenSourceGetsNoMoreThanItSent(t *testing.T) {
	t.Parallel()
	w, victim := newWorld(t), public(500)
	w.found(200)
	n := w.start(public(200), Config{Seeds: []prefix.Host{public(0)}, ServiceKey: make([]byte, wire.MaxServiceKey)})
	w.run(15*time.Second, nil)
	for kind := wire.Ping; kind <= wire.Push; kind++ {
		request := &wire.Packet{Kind: kind, Flags: 0xff, Cookie: 7, Host: n.host, Tips: wire.AppendTips(nil, []prefix.Host{victim})}
		got := 0
		w.at[victim] = func(d datagram) { got += len(d.data) }
		w.inject(victim, n.host, request)
		w.run(20*time.Second, nil)
		if sent := len(testWire.AppendMarshal(nil, request)); got > sent {
			t.Errorf("kind %d: %d bytes drew %d", kind, sent, got)
		}
	}
}

func TestFieldCase13SlanderAndForgeryCostANodeNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(60)
	victim, bystander := nodes[30].host, nodes[31].host
	for i := range 6 {
		poison := victim
		poison.Port += uint16(1 + i)
		w.puppet(public(100+i), []prefix.Host{poison}, nil)
		w.announce(public(100+i), wire.Announce)
	}
	counts := map[prefix.Host]int{}
	w.run(90*time.Second, func() {
		for _, n := range nodes {
			for kind := wire.Ping; kind <= wire.Push; kind++ {
				w.inject(victim, n.host, &wire.Packet{Kind: kind, Flags: wire.NotServing, Host: n.host, Tips: wire.AppendTips(nil, nil)})
			}
			for _, p := range n.sample() {
				counts[p.Host]++
			}
		}
	})
	if ratio := float64(counts[victim]) / float64(counts[bystander]); ratio < 0.9 {
		t.Errorf("the victim was sampled %.2f times as often as a bystander", ratio)
	}
}

func TestChallengeFloodLeavesANodeSampled(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(30)
	victim, counts := nodes[9], map[prefix.Host]int{}
	w.run(40*time.Second, func() {
		for i := range 1500 {
			forged, proven := nodes[i%len(nodes)].host, public(1000+i%3)
			w.inject(forged, victim.host, &wire.Packet{Kind: wire.Challenge, Host: victim.host})
			w.inject(proven, victim.host, &wire.Packet{Kind: wire.Challenge, Host: victim.host, Cookie: w.cookieOf(victim, proven)})
		}
		for _, n := range nodes {
			for _, p := range n.sample() {
				counts[p.Host]++
			}
		}
	})
	if ratio := float64(counts[victim.host]) / float64(counts[nodes[10].host]); ratio < 0.9 || victim.counters.Shed == 0 {
		t.Errorf("the victim shed %d requests, and was sampled %.2f times as often as another", victim.counters.Shed, ratio)
	}
}

type discard struct{}

func (discard) Send(_, _ prefix.Host, _ []byte) {}

func TestFieldCase14FloodAllocatesNothing(t *testing.T) {
	w := newWorld(t)
	n, fake := w.found(12)[0], public(100)
	n.counters.Malformed, n.counters.Received = math.MaxUint64-5, math.MaxUint64-5
	packets := [][]byte{{}, {wire.Version}, make([]byte, 2000), wire.NewNetwork("other").AppendMarshal(nil, &wire.Packet{Kind: wire.Ping})}
	for _, kind := range []wire.Kind{wire.Ping, wire.Cookie, wire.Answer, wire.Pull, wire.Peers, wire.Push} {
		p := testWire.AppendMarshal(nil, &wire.Packet{Kind: kind, Flags: wire.Announce, Cookie: w.cookieOf(n, fake), Tips: wire.AppendTips(nil, nil)})
		packets = append(packets, p, p[:len(p)-1])
	}
	w.puppet(fake, nil, nil)
	allocations := testing.AllocsPerRun(10_000, func() {
		for _, p := range packets {
			n.Receive(w.now, fake, n.host, p, discard{})
		}
	})
	if allocations != 0 || n.counters.Malformed != 9*10_001-6 || n.counters.OtherNetwork != 10_001 {
		t.Errorf("%v allocations for each round of packets; counters %+v", allocations, n.counters)
	}
	if w.run(10*time.Second, nil); !n.Serving(w.now) {
		t.Error("it has stopped serving")
	}
}

// Every number that a long life can wrap does so during the flood.
func TestFieldCase14FairnessSurvivesWrappingCounters(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(36)
	for _, n := range nodes {
		n.auditSerial, n.news.next, n.callers.next = math.MaxUint32, math.MaxUint-2, math.MaxUint-2
		n.counters.Received, n.counters.Seatings, n.counters.Samples = math.MaxUint64-5, math.MaxUint64-5, math.MaxUint64-5
		for i := range n.slots {
			n.slots[i].serial = math.MaxUint32 - uint32(i%4)
		}
		n.reseedAll()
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
			w.announce(fakes[w.random.IntN(len(fakes))], wire.Announce|wire.Beg)
		}
		for _, n := range nodes {
			peers := n.sample()
			if peers == nil {
				t.Fatalf("%v refuses: %+v", n.host, n.Status(w.now))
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

func TestNotServingNodeSamplesButIsNotReturned(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(20)
	nodes[4].SetServing(false, w.now+time.Minute)
	w.run(15*time.Second, nil)
	if n := w.tally(40*time.Second, nodes)[nodes[4].host]; n != 0 || nodes[4].sample() == nil {
		t.Errorf("it was returned %d times; it serves: %v", n, nodes[4].Serving(w.now))
	}
	if n := w.tally(30*time.Second, nodes)[nodes[4].host]; n == 0 {
		t.Error("it was not returned after the setting expired")
	}
}

func FuzzReceive(f *testing.F) {
	w := newWorld(f)
	n := w.found(10)[0]
	for kind := wire.Ping; kind <= wire.Push; kind++ {
		f.Add(testWire.AppendMarshal(nil, &wire.Packet{Kind: kind, Host: n.host, Tips: wire.AppendTips(nil, []prefix.Host{public(77)})}))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		// Lend the packet a nonce and a cookie that are wanted, so that it gets past the door.
		from := public(1)
		n.ask(from, job{purpose: forGossip}, 0, 0)
		if r := n.requests[len(n.requests)-1]; len(packet) >= 33 {
			binary.BigEndian.PutUint64(packet[9:], w.cookieOf(n, from))
			copy(packet[17:], r.nonce[:])
		}
		n.Receive(w.now, from, n.host, packet, n)
		w.step()
		for _, p := range n.sample() {
			if w.at[p.Host] == nil {
				t.Fatalf("returned %v, which is no node", p.Host)
			}
		}
	})
}

func TestMemoryStaysFlatThroughAnHourOfIPv6Ghosts(t *testing.T) {
	w := newWorld(t)
	nodes := w.found(18)
	ghosts := make([]prefix.Host, 0, wire.MaxTips)
	for i := range 2 {
		w.puppet(public(100+i), ghosts[:freePrefixes], nil)
		w.announce(public(100+i), wire.Announce)
	}
	var early runtime.MemStats
	for minute := range 60 {
		w.run(time.Minute, func() {
			for i := range freePrefixes {
				ghosts[:freePrefixes][i] = prefix.Host{Hi: 0x2800<<48 | w.random.Uint64()>>5, Lo: 1, Port: 1}
			}
			for _, n := range nodes {
				if n.sample() == nil || n.pool.Len() > 100 {
					t.Fatalf("minute %d: %+v", minute, n.Status(w.now))
				}
			}
		})
		if minute == 5 {
			runtime.GC()
			runtime.ReadMemStats(&early)
		}
	}
	var late runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&late)
	if grown := int64(late.HeapAlloc-early.HeapAlloc) / int64(len(nodes)); grown > 32<<10 || len(nodes[0].lost) < lostRoom {
		t.Errorf("each node grew by %d bytes; one has met %d ghosts", grown, len(nodes[0].lost))
	}
}

func TestSlowRepliesAreNotRetriedEarly(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.found(40)[1]
	held := map[Instant][]datagram{}
	w.at[n.host] = func(d datagram) { held[w.now+waits[0]] = append(held[w.now+waits[0]], d) }
	deliver := func() {
		for _, d := range held[w.now] {
			n.receive(d)
		}
	}
	w.run(15*time.Second, deliver)
	before := n.counters
	w.run(20*time.Second, deliver)
	if sent, seated := n.counters.Challenges-before.Challenges, n.counters.Seatings-before.Seatings; seated < 300 || 10*sent > 11*seated {
		t.Errorf("it sent %d challenges for %d seatings", sent, seated)
	}
}
