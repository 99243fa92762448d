package prefix

import (
	"cmp"
	"math"
	"net/netip"

	"github.com/tessellate/peersample/internal/protocol/keyed"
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
	kindAS    = 3 << kindShift
)

// Guests stands for all large ASes where they have the lesser part of a range. No real AS has this number.
const Guests = math.MaxUint32

// Rules say which addresses a network admits and how it groups them. The zero
// value suits a public network.
type Rules struct {
	// Private admits loopback and private addresses too.
	Private bool
	// Bits4 and Bits6 are the prefix lengths; zero means the default.
	Bits4, Bits6 int
	// Family is the only one that is sampled and counted; zero means both.
	Family Family
	// AS, if set, returns an address's autonomous system if that is capped, or else zero.
	// A capped AS's ranges are hashed into Buckets prefixes; zero means one.
	AS      func(netip.Addr) uint32
	Buckets int
	// Fewer has the buckets of each AS that does not get that many.
	Fewer map[uint32]int
	// Secret keys that hash, and is each node's own. Whoever knew it could fill
	// every bucket with one address each, or crowd a chosen tenant's.
	Secret keyed.Hash
}

// Of returns the prefix that h belongs to.
func (r *Rules) Of(h Host) Key {
	if r.AS != nil {
		if as := r.AS(h.Addr()); as != 0 {
			bucket := keyed.Below(r.Secret.Sum(uint64(r.byLength(h)), uint64(as), 0), r.buckets(as))
			return kindAS | Key(bucket)<<32 | Key(as)
		}
	}
	return r.byLength(h)
}

func (r *Rules) buckets(as uint32) int { return cmp.Or(r.Fewer[as], r.Buckets, 1) }

func (r *Rules) byLength(h Host) Key {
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

// AS returns the autonomous system that k is a bucket of, or zero if it is a range.
func (k Key) AS() uint32 {
	if k&kindAS != kindAS {
		return 0
	}
	return uint32(k)
}

// Range returns the addresses that h is grouped with unless its AS is capped.
// Unlike Of, it is the same on all nodes of a network.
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
