package prefix

import (
	"net/netip"
)

// The prefix lengths of a public network. An ordinary first IPv6 allocation is
// up to a /29, and a /28 counts it once. The price is that smaller allocations
// often share a /28 with strangers', so a network has fewer IPv6 prefixes than
// providers. bench/cmd/cloudshare measures both on an AS map.
const (
	DefaultBits4 = 16
	DefaultBits6 = 28
)

// Key identifies a prefix. It is never zero, and fits in KeyBits bits.
type Key uint64

// KeyBits is the width of a Key; tables may use the bits above it.
const KeyBits = 58

const (
	kindShift = KeyBits - 2
	kind4     = 1 << kindShift
	kind6     = 2 << kindShift
)

// Rules say which addresses a network admits and how it groups them. The zero
// value suits a public network.
type Rules struct {
	// Private admits loopback and private addresses too.
	Private bool
	// Bits4 and Bits6 are the prefix lengths; zero means the default.
	Bits4, Bits6 int
	// Family is the only one that is sampled and counted; zero means both.
	Family Family
	// AS, if set, returns an address's autonomous system, or zero if the map does not know it.
	// It changes no prefix: see package quota.
	AS func(netip.Addr) uint32
	// Cap is how many prefixes one of those systems counts for at most. Zero lets a new core take it from its floor.
	Cap float64
	// Unit names this way of counting. Counts are comparable only between nodes that have the same.
	Unit uint32
}

// Of returns the prefix that h belongs to.
func (r *Rules) Of(h Host) Key {
	bits := r.bits(h)
	switch {
	case h.Is4():
		return kind4 | Key(uint32(h.Lo)>>(32-bits))
	case bits <= kindShift:
		return kind6 | Key(h.Hi>>(64-bits))
	}
	// Only a private network has prefixes too long for a Key, so folding them
	// need not resist chosen collisions.
	const odd = 0x9e3779b97f4a7c15
	folded := (h.Hi>>max(0, 64-bits)*odd ^ h.Lo>>(128-bits)) * odd
	return kind6 | Key(folded>>(64-kindShift))
}

// Slash16 returns the key that the default rules give the IPv4 addresses with this upper half.
func Slash16(high uint16) Key { return kind4 | Key(high) }

// Range returns the addresses of the prefix that h belongs to.
func (r *Rules) Range(h Host) netip.Prefix {
	return netip.PrefixFrom(h.Addr(), r.bits(h)).Masked()
}

func (r *Rules) bits(h Host) int {
	switch {
	case h.Is4() && r.Bits4 != 0:
		return r.Bits4
	case h.Is4():
		return DefaultBits4
	case r.Bits6 != 0:
		return r.Bits6
	}
	return DefaultBits6
}
