package asmap

import (
	"net/netip"
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// firstScattered is the lowest number of the providers that scattered makes.
const firstScattered = 1000

// scattered returns a map of 10/8 in which so many providers take turns to have a quarter of a /16. The rest of each /16 is one other's.
func scattered(t *testing.T, providers int) *Map {
	t.Helper()
	return inTen(t, each(0, 256, func(i int) string {
		owner := answer(1 + i)
		return branch(branch(answer(firstScattered+i%providers), owner), owner)
	}))
}

func TestASmallProvidersAddressesGoWithTheirRanges(t *testing.T) {
	const nodes = 12
	for _, providers := range []int{16, 64, 128} {
		m := scattered(t, providers)
		for _, floor := range []int{8, 59, 160, 800} {
			rules := m.Cap(prefix.Rules{}, floor)
			got := prefixes(m, rules, func(route netip.Prefix, as uint32) bool {
				return as >= firstScattered && route.Addr().As4()[1] < nodes
			})
			if all := prefixes(m, rules, func(netip.Prefix, uint32) bool { return true }); got != nodes || all != 256 {
				t.Errorf("%d providers, floor %d: nodes at %d of them count for %d, and the 256 /16s for %d", providers, floor, nodes, got, all)
			}
		}
	}
}

// Of 15 providers, the first is in 18 ranges and the second in 17.
func TestAProviderInSeventeenRangesIsAGuest(t *testing.T) {
	m := scattered(t, 15)
	for floor, want := range map[int]int{8: 1, 160: 1, 320: 2} {
		if got := prefixes(m, m.Cap(prefix.Rules{}, floor), inAS(firstScattered+1)); got != want {
			t.Errorf("under a floor of %d it has %d prefixes, want %d", floor, got, want)
		}
	}
}

func TestAProviderInSixteenRangesPassesALowerCap(t *testing.T) {
	m := scattered(t, 16)
	for _, floor := range []int{8, 160, 619} {
		got := prefixes(m, m.Cap(prefix.Rules{}, floor), inAS(firstScattered))
		if without := prefixes(m, prefix.Rules{}, inAS(firstScattered)); got > without {
			t.Errorf("it has %d prefixes, and %d without a map", got, without)
		}
		knownbug.Shows(t, "cloud-escapes-cap", got > Buckets(floor), "it has %d prefixes, and the cap is %d", got, Buckets(floor))
	}
}

// Eight providers are in 32 ranges each, and there are nodes at them in twelve /16s.
func TestTwelveNodesAtLargerGuestsCountForUnderEightPrefixes(t *testing.T) {
	const floor, nodes = 8, 12
	m := scattered(t, 8)
	got := prefixes(m, m.Cap(prefix.Rules{}, floor), func(route netip.Prefix, as uint32) bool {
		return as >= firstScattered && route.Addr().As4()[1] < nodes
	})
	knownbug.Shows(t, "guests-under-eight", got < floor, "they count for %d", got)
}
