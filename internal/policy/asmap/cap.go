package asmap

import (
	"math"
	"net/netip"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/reach"
)

// capShare is an AS's most prefixes, as a share of the network that the floor implies.
const capShare = 0.02

// Buckets returns how many prefixes one AS may count for under a floor.
func Buckets(floor int) int {
	return max(1, int(math.Round(capShare/reach.FloorShare*float64(floor))))
}

// Cap returns rules under which no AS counts for more than Buckets(floor) prefixes.
// Only an AS that spans more is regrouped, so small ones are no cheaper than without a map.
// It reads the whole map. Each node then sets its own Secret in the result.
func (m *Map) Cap(rules prefix.Rules, floor int) prefix.Rules {
	rules.Buckets = Buckets(floor)
	large := map[uint32]bool{}
	for as, span := range m.Spans(rules) {
		if span > rules.Buckets {
			large[as] = true
		}
	}
	rules.AS = func(addr netip.Addr) uint32 {
		if as := m.Lookup(addr); large[as] {
			return as
		}
		return 0
	}
	return rules
}

// Spans counts, for each AS, the ranges of these rules in which it has an address.
func (m *Map) Spans(rules prefix.Rules) map[uint32]int {
	// A route counts as 2^widest ranges at most: enough to pass any cap, too few to overflow.
	const widest = 20
	spans := map[uint32]int{}
	var current netip.Prefix
	counted := map[uint32]bool{}
	for route, as := range m.Routes() {
		if r := rules.Range(prefix.From(netip.AddrPortFrom(route.Addr(), 0))); r != current {
			current = r
			clear(counted)
		}
		if !counted[as] {
			counted[as] = true
			spans[as] = min(1<<widest, spans[as]+1<<min(max(current.Bits()-route.Bits(), 0), widest))
		}
	}
	return spans
}
