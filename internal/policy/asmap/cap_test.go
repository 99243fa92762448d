package asmap

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

func parseSmall(t *testing.T) *Map {
	t.Helper()
	m, err := Parse(smallMap())
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestSpans(t *testing.T) {
	want := map[uint32]int{7: 1, 64500: 255, 33_000_000: 1, 32769: 1}
	if got := parseSmall(t).Spans(prefix.Rules{}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestOnlyAnASOverTheCapIsRegrouped(t *testing.T) {
	for floor, want := range map[int]int{1: 1 + 1, 1200: 30 + 1, 10200: 255 + 1} {
		rules, keys := parseSmall(t).Cap(prefix.Rules{}, floor), map[prefix.Key]bool{}
		for second := range uint32(256) {
			keys[rules.Of(prefix.V4(10<<24|second<<16, 1))] = true
		}
		if len(keys) != want || !keys[prefix.Slash16(10<<8|1)] {
			t.Errorf("floor %d: 10/8 has %d prefixes, want %d with the small AS's own /16", floor, len(keys), want)
		}
	}
}

func TestRoutesAgreeWithLookupOnTheRealMap(t *testing.T) {
	m, rng := realMap(t), rand.New(rand.NewPCG(1, 2))
	var last netip.Prefix
	covered := 0
	for route, as := range m.Routes() {
		if m.Lookup(route.Addr()) != as || route.Overlaps(last) {
			t.Fatalf("%v is listed under AS%d, after %v", route, as, last)
		}
		if last = route; route.Addr().Is4() {
			covered += 1 << (32 - route.Bits())
		}
	}
	const tries = 100_000
	known := 0
	for range tries {
		addr := prefix.V4(rng.Uint32(), 1).Addr()
		if m.Lookup(addr) != 0 {
			known++
		}
		if m.Lookup(addr) != m.Lookup(netip.AddrFrom16(addr.As16())) {
			t.Fatalf("the shortcut for %v leads astray", addr)
		}
	}
	if off := float64(covered)/(1<<32) - float64(known)/tries; off < -0.01 || off > 0.01 {
		t.Errorf("routes cover %d addresses, yet %d of %d random ones are known", covered, known, tries)
	}
}

func BenchmarkCap(b *testing.B) {
	m := realMap(b)
	for b.Loop() {
		m.Cap(prefix.Rules{}, 8000)
	}
}
