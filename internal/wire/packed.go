package wire

import (
	"math/bits"

	"github.com/tessellate/peersample/internal/prefix"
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

// AppendPacked is AppendTips for a peer that has asked for a Long list. It fits
// up to MaxPacked hosts, if most of them share a port.
func AppendPacked(b []byte, hosts []prefix.Host) Tips {
	port := commonPort(hosts)
	packs := func(h prefix.Host) bool { return h.Port == port && h.Is4() }
	// before[i+1] counts the hosts whose first byte is i, and then those up to it.
	var before [firstBytes + 1]int
	plain, count, room := make([]prefix.Host, 0, MaxTips), 0, TipRoom
	fit := 0
	for ; fit < len(hosts); fit++ {
		if h := hosts[fit]; packs(h) && packedSize(count+1) <= room {
			count++
			before[int(byte(h.Lo>>24))+1]++
		} else if room -= TipSize(h); packedSize(count) <= room {
			plain = append(plain, h)
		} else {
			break
		}
	}
	if plainFit(hosts) >= fit {
		return AppendTips(b, hosts)
	}
	for i := range firstBytes {
		before[i+1] += before[i]
	}
	b = order.AppendUint16(order.AppendUint16(append(b, packedMark), port), uint16(count))
	start := len(b)
	b = append(b, zeros[:packedSize(count)-packedHeader]...)
	tails, steps := b[start:], b[start+tailSize*count:]
	for _, h := range hosts[:fit] {
		if first := int(byte(h.Lo >> 24)); packs(h) {
			i := before[first]
			before[first]++
			copy(tails[tailSize*i:], []byte{byte(h.Lo >> 16), byte(h.Lo >> 8), byte(h.Lo)})
			steps[(i+first)/8] |= 1 << ((i + first) % 8)
		}
	}
	return AppendTips(b, plain)
}

// commonPort returns the port of most of the hosts, if there is one, by Boyer and Moore's vote.
func commonPort(hosts []prefix.Host) (port uint16) {
	lead := 0
	for _, h := range hosts {
		switch {
		case lead == 0:
			port, lead = h.Port, 1
		case h.Port == port:
			lead++
		default:
			lead--
		}
	}
	return port
}

// split returns the packed and the plain part of a list. Both are nil if it ends
// inside the first.
func (t Tips) split() (packed, plain []byte) {
	if len(t) == 0 || t[0] != packedMark {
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
