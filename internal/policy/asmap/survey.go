package asmap

import (
	"math"
	"net/netip"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// A survey tells how a map's ASes lie in the ranges of some rules.
type survey struct {
	// spans counts the ranges that each AS is in.
	spans map[uint32]int
	// holders has the AS with the most addresses of each range that is not all in one route.
	holders map[prefix.Key]uint32
	// guests are the ASes that are in a range which another holds.
	guests map[uint32]bool
}

func (m *Map) survey(rules prefix.Rules) survey {
	// A route counts as 2^widest ranges at most: enough to pass any cap, too few to overflow.
	const widest = 20
	s := survey{map[uint32]int{}, map[prefix.Key]uint32{}, map[uint32]bool{}}
	// The routes of one range come together.
	var current prefix.Key
	parts := map[uint32]float64{}
	for route, as := range m.Routes() {
		first := hostAt(route.Addr())
		wider := rules.Range(first).Bits() - route.Bits()
		if wider >= 0 {
			s.spans[as] = min(1<<widest, s.spans[as]+1<<min(wider, widest))
			continue
		}
		if key := rules.Of(first); key != current {
			s.divide(current, parts)
			current, parts = key, map[uint32]float64{}
		}
		parts[as] += math.Ldexp(1, wider)
	}
	s.divide(current, parts)
	return s
}

// divide notes a range, given the part of it that each AS has. A tie goes to the lower number, so that all nodes agree.
func (s survey) divide(key prefix.Key, parts map[uint32]float64) {
	for as, part := range parts {
		s.spans[as]++
		if holder := s.holders[key]; part > parts[holder] || part == parts[holder] && as < holder {
			s.holders[key] = as
		}
	}
	for as := range parts {
		if as != s.holders[key] {
			s.guests[as] = true
		}
	}
}

// over returns the ASes that are in more than so many ranges.
func (s survey) over(ranges int) map[uint32]bool {
	wide := map[uint32]bool{}
	for as, span := range s.spans {
		if span > ranges {
			wide[as] = true
		}
	}
	return wide
}

func hostAt(addr netip.Addr) prefix.Host { return prefix.From(netip.AddrPortFrom(addr, 0)) }
