package asmap

import (
	"math"
	"net/netip"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/reach"
)

const (
	// capShare is an AS's most prefixes, as a share of the network that the floor implies.
	capShare = 0.02
	// Guests have one part in guestParts of a cap. More would take weight from every large provider, and less would starve them.
	guestParts = 4
	// An AS in up to smallSpan ranges is never a guest. A small network is often at such providers, and would count
	// for half of its ranges if they all shared the guests' buckets. A higher limit would let larger ones pass their cap.
	smallSpan = 16
)

// Buckets returns how many prefixes one AS may count for under a floor.
func Buckets(floor int) int {
	return max(1, int(math.Round(capShare/reach.FloorShare*float64(floor))))
}

// Cap returns rules under which no AS counts for more than Buckets(floor) prefixes, or two if that is one.
// The exception is an AS in up to smallSpan ranges, which can count once for each, as it does without a map.
// Only an AS that is in more ranges is regrouped, so small ones are no cheaper than without a map.
// It reads the whole map. Each node then sets its own Secret in the result.
//
// One address buys a range, and a cloud has a few in hundreds of other providers' ranges. If those went with
// their ranges, the cloud would escape its cap. If they went with the cloud, one range would count once for each
// provider in it. So a range goes to the AS that has most of it, except for the addresses of other large ASes.
// All such guests share a few buckets, which come off the cap of each. Splitting ranges then gains only those few.
func (m *Map) Cap(rules prefix.Rules, floor int) prefix.Rules {
	rules.AS, rules.Buckets = nil, Buckets(floor)
	shared := max(1, rules.Buckets/guestParts)
	own := max(1, rules.Buckets-shared)
	plain, found := rules, m.survey(rules)
	holders := found.holders
	large, fewer := found.over(rules.Buckets), map[uint32]int{prefix.Guests: shared}
	for as := range found.over(max(smallSpan, own+shared)) {
		if found.guests[as] {
			fewer[as] = own
		}
	}
	rules.Fewer = fewer
	rules.AS = func(addr netip.Addr) uint32 {
		as := m.Lookup(addr)
		if holder, ok := holders[plain.Of(hostAt(addr))]; ok && holder != as {
			if fewer[as] != 0 {
				return prefix.Guests
			}
			as = holder
		}
		if large[as] {
			return as
		}
		return 0
	}
	return rules
}

// FormerCap returns the rules of the fifth release, in which that saved its usual size. Each capped AS had its own part of a range.
func (m *Map) FormerCap(rules prefix.Rules, floor int) prefix.Rules {
	rules.AS, rules.Buckets, rules.Fewer = nil, Buckets(floor), nil
	large := m.survey(rules).over(rules.Buckets)
	rules.AS = func(addr netip.Addr) uint32 {
		if as := m.Lookup(addr); large[as] {
			return as
		}
		return 0
	}
	return rules
}
