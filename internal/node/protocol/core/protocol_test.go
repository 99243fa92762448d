package core

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

type discard struct{}

func (discard) Send(_, _ prefix.Host, _ []byte) {}

func TestNodesThatShareAKeyAreBothDealtAndReportIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	original := w.found(30)[7]
	twin := w.start(public(30), Config{Signer: original.cfg.Signer, Saved: original.Snapshot()})
	w.run(20*time.Second, nil)
	rounds, alike, together := 0, 0, 0
	w.run(30*time.Second, func() {
		for _, n := range w.nodes {
			peers, keys := n.sample(), map[[32]byte]bool{}
			for _, p := range peers {
				keys[p.Key] = true
			}
			if len(peers) != 20 || keys[n.cfg.Signer.Key()] {
				t.Fatalf("%v dealt %d peers, or its own key", n.host, len(peers))
			}
			together += len(peers) - len(keys)
		}
		if rounds++; original.sample()[0].Host == twin.sample()[0].Host {
			alike++
		}
	})
	// Each of 29 nodes deals 20 of 30 prefixes, and so both twins in 44% of its rounds.
	if share := float64(together) / float64(29*rounds); share < 0.38 || share > 0.5 {
		t.Errorf("the twins were dealt together in %.2f of the rounds", share)
	}
	if alike > rounds/5 {
		t.Errorf("copies of one disk began %d of %d rounds alike", alike, rounds)
	}
	if original.x.Counters.DuplicateKey == 0 || twin.x.Counters.DuplicateKey == 0 || w.nodes[0].x.Counters.DuplicateKey != 0 {
		t.Error("exactly the twins should report a duplicate key")
	}
}

func TestOnlyTheRightAnswerVerifies(t *testing.T) {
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
			w.announce(host, wire.Announce)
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

func TestSlanderAndForgeryCostANodeNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(45)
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

func TestNotServingNodeSamplesButIsNotReturned(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(20)
	nodes[4].SetServing(false, w.now+time.Minute)
	w.run(Validity, nil)
	if n := w.tally(25*time.Second, nodes)[nodes[4].host]; n != 0 || nodes[4].sample() == nil {
		t.Errorf("it was returned %d times; it serves: %v", n, nodes[4].Serving(w.now))
	}
	if n := w.tally(35*time.Second, nodes)[nodes[4].host]; n == 0 {
		t.Error("it was not returned after the setting expired")
	}
}

func FuzzReceive(f *testing.F) {
	w := newWorld(f)
	n := w.found(10)[0]
	for kind := wire.Ping; kind <= wire.Push; kind++ {
		f.Add(testWire.AppendMarshal(nil, &wire.Packet{Kind: kind, Host: n.host, Tips: wire.AppendTips(nil, []prefix.Host{public(77)})}))
	}
	packed, _ := wire.AppendList(nil, strangers(wire.MaxPacked), wire.TipRoom, true)
	f.Add(testWire.AppendMarshal(nil, &wire.Packet{Kind: wire.Peers, Flags: wire.CatchingUp, Tips: packed}))
	f.Add(testWire.AppendMarshal(nil, &wire.Packet{Kind: wire.Pull, Flags: wire.Long | wire.Crawl}))
	askedBy := map[wire.Kind]wire.Kind{wire.Cookie: wire.Ping, wire.Answer: wire.Challenge, wire.Peers: wire.Pull}
	f.Fuzz(func(t *testing.T, packet []byte) {
		w.t, packet = t, slices.Clone(packet)
		// Lend the packet a nonce and a cookie that are wanted, so that it gets past the door.
		from := public(1)
		if len(packet) >= 33 {
			if kind, isReply := askedBy[wire.KindOf(packet)]; isReply {
				open := -1
				w.await("the node asks", time.Minute, func() bool {
					open = slices.IndexFunc(w.flying, func(d datagram) bool { return d.from == n.host && wire.KindOf(d.data) == kind })
					if open < 0 && kind == wire.Ping {
						n.SetSeeds(w.now, nil)
						n.SetSeeds(w.now, []prefix.Host{from})
					}
					return open >= 0
				})
				from = w.flying[open].to
				copy(packet[17:], w.flying[open].parse().Nonce[:])
			}
			binary.BigEndian.PutUint64(packet[9:], n.cookie(from))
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

func TestSlowRepliesAreNotRetriedEarly(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.found(12)[1]
	held := map[Instant][]datagram{}
	w.at[n.host] = func(d datagram) { held[w.now+time.Second] = append(held[w.now+time.Second], d) }
	deliver := func() {
		for _, d := range held[w.now] {
			n.receive(d)
		}
	}
	w.run(15*time.Second, deliver)
	before := n.x.Counters
	w.run(20*time.Second, deliver)
	if sent, seated := n.x.Counters.Challenges-before.Challenges, n.x.Counters.Seatings-before.Seatings; seated < 300 || 10*sent > 11*seated {
		t.Errorf("it sent %d challenges for %d seatings", sent, seated)
	}
}

func TestOneStepsAnswersDifferInWanted(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.found(10)[0]
	want := map[prefix.Host]wire.Flags{public(20): wire.Wanted, public(1): 0, public(21): wire.Wanted, public(2): 0}
	answered := 0
	w.filter = func(d *datagram) bool {
		if p := d.parse(); p.Kind == wire.Answer && p.Nonce[15] == 1 && [14]byte(p.Nonce[1:]) == [14]byte{} {
			answered++
			if p.Flags != want[d.to]|wire.Seals || p.Signature != n.cfg.Signer.Sign(testWire.AppendTranscript(nil, p, n.host)) {
				t.Errorf("%v got flags %#x, or a bad signature", d.to, p.Flags)
			}
		}
		return true
	}
	for _, i := range []int{20, 1, 21, 2} {
		w.inject(public(i), n.host, &wire.Packet{Kind: wire.Challenge, Flags: wire.Announce, Host: n.host, Nonce: wire.Nonce{0: byte(i), 15: 1}})
	}
	if w.run(time.Second, nil); answered != len(want) {
		t.Errorf("%d answers, want %d", answered, len(want))
	}
}

func TestOtherNetworkCompletesNoHandshake(t *testing.T) {
	t.Parallel()
	n, other := newWorld(t).found(12)[0], wire.NewNetwork("other")
	unrequested := n.status().Counters.Unrequested
	for kind := wire.Ping; kind <= wire.Push; kind++ {
		var sent mailbox
		p := wire.Packet{Kind: kind, Flags: wire.Announce, Cookie: n.cookie(public(50)), Host: n.host, Tips: wire.AppendTips(nil, nil)}
		n.Receive(n.world.now, public(50), n.host, other.AppendMarshal(nil, &p), &sent)
		if n.Advance(n.world.now, &sent); slices.ContainsFunc(sent, func(d datagram) bool { return d.to == public(50) }) {
			t.Errorf("kind %d drew a packet", kind)
		}
	}
	// An Answer's mark may hold facts, so that kind is dropped for matching no request.
	if status := n.status(); status.Remembered != 11 || status.Counters.OtherNetwork != uint64(wire.Push)-1 || status.Counters.Unrequested != unrequested+1 {
		t.Errorf("%+v", status)
	}
}
