package asmap

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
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
	if got := parseSmall(t).survey(prefix.Rules{}).spans; !maps.Equal(got, want) {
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

// prefixes counts what one address in each route makes, of the routes that pass a test.
func prefixes(m *Map, rules prefix.Rules, wanted func(route netip.Prefix, as uint32) bool) int {
	keys := map[prefix.Key]bool{}
	for route, as := range m.Routes() {
		if wanted(route, as) {
			keys[rules.Of(hostAt(route.Addr()))] = true
		}
	}
	return len(keys)
}

func inAS(wanted uint32) func(netip.Prefix, uint32) bool {
	return func(_ netip.Prefix, as uint32) bool { return as == wanted }
}

// Each /16 of 10/8 is divided alike, into equal parts of these providers. The first AS holds it.
func TestSplitRangesGainOnlyAQuarterOfACap(t *testing.T) {
	const floor, holder = 800, 1
	var many []int
	for as := range 64 {
		many = append(many, 1+as)
	}
	for _, parts := range [][]int{{1, 2, 3, 4}, {1, 1, 2, 2}, {1, 2, 1, 1}, {2, 1, 3, 1}, many} {
		code := each(0, len(parts), func(i int) string { return answer(parts[i]) })
		m := inTen(t, each(0, 256, func(int) string { return code }))
		rules := m.Cap(prefix.Rules{}, floor)
		for _, ranges := range []int{1, 2, 10, 256} {
			within := func(route netip.Prefix, _ uint32) bool { return int(route.Addr().As4()[1]) < ranges }
			got := prefixes(m, rules, within)
			held := prefixes(m, rules, func(route netip.Prefix, as uint32) bool { return as == holder && within(route, as) })
			if held > ranges || got-held > min(ranges, Buckets(floor)/4) {
				t.Errorf("%v: %d /16s make %d prefixes, of which the holder has %d", parts, ranges, got, held)
			}
			if ranges == 256 && (held != Buckets(floor) || got != Buckets(floor)*5/4) {
				t.Errorf("%v: 10/8 has %d prefixes and the holder %d, want %d and %d", parts, got, held, Buckets(floor)*5/4, Buckets(floor))
			}
		}
	}
}

// each divides a block evenly into so many parts, which must be a power of two.
func each(first, count int, part func(int) string) string {
	if count == 1 {
		return part(first)
	}
	return branch(each(first, count/2, part), each(first+count/2, count/2, part))
}

func inTen(t *testing.T, code string) *Map {
	t.Helper()
	m, err := Parse(pack(match(addrBits("10.0.0.0")[:104]) + code))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// The cloud has a quarter of each /16 of 10/8, and another small provider has the rest of each.
func TestACloudIsCappedInOtherProvidersRanges(t *testing.T) {
	const cloud = 9999
	for _, isFirst := range []bool{true, false} {
		m := inTen(t, each(0, 256, func(i int) string {
			owner := answer(1 + i)
			if isFirst {
				return branch(branch(answer(cloud), owner), owner)
			}
			return branch(owner, branch(owner, answer(cloud)))
		}))
		for floor, want := range map[int]int{800: Buckets(800) / 4, 20_000: 256} {
			rules := m.Cap(prefix.Rules{}, floor)
			its, others := prefixes(m, rules, inAS(cloud)), prefixes(m, rules, func(_ netip.Prefix, as uint32) bool { return as != cloud })
			if its != want || others != 256 {
				t.Errorf("under a floor of %d it has %d prefixes, want %d, and its 256 neighbours have %d", floor, its, want, others)
			}
		}
	}
}

// Each of eight providers has 16 /16s, of which the cloud has a quarter of each. It has 128 more to itself.
func cloudAmongProviders(t *testing.T, cloud int) *Map {
	t.Helper()
	return inTen(t, each(0, 256, func(i int) string {
		if i >= 128 {
			return answer(cloud)
		}
		provider := answer(1 + i/16)
		return branch(branch(answer(cloud), provider), provider)
	}))
}

func TestACloudInTheRangesOfOtherLargeProvidersHasOneCap(t *testing.T) {
	const cloud = 9999
	m := cloudAmongProviders(t, cloud)
	for floor := 60; floor < 1000; floor += 30 {
		if got := prefixes(m, m.Cap(prefix.Rules{}, floor), inAS(cloud)); got > Buckets(floor) || got < Buckets(floor)*9/10 {
			t.Errorf("under a floor of %d it has %d prefixes, and the cap is %d", floor, got, Buckets(floor))
		}
	}
}

func TestACloudHasTwoPrefixesWhereTheCapIsOne(t *testing.T) {
	const cloud, floor = 9999, 59
	m := cloudAmongProviders(t, cloud)
	got := prefixes(m, m.Cap(prefix.Rules{}, floor), inAS(cloud))
	if got > 2 {
		t.Errorf("it has %d prefixes", got)
	}
	knownbug.Shows(t, "cloud-escapes-cap", got > Buckets(floor), "it has %d prefixes, and the cap is %d", got, Buckets(floor))
}

func TestNoLargeASPassesItsCapAndNoRangesGainMuchOnTheRealMap(t *testing.T) {
	m := realMap(t)
	spans := m.survey(prefix.Rules{}).spans
	for _, floor := range []int{28, 160, 620, 800, 8000} {
		rules, plain := m.Cap(prefix.Rules{}, floor), prefix.Rules{}
		type place struct {
			as  uint32
			key prefix.Key
		}
		seen, counts := map[place]bool{}, map[uint32]int{}
		// Apart from the guests' buckets, each range must be in one prefix.
		homes, shared := map[prefix.Key]prefix.Key{}, map[prefix.Key]bool{}
		for route, as := range m.Routes() {
			h := hostAt(route.Addr())
			key := rules.Of(h)
			if !seen[place{as, key}] {
				seen[place{as, key}] = true
				counts[as]++
			}
			switch home, known := homes[plain.Of(h)]; {
			case key.AS() == prefix.Guests:
				shared[key] = true
			case known && home != key:
				t.Fatalf("floor %d: %v is split", floor, plain.Range(h))
			default:
				homes[plain.Of(h)] = key
			}
		}
		for as, count := range counts {
			most := max(2, Buckets(floor))
			if spans[as] <= 16 {
				most = spans[as]
			}
			if count > most {
				t.Errorf("floor %d: AS%d is in %d ranges and has %d prefixes, and the cap is %d", floor, as, spans[as], count, Buckets(floor))
			}
		}
		if len(shared) > max(1, Buckets(floor)/4) {
			t.Errorf("floor %d: guests have %d prefixes, and the cap is %d", floor, len(shared), Buckets(floor))
		}
	}
}

func TestGuestsWeighWhatTheyCountFor(t *testing.T) {
	m := cloudAmongProviders(t, 9999)
	rules := m.Cap(prefix.Rules{}, 160)
	var hosts []prefix.Host
	for route := range m.Routes() {
		hosts = append(hosts, hostAt(route.Addr()))
	}
	// Each provider has four buckets, the cloud three, and its other addresses one.
	if got := rules.Weigh(slices.Values(hosts)); got < 35.5 || got > 36 {
		t.Errorf("they weigh %v, want nearly 36", got)
	}
}
