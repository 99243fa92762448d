package wire

import "net/netip"

// Buckets is the number of parts into which every node cuts its memory.
const Buckets = 256

// Slice names a run of buckets, which goes on from the last to the first. A Pull
// with a Count of zero asks for none.
type Slice struct {
	First uint8
	Count uint16
	// Known is how many live prefixes the caller remembers in them, or zero if it does not say.
	Known uint16
}

// Width returns the number of buckets in the slice.
func (s Slice) Width() int { return min(int(s.Count), Buckets) }

// Bucket returns the bucket of an address range. It need not be secret: attackers
// who crowd one bucket only make that take more packets.
func Bucket(r netip.Prefix) uint8 {
	const odd = 0x9e3779b97f4a7c15
	b := r.Addr().As16()
	x := (order.Uint64(b[:8]) ^ order.Uint64(b[8:])) * odd
	return uint8((x ^ x>>32) * odd >> 56)
}
