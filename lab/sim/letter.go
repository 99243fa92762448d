package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// envelope is what the network knows about a packet in flight.
type envelope struct {
	arrival time.Duration
	// order breaks ties in arrival. It is the sending station and its count of
	// packets, so it does not depend on which worker carried the packet.
	order uint64
	from  prefix.Host
	// node and port are the destination: an index in the plan, and the outside port.
	node    int
	port    uint16
	hostile bool
}

// letter is an envelope and its packet as plain bytes, which the garbage
// collector need not scan. It may run on into the letters after it.
//
//	0         8       16     20             36          38     40     42       44
//	| arrival | order | node | from: Hi, Lo | from port | port | size | stored | packet
//
// The top bit of node marks a hostile letter.
type letter []byte

const (
	letterHead = 44
	hostileBit = 1 << 31
	// unpadded is enough of any request to hold all but its padding, which is not stored.
	unpadded = 68
)

var (
	le    = binary.LittleEndian
	zeros [wire.MaxPacket]byte
)

func appendLetter(b []byte, e *envelope, packet []byte) []byte {
	stored := packet
	if len(packet) > unpadded && bytes.HasPrefix(zeros[unpadded:], packet[unpadded:]) {
		stored = packet[:unpadded]
	}
	node := uint32(e.node)
	if e.hostile {
		node |= hostileBit
	}
	b = append(b, make([]byte, letterHead)...)
	head := (*[letterHead]byte)(b[len(b)-letterHead:])
	le.PutUint64(head[0:], uint64(e.arrival))
	le.PutUint64(head[8:], e.order)
	le.PutUint32(head[16:], node)
	le.PutUint64(head[20:], e.from.Hi)
	le.PutUint64(head[28:], e.from.Lo)
	le.PutUint16(head[36:], e.from.Port)
	le.PutUint16(head[38:], e.port)
	le.PutUint16(head[40:], uint16(len(packet)))
	le.PutUint16(head[42:], uint16(len(stored)))
	return append(b, stored...)
}

func (l letter) arrival() time.Duration { return time.Duration(le.Uint64(l)) }
func (l letter) node() int              { return int(le.Uint32(l[16:]) &^ hostileBit) }
func (l letter) hostile() bool          { return le.Uint32(l[16:])&hostileBit != 0 }
func (l letter) port() uint16           { return le.Uint16(l[38:]) }
func (l letter) size() int              { return int(le.Uint16(l[40:])) }

func (l letter) from() prefix.Host {
	return prefix.Host{Hi: le.Uint64(l[20:]), Lo: le.Uint64(l[28:]), Port: le.Uint16(l[36:])}
}

// cut parts the first letter from those after it.
func (l letter) cut() (first, rest letter) {
	end := letterHead + int(le.Uint16(l[42:]))
	return l[:end], l[end:]
}

// packet returns the packet of a letter that has been cut. It restores padding
// in pad, which must be zero after its first bytes, and stays so.
func (l letter) packet(pad *[wire.MaxPacket]byte) []byte {
	stored := l[letterHead:]
	if len(stored) == l.size() {
		return stored
	}
	*(*[unpadded]byte)(pad[:]) = [unpadded]byte(stored)
	return pad[:l.size()]
}

func byArrival(a, b letter) int {
	if a.arrival() != b.arrival() {
		return cmp.Compare(a.arrival(), b.arrival())
	}
	return cmp.Compare(le.Uint64(a[8:]), le.Uint64(b[8:]))
}
