package wire

import (
	"math/bits"

	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// A packed list starts with the IPv4 hosts that share one port:
//
//	255(1) port(2) count(2) count x [last three bytes of the address] steps
//
// They are in order of their first byte. Steps holds count+256 bits, the lowest
// of each byte first: a zero adds one to the first byte, and a one ends an address.
// A plain list of the other hosts follows.
const (
	packedMark   = 255
	packedHeader = 5
	tailSize     = 3
	firstBytes   = 256

	// MaxPacked is the most addresses that a packed list can hold.
	MaxPacked = (8*(TipRoom-packedHeader) - firstBytes) / (8*tailSize + 1)
)

func packedSize(count int) int { return packedHeader + tailSize*count + (count+firstBytes+7)/8 }

// MostHosts returns a number of hosts that no list of this room exceeds.
func MostHosts(room int) int { return min(room/tailSize, MaxPacked) }

// AppendList encodes the longest run of hosts, from the first, that fits in a part of
// TipRoom, and returns its length too. It packs them if it may, and if more then fit.
func AppendList(b []byte, hosts []prefix.Host, room int, pack bool) (Tips, int) {
	port := limit.Leader(hosts, func(h prefix.Host) uint16 { return h.Port })
	fit := plainFit(hosts, room)
	packed, plain := make([]prefix.Host, 0, MaxPacked), make([]prefix.Host, 0, MaxTips)
	for _, h := range hosts {
		if h.Port == port && h.Is4() && packedSize(len(packed)+1) <= room {
			packed = append(packed, h)
			continue
		}
		room -= TipSize(h)
		if packedSize(len(packed)) > room {
			break
		}
		plain = append(plain, h)
	}
	if !pack || fit >= len(packed)+len(plain) {
		return AppendTips(b, hosts[:fit]), fit
	}
	return AppendTips(appendPackedPart(b, packed, port), plain), len(packed) + len(plain)
}

func appendPackedPart(b []byte, hosts []prefix.Host, port uint16) []byte {
	// A counting sort: next becomes the position of each first byte's next host.
	var next [firstBytes + 1]int
	for _, h := range hosts {
		next[int(byte(h.Lo>>24))+1]++
	}
	for i := range firstBytes {
		next[i+1] += next[i]
	}
	b = order.AppendUint16(order.AppendUint16(append(b, packedMark), port), uint16(len(hosts)))
	start := len(b)
	b = append(b, zeros[:packedSize(len(hosts))-packedHeader]...)
	tails, steps := b[start:], b[start+tailSize*len(hosts):]
	for _, h := range hosts {
		first := int(byte(h.Lo >> 24))
		i := next[first]
		next[first]++
		copy(tails[tailSize*i:], []byte{byte(h.Lo >> 16), byte(h.Lo >> 8), byte(h.Lo)})
		steps[(i+first)/8] |= 1 << ((i + first) % 8)
	}
	return b
}

// Packed reports whether the list has a packed part.
func (t Tips) Packed() bool { return len(t) > 0 && t[0] == packedMark }

// split returns the packed and the plain part of a list. Both are nil if it ends
// inside the first.
func (t Tips) split() (packed, plain []byte) {
	if !t.Packed() {
		return nil, t
	}
	if len(t) < packedHeader {
		return nil, nil
	}
	if size := packedSize(int(order.Uint16(t[3:]))); size <= len(t) {
		return t[:size], t[size:]
	}
	return nil, nil
}

// appendUnpacked decodes a packed part, as far as its steps make sense.
func appendUnpacked(hosts []prefix.Host, packed []byte) []prefix.Host {
	port, count := order.Uint16(packed[1:]), int(order.Uint16(packed[3:]))
	tails, i := packed[packedHeader:], 0
	for at, steps := range tails[tailSize*count:] {
		for ; steps != 0; steps &= steps - 1 {
			first := 8*at + bits.TrailingZeros8(steps) - i
			if i == count || first >= firstBytes {
				return hosts
			}
			tail := tails[tailSize*i:]
			hosts = append(hosts, prefix.V4(uint32(first)<<24|uint32(tail[0])<<16|uint32(order.Uint16(tail[1:])), port))
			i++
		}
	}
	return hosts
}
