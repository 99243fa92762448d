package asmap

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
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
	if got, _ := parseSmall(t).survey(prefix.Rules{}); !maps.Equal(got, want) {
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

// Each /16 of 10/8 is divided alike among four providers.
func TestAMapNeverSplitsARange(t *testing.T) {
	quarters := func(a, b, c, d int) string {
		code := branch(branch(answer(a), answer(b)), branch(answer(c), answer(d)))
		for range 8 {
			code = branch(code, code)
		}
		return match(addrBits("10.0.0.0")[:104]) + code
	}
	for _, code := range []string{quarters(1, 2, 3, 4), quarters(1, 1, 2, 2), quarters(1, 2, 1, 1)} {
		m, err := Parse(pack(code))
		if err != nil {
			t.Fatal(err)
		}
		rules, keys := m.Cap(prefix.Rules{}, 800), map[prefix.Key]bool{}
		for second := range uint32(256) {
			first := prefix.V4(10<<24|second<<16, 1)
			keys[rules.Of(first)] = true
			for quarter := range uint32(4) {
				if other := prefix.V4(10<<24|second<<16|quarter<<14, 1); rules.Of(other) != rules.Of(first) {
					t.Fatalf("%v and %v are in different prefixes", first, other)
				}
			}
		}
		if want := Buckets(800); len(keys) != want {
			t.Errorf("10/8 has %d prefixes, want %d", len(keys), want)
		}
	}
}

// The cloud has a quarter of each /16 of 10/8, and another small provider has the rest of each.
func TestACloudIsCappedInOtherProvidersRanges(t *testing.T) {
	const cloud = 9999
	for _, isFirst := range []bool{true, false} {
		var ranges func(first, count int) string
		ranges = func(first, count int) string {
			switch owner := answer(1 + first); {
			case count > 1:
				return branch(ranges(first, count/2), ranges(first+count/2, count/2))
			case isFirst:
				return branch(branch(answer(cloud), owner), owner)
			default:
				return branch(owner, branch(owner, answer(cloud)))
			}
		}
		m, err := Parse(pack(match(addrBits("10.0.0.0")[:104]) + ranges(0, 256)))
		if err != nil {
			t.Fatal(err)
		}
		for floor, want := range map[int]int{800: Buckets(800), 20_000: 256} {
			rules, keys := m.Cap(prefix.Rules{}, floor), map[prefix.Key]bool{}
			for quarter := range uint32(4 * 256) {
				keys[rules.Of(prefix.V4(10<<24|quarter<<14, 1))] = true
			}
			if len(keys) != want {
				t.Errorf("under a floor of %d, 10/8 has %d prefixes, want %d", floor, len(keys), want)
			}
		}
	}
}

func TestAllOfAmazonIsCappedOnTheRealMap(t *testing.T) {
	const amazon = 16509
	m := realMap(t)
	for _, floor := range []int{800, 8000} {
		rules, keys := m.Cap(prefix.Rules{}, floor), map[prefix.Key]bool{}
		for route, as := range m.Routes() {
			if as == amazon && route.Addr().Is4() {
				keys[rules.Of(hostAt(route.Addr()))] = true
			}
		}
		if len(keys) > 2*Buckets(floor) {
			t.Errorf("under a floor of %d it has %d prefixes", floor, len(keys))
		}
	}
}

// Each of two providers has half of 10/8. The cloud has half of each of their first 32 /16s.
func TestACloudInTheRangesOfTwoWiderProvidersHasBothCaps(t *testing.T) {
	const cloud, floor = 9999, 400
	half := func(provider int) string {
		shared := branch(answer(cloud), answer(provider))
		for range 5 {
			shared = branch(shared, shared)
		}
		return branch(branch(shared, answer(provider)), answer(provider))
	}
	m, err := Parse(pack(match(addrBits("10.0.0.0")[:104]) + branch(half(1), half(2))))
	if err != nil {
		t.Fatal(err)
	}
	rules, keys := m.Cap(prefix.Rules{}, floor), map[prefix.Key]bool{}
	for second := range uint32(256) {
		if h := prefix.V4(10<<24|second<<16, 1); m.Lookup(h.Addr()) == cloud {
			keys[rules.Of(h)] = true
		}
	}
	if len(keys) > 2*Buckets(floor) {
		t.Errorf("it has %d prefixes", len(keys))
	}
	knownbug.Shows(t, "cloud-escapes-cap", len(keys) > Buckets(floor), "it has %d prefixes, and the cap is %d", len(keys), Buckets(floor))
}
