package asmap

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/reach"
)

// capShare is an AS's most prefixes, as a share of the network that the floor implies.
const capShare = 0.02

// Buckets returns how many prefixes one AS may count for under a floor.
func Buckets(floor int) int {
	return max(1, int(math.Round(capShare/reach.FloorShare*float64(floor))))
}

// Cap returns rules under which no AS has more than Buckets(floor) prefixes of its own.
// Only an AS that is in more ranges is regrouped, so small ones are no cheaper than without a map.
// It reads the whole map. Each node then sets its own Secret in the result.
//
// A map only merges ranges, and never splits one. So nobody counts for more prefixes with a map than without.
// A range that several ASes share goes whole to the one that is in the most ranges, however little of it
// that has: one address buys a range, and a large cloud has a few in hundreds of other providers' ranges.
func (m *Map) Cap(rules prefix.Rules, floor int) prefix.Rules {
	rules.AS, rules.Buckets = nil, Buckets(floor)
	plain, large := rules, map[uint32]bool{}
	spans, sharers := m.survey(plain)
	for as, span := range spans {
		if span > rules.Buckets {
			large[as] = true
		}
	}
	holders := make(map[prefix.Key]uint32, len(sharers))
	for key, all := range sharers {
		holders[key] = slices.MaxFunc(all, func(a, b uint32) int { return cmp.Compare(spans[a], spans[b]) })
	}
	rules.AS = func(addr netip.Addr) uint32 {
		as, ok := holders[plain.Of(hostAt(addr))]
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

// survey counts the ranges of these rules that each AS is in. It also lists the ASes of each range that is not all in one route.
func (m *Map) survey(rules prefix.Rules) (spans map[uint32]int, sharers map[prefix.Key][]uint32) {
	// A route counts as 2^widest ranges at most: enough to pass any cap, too few to overflow.
	const widest = 20
	spans, sharers = map[uint32]int{}, map[prefix.Key][]uint32{}
	add := func(as uint32, ranges int) { spans[as] = min(1<<widest, spans[as]+ranges) }

	// The routes of one range come together, so an AS has been counted in a range if that is the last that it was in.
	lastIn := map[uint32]prefix.Key{}
	for route, as := range m.Routes() {
		first := hostAt(route.Addr())
		if wider := rules.Range(first).Bits() - route.Bits(); wider >= 0 {
			add(as, 1<<min(wider, widest))
		} else if key := rules.Of(first); lastIn[as] != key {
			lastIn[as], sharers[key] = key, append(sharers[key], as)
			add(as, 1)
		}
	}
	return spans, sharers
}

func hostAt(addr netip.Addr) prefix.Host { return prefix.From(netip.AddrPortFrom(addr, 0)) }
