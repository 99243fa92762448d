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
// Only an AS that holds more is regrouped, so small ones are no cheaper than without a map.
// It reads the whole map. Each node then sets its own Secret in the result.
//
// A map only merges ranges, and never splits one: each goes whole to the AS that has most of its
// routed addresses, or to none. So nobody counts for more prefixes with a map than without.
func (m *Map) Cap(rules prefix.Rules, floor int) prefix.Rules {
	rules.AS, rules.Buckets = nil, Buckets(floor)
	plain, large := rules, map[uint32]bool{}
	spans, divided := m.holders(plain)
	for as, span := range spans {
		if span > rules.Buckets {
			large[as] = true
		}
	}
	rules.AS = func(addr netip.Addr) uint32 {
		as, ok := divided[plain.Of(hostAt(addr))]
		if !ok {
			as = m.Lookup(addr)
		}
		if large[as] {
			return as
		}
		return 0
	}
	return rules
}

// holders counts the ranges of these rules that each AS holds. It also returns the holder, or
// zero, of each range that is not all in one route.
func (m *Map) holders(rules prefix.Rules) (spans map[uint32]int, divided map[prefix.Key]uint32) {
	// A route counts as 2^widest ranges at most: enough to pass any cap, too few to overflow.
	const widest = 20
	spans, divided = map[uint32]int{}, map[prefix.Key]uint32{}
	add := func(as uint32, ranges int) { spans[as] = min(1<<widest, spans[as]+ranges) }

	// The routes of one range come together. Parts holds each AS's share of the current range.
	var current prefix.Key
	parts := map[uint32]float64{}
	settle := func() {
		if len(parts) == 0 {
			return
		}
		as := majority(parts)
		if divided[current] = as; as != 0 {
			add(as, 1)
		}
		clear(parts)
	}
	for route, as := range m.Routes() {
		first := hostAt(route.Addr())
		if key := rules.Of(first); key != current {
			settle()
			current = key
		}
		if wider := rules.Range(first).Bits() - route.Bits(); wider >= 0 {
			add(as, 1<<min(wider, widest))
		} else {
			parts[as] += math.Ldexp(1, wider)
		}
	}
	settle()
	return spans, divided
}

// majority returns the AS that has over half of all the parts, or zero.
func majority(parts map[uint32]float64) uint32 {
	var all float64
	for _, part := range parts {
		all += part
	}
	for as, part := range parts {
		if 2*part > all {
			return as
		}
	}
	return 0
}

func hostAt(addr netip.Addr) prefix.Host { return prefix.From(netip.AddrPortFrom(addr, 0)) }
