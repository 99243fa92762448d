package prefix

import (
	"math/bits"
	"net/netip"
)

// Scope says who may contact an address.
type Scope uint8

// The scopes.
const (
	// Public addresses are contacted by every node.
	Public Scope = iota
	// Private addresses are contacted only in a private network.
	Private
	// Unusable addresses are never contacted.
	Unusable
)

// special lists the IANA special-purpose ranges. The IPv6 spellings of IPv4
// (6to4, Teredo, NAT64) are unusable: they would give the owner of one IPv4
// address a second prefix. Those not listed lie outside 2000::/3.
var special = []struct {
	netip.Prefix
	scope Scope
}{
	{netip.MustParsePrefix("0.0.0.0/8"), Unusable},
	{netip.MustParsePrefix("10.0.0.0/8"), Private},
	{netip.MustParsePrefix("100.64.0.0/10"), Private},
	{netip.MustParsePrefix("127.0.0.0/8"), Private},
	{netip.MustParsePrefix("169.254.0.0/16"), Unusable},
	{netip.MustParsePrefix("172.16.0.0/12"), Private},
	{netip.MustParsePrefix("192.0.0.0/24"), Unusable},
	{netip.MustParsePrefix("192.0.2.0/24"), Unusable},
	{netip.MustParsePrefix("192.88.99.0/24"), Unusable},
	{netip.MustParsePrefix("192.168.0.0/16"), Private},
	{netip.MustParsePrefix("198.18.0.0/15"), Private},
	{netip.MustParsePrefix("198.51.100.0/24"), Unusable},
	{netip.MustParsePrefix("203.0.113.0/24"), Unusable},
	{netip.MustParsePrefix("224.0.0.0/3"), Unusable},
	{netip.MustParsePrefix("::1/128"), Private},
	{netip.MustParsePrefix("2001::/23"), Unusable},
	{netip.MustParsePrefix("2001:db8::/32"), Unusable},
	{netip.MustParsePrefix("2002::/16"), Unusable},
	{netip.MustParsePrefix("3fff::/20"), Unusable},
	{netip.MustParsePrefix("fc00::/7"), Private},
	{netip.MustParsePrefix("2000::/3"), Public},
}

// suspects has, for the first byte of an IPv4 address, a bit for each special range
// that it may lie in. Most addresses are settled by finding none.
var suspects = func() (marks [256]uint32) {
	for i, s := range special {
		for first := range marks {
			if s.Overlaps(netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(first)}), 8)) {
				marks[first] |= 1 << i
			}
		}
	}
	return marks
}()

// Scope classifies h. Port 0 is unusable.
func (h Host) Scope() Scope {
	if h.plainlyPublic() {
		return Public
	}
	return h.searchScope()
}

// plainlyPublic is small enough to be inlined, and is true of nearly every IPv4 host.
func (h Host) plainlyPublic() bool { return h.Is4() && h.Port != 0 && suspects[byte(h.Lo>>24)] == 0 }

func (h Host) searchScope() Scope {
	if h.Port == 0 {
		return Unusable
	}
	// No special range lies inside 2100:: to 3eff::, where most of IPv6 is allocated.
	if first := h.Hi >> 56; first > 0x20 && first < 0x3f {
		return Public
	}
	addr := h.Addr()
	if h.Is4() {
		for marks := suspects[byte(h.Lo>>24)]; marks != 0; marks &= marks - 1 {
			if s := &special[bits.TrailingZeros32(marks)]; s.Contains(addr) {
				return s.scope
			}
		}
		return Public
	}
	for i := range special {
		if special[i].Contains(addr) {
			return special[i].scope
		}
	}
	return Unusable
}

// Admits reports whether a node may contact h and pass it on.
func (r *Rules) Admits(h Host) bool {
	if h.plainlyPublic() {
		return true
	}
	scope := h.searchScope()
	return scope == Public || scope == Private && r.Private
}
