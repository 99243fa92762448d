package testbed

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A real datagram is a header and any number of letters. A letter is an
// emulated packet in its envelope:
//
//	due(4) flags and size(2) stored(2) from(6) to(6) packet(stored) [from(12) to(12)]
//
// A packet is size bytes long. Those that are not stored are zeros. Only a wide
// letter, which has an IPv6 address, ends in the upper bytes of its addresses.
const (
	headerSize   = 7
	envelopeSize = 20
	upperSize    = 12

	hostileFlag = 1 << 15
	wideFlag    = 1 << 14
	keyFlag     = 1 << 13
	sizeMask    = keyFlag - 1
	// dueUnit lets four bytes cover the longest run.
	dueUnit = 50 * time.Microsecond

	// maxPacket leaves room for a packet that is too long, which a node must see as such.
	maxPacket   = wire.MaxPacket + 1
	maxDatagram = headerSize + envelopeSize + maxPacket + 2*upperSize
	// maxParcel is the size of a datagram between uplinks that relay.
	maxParcel = 16_000
)

// header says which run a datagram belongs to, and which host sent it.
type header struct {
	mark uint32
	host uint16
	// burst is the ticks until an uplink's next burst.
	burst uint8
}

// noHost is the sender of datagrams that cross no link.
const noHost = 1<<16 - 1

func (h header) append(b []byte) []byte {
	return append(le.AppendUint16(le.AppendUint32(b, h.mark), h.host), h.burst)
}

func cutHeader(b []byte) (h header, letters []byte, ok bool) {
	if len(b) < headerSize {
		return h, nil, false
	}
	return header{le.Uint32(b), le.Uint16(b[4:]), b[6]}, b[headerSize:], true
}

var le = binary.LittleEndian

type envelope struct {
	// due is when the packet arrives, on the run's clock.
	due time.Duration
	// hostile says that the attackers sent the packet, whatever from claims.
	// Their genuine answers, which need no check, are not marked.
	hostile bool
	// keyed says that the packet, a fake's short answer, is followed by the key under which it was made.
	keyed    bool
	from, to prefix.Host
}

func (e *envelope) wide() bool { return !e.from.Is4() || !e.to.Is4() }

// letterSize returns that of a letter which stores so many bytes.
func letterSize(stored int, wide bool) int {
	if wide {
		stored += 2 * upperSize
	}
	return envelopeSize + stored
}

// appendLetter appends a letter that stores the first bytes of packet.
func appendLetter(b []byte, e *envelope, packet []byte, stored int) []byte {
	size := uint16(len(packet))
	if e.hostile {
		size |= hostileFlag
	}
	if e.keyed {
		size |= keyFlag
	}
	if e.wide() {
		size |= wideFlag
	}
	b = le.AppendUint32(b, uint32((e.due+dueUnit-1)/dueUnit))
	b = le.AppendUint16(le.AppendUint16(b, size), uint16(stored))
	b = append(appendLower(appendLower(b, e.from), e.to), packet[:stored]...)
	if e.wide() {
		b = appendUpper(appendUpper(b, e.from), e.to)
	}
	return b
}

func appendLower(b []byte, h prefix.Host) []byte {
	return le.AppendUint16(le.AppendUint32(b, uint32(h.Lo)), h.Port)
}

func appendUpper(b []byte, h prefix.Host) []byte {
	return le.AppendUint32(le.AppendUint64(b, h.Hi), uint32(h.Lo>>32))
}

var zeros [maxPacket]byte

// unpadded returns how much of a packet must be stored. It looks only for the
// padding of requests, which starts within their first bytes.
func unpadded(packet []byte) int {
	const head = wire.PingSize
	if len(packet) > head && bytes.Equal(packet[head:], zeros[head:len(packet)]) {
		return head
	}
	return len(packet)
}

// letter is an encoded letter, known to be whole.
type letter []byte

// cutLetter splits off the first letter of b. It returns nil if there is no whole one.
func cutLetter(b []byte) (first letter, rest []byte) {
	if len(b) < envelopeSize {
		return nil, nil
	}
	l := letter(b)
	end := letterSize(l.stored(), l.has(wideFlag))
	if l.size() > maxPacket || l.stored() > l.size() || len(b) < end {
		return nil, nil
	}
	return b[:end], b[end:]
}

func (l letter) due() time.Duration   { return time.Duration(le.Uint32(l)) * dueUnit }
func (l letter) has(flag uint16) bool { return le.Uint16(l[4:])&flag != 0 }
func (l letter) size() int            { return int(le.Uint16(l[4:]) & sizeMask) }
func (l letter) stored() int          { return int(le.Uint16(l[6:])) }
func (l letter) from() prefix.Host    { return l.host(l[8:], 2*upperSize) }
func (l letter) to() prefix.Host      { return l.host(l[14:], upperSize) }

// host reads an address whose upper bytes, if it has any, begin so far before the letter's end.
func (l letter) host(lower []byte, beforeEnd int) prefix.Host {
	h := prefix.V4(le.Uint32(lower), le.Uint16(lower[4:]))
	if l.has(wideFlag) {
		upper := l[len(l)-beforeEnd:]
		h.Hi, h.Lo = le.Uint64(upper), uint64(le.Uint32(upper[8:]))<<32|uint64(uint32(h.Lo))
	}
	return h
}

// open returns the envelope, and the packet, which it puts in room with its padding.
func (l letter) open(room *[maxPacket]byte) (envelope, []byte) {
	packet := room[:l.size()]
	clear(packet[copy(packet, l[envelopeSize:][:l.stored()]):])
	return envelope{l.due(), l.has(hostileFlag), l.has(keyFlag), l.from(), l.to()}, packet
}

// packer makes the shortest letter of a packet, which is good until the next.
type packer []byte

func (p *packer) pack(e *envelope, packet []byte) letter {
	*p = appendLetter((*p)[:0], e, packet, unpadded(packet))
	return letter(*p)
}
