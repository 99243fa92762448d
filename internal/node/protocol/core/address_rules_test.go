package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestSpecialAddressesAreNeitherContactedNorPassedOn(t *testing.T) {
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
		w.announce(host, wire.Announce|wire.Check)
		w.inject(liar, nodes[0].host, &wire.Packet{Kind: wire.Push, Flags: wire.Introduce, Cookie: nodes[0].cookie(liar), Host: host})
	}
	w.run(time.Minute, nil)
	if heard := nodes[0].x.Counters.PrivateAddresses; heard <= uint64(len(special)) {
		t.Errorf("only %d private addresses were counted, so the lists went unread", heard)
	}
}

// Whoever holds one IPv4 address can answer at all of these.
func TestTunnelledSpellingsAreNeverSampled(t *testing.T) {
	t.Parallel()
	w, liar := newWorld(t), public(100)
	nodes := w.found(19)
	var spellings []prefix.Host
	for _, text := range []string{"[2002:1464:1::1]:7946", "[2001:0:808:808::eb9b:fffe]:7946", "[64:ff9b::1464:1]:7946", "[::1464:1]:7946"} {
		host := mustParse(text)
		spellings = append(spellings, host)
		w.puppet(host, nil, nil)
		w.announce(host, wire.Announce)
	}
	w.puppet(liar, spellings, nil)
	w.announce(liar, wire.Announce)
	w.run(30*time.Second, nil)
	counts := w.tally(30*time.Second, nodes)
	if counts[liar] == 0 || len(counts) != len(nodes)+1 {
		t.Errorf("%d hosts were sampled, want the %d nodes and the liar: %v", len(counts), len(nodes), counts)
	}
}

func TestAnIPv6PrefixCountsOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(39)
	for i := range uint64(500) {
		fake := prefix.Host{Hi: (0x2a000008+i%8)<<32 | i<<16 | i, Lo: 1, Port: 1}
		w.puppet(fake, nil, nil)
		w.announce(fake, wire.Announce)
	}
	w.run(Validity, nil)
	fakes, all := 0, 0
	for host, n := range w.tally(30*time.Second, nodes) {
		if all += n; !host.Is4() {
			fakes += n
		}
	}
	if share := float64(fakes) / float64(all); share < 0.015 || share > 0.035 {
		t.Errorf("500 /32s and /48s of one /29 among 39 prefixes got %.1f%%", 100*share)
	}
}

// The three prefixes share their first 16 bits, so an IPv4 length would make them one.
func TestEachIPv6PrefixGetsOneShare(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(37)
	const lone, many48s, many64s = 0x2a000010, 0x2a000020, 0x2a000030
	his := []uint64{lone << 32}
	for i := range uint64(200) {
		his = append(his, many48s<<32|i<<16, many64s<<32|i)
	}
	for _, hi := range his {
		fake := prefix.Host{Hi: hi, Lo: 1, Port: 1}
		w.puppet(fake, nil, nil)
		w.announce(fake, wire.Announce)
	}
	w.run(Validity, nil)
	counts, all := map[uint64]int{}, 0
	for host, n := range w.tally(30*time.Second, nodes) {
		counts[host.Hi>>32] += n
		all += n
	}
	for _, group := range []uint64{lone, many48s, many64s} {
		if share := float64(counts[group]) / float64(all); share < 0.02 || share > 0.03 {
			t.Errorf("%x, one of 40 prefixes, got %.1f%%", group, 100*share)
		}
	}
}

func TestRepliesLeaveFromTheAddressThatWasContacted(t *testing.T) {
	t.Parallel()
	n, caller, second := newWorld(t).start(public(0), Config{}), public(1), public(2)
	var sent mailbox
	for _, kind := range []wire.Kind{wire.Ping, wire.Challenge, wire.Pull} {
		n.Receive(n.world.now, caller, second, testWire.AppendMarshal(nil, &wire.Packet{Kind: kind, Cookie: n.cookie(caller), Host: second}), &sent)
	}
	n.Advance(n.world.now, &sent)
	if len(sent) != 3 || slices.ContainsFunc(sent, func(d datagram) bool { return d.from != second }) {
		t.Errorf("it sent %v", sent)
	}
}

// Such a signature would let a relay at that address pass as this node.
func TestNodeSignsOnlyForItsOwnAddress(t *testing.T) {
	t.Parallel()
	n, relay := newWorld(t).start(public(0), Config{}), public(1)
	sent := n.tell(relay, &wire.Packet{Kind: wire.Challenge, Host: relay})
	if n.Advance(n.world.now, &sent); len(sent) > 0 {
		t.Errorf("it sent %+v", sent[0].parse())
	}
}
