package testbed

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// A real datagram is a header and any number of letters. A letter is an
// emulated packet in its envelope:
//
//	due(8) hostile(1) size(2) stored(2) from(18) to(18) packet(stored)
//
// A packet is size bytes long. Those that are not stored are zeros.
const (
	headerSize   = 6
	hostSize     = 18
	envelopeSize = 13 + 2*hostSize
	// maxPacket leaves room for a packet that is too long, which a node must see as such.
	maxPacket   = wire.MaxPacket + 1
	maxDatagram = headerSize + envelopeSize + maxPacket
	// maxParcel is the size of a datagram to the attackers or an uplink. It leaves its host only with Config.Relay.
	maxParcel = 16_000
	// maxFloodParcel is smaller, since every node needs room for a batch of them.
	maxFloodParcel = 5000
)

// header says which run a datagram belongs to, and which host sent it.
type header struct {
	mark uint32
	host uint16
}

// noHost is the sender of datagrams that cross no link, or were counted when they did.
const noHost = 1<<16 - 1

func (h header) append(b []byte) []byte { return le.AppendUint16(le.AppendUint32(b, h.mark), h.host) }

func cutHeader(b []byte) (h header, letters []byte, ok bool) {
	if len(b) < headerSize {
		return h, nil, false
	}
	return header{le.Uint32(b), le.Uint16(b[4:])}, b[headerSize:], true
}

var le = binary.LittleEndian

type envelope struct {
	// due is when the packet arrives, on the run's clock.
	due time.Duration
	// hostile says that the attackers sent the packet, whatever from claims.
	// Their genuine answers, which need no check, are not marked.
	hostile  bool
	from, to prefix.Host
}

// appendLetter appends a letter that stores the first bytes of packet.
func appendLetter(b []byte, e *envelope, packet []byte, stored int) []byte {
	b = append(le.AppendUint64(b, uint64(e.due)), 0)
	if e.hostile {
		b[len(b)-1] = 1
	}
	b = le.AppendUint16(le.AppendUint16(b, uint16(len(packet))), uint16(stored))
	return append(appendHost(appendHost(b, e.from), e.to), packet[:stored]...)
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
	size, stored := int(le.Uint16(b[9:])), int(le.Uint16(b[11:]))
	if size > maxPacket || stored > size || len(b) < envelopeSize+stored {
		return nil, nil
	}
	return b[:envelopeSize+stored], b[envelopeSize+stored:]
}

func (l letter) due() time.Duration { return time.Duration(le.Uint64(l)) }

func (l letter) to() prefix.Host { return readHost(l[13+hostSize:]) }

// open returns the envelope, and the packet, which it puts in room with its padding.
func (l letter) open(room *[maxPacket]byte) (envelope, []byte) {
	packet := room[:le.Uint16(l[9:])]
	clear(packet[copy(packet, l[envelopeSize:]):])
	return envelope{l.due(), l[8] != 0, readHost(l[13:]), l.to()}, packet
}

func appendHost(b []byte, h prefix.Host) []byte {
	return le.AppendUint16(le.AppendUint64(le.AppendUint64(b, h.Hi), h.Lo), h.Port)
}

func readHost(b []byte) prefix.Host {
	return prefix.Host{Hi: le.Uint64(b), Lo: le.Uint64(b[8:]), Port: le.Uint16(b[16:])}
}
