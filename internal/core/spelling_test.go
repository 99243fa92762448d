package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// Whoever holds one IPv4 address can answer at all of these.
func TestFieldCase03TunnelledSpellingsAreNeverSampled(t *testing.T) {
	t.Parallel()
	w, liar := newWorld(t), public(100)
	nodes := w.found(19)
	var spellings []prefix.Host
	for _, text := range []string{"[2002:1464:1::1]:7946", "[2001:0:808:808::eb9b:fffe]:7946", "[64:ff9b::1464:1]:7946", "[::1464:1]:7946"} {
		host := mustParse(text)
		spellings = append(spellings, host)
		w.puppet(host, nil, nil)
		w.announce(host, wire.Announce|wire.Beg)
	}
	w.puppet(liar, spellings, nil)
	w.announce(liar, wire.Announce)
	w.run(30*time.Second, nil)
	counts := w.tally(30*time.Second, nodes)
	if counts[liar] == 0 || len(counts) != len(nodes)+1 {
		t.Errorf("%d hosts were sampled, want the %d nodes and the liar: %v", len(counts), len(nodes), counts)
	}
}

func TestFieldCase04AnIPv6PrefixCountsOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(39)
	for i := range uint64(500) {
		fake := prefix.Host{Hi: 0x2a000001<<32 | i<<16 | i, Lo: 1, Port: 1}
		w.puppet(fake, nil, nil)
		w.announce(fake, wire.Announce|wire.Beg)
	}
	w.run(15*time.Second, nil)
	fakes, all := 0, 0
	for host, n := range w.tally(30*time.Second, nodes) {
		if all += n; !host.Is4() {
			fakes += n
		}
	}
	if share := float64(fakes) / float64(all); share < 0.015 || share > 0.035 {
		t.Errorf("500 /48s of one /32 among 39 prefixes got %.1f%%", 100*share)
	}
}

// The three /32s share their first 16 bits, so an IPv4 length would make them one.
func TestFieldCase04EachIPv6PrefixGetsOneShare(t *testing.T) {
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
		w.announce(fake, wire.Announce|wire.Beg)
	}
	w.run(15*time.Second, nil)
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
