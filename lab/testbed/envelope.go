package testbed

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/udp"
	"github.com/tessellate/peersample/internal/wire"
)

// envelope is what precedes each emulated packet in a real datagram:
//
//	run(4) hostile(1) due(8) from(18) to(18)
type envelope struct {
	// hostile says that the attackers sent the packet, whatever from claims.
	hostile bool
	// due is when the packet arrives, on the run's clock.
	due      time.Duration
	from, to prefix.Host
}

const (
	hostSize     = 18
	envelopeSize = 13 + 2*hostSize
	// maxDatagram leaves room for a packet that is too long, which the node must see as such.
	maxDatagram = envelopeSize + wire.MaxPacket + 1
	batchSize   = 64
)

var le = binary.LittleEndian

func (e *envelope) appendTo(b []byte, run uint32) []byte {
	b = append(le.AppendUint32(b, run), 0)
	if e.hostile {
		b[len(b)-1] = 1
	}
	return appendHost(appendHost(le.AppendUint64(b, uint64(e.due)), e.from), e.to)
}

// openEnvelope splits a datagram. It refuses one of another run.
func openEnvelope(b []byte, run uint32) (e envelope, packet []byte, ok bool) {
	if len(b) < envelopeSize || le.Uint32(b) != run {
		return e, nil, false
	}
	return envelope{b[4] != 0, time.Duration(le.Uint64(b[5:])), readHost(b[13:]), readHost(b[13+hostSize:])}, b[envelopeSize:], true
}

func appendHost(b []byte, h prefix.Host) []byte {
	return le.AppendUint16(le.AppendUint64(le.AppendUint64(b, h.Hi), h.Lo), h.Port)
}

func readHost(b []byte) prefix.Host {
	return prefix.Host{Hi: le.Uint64(b), Lo: le.Uint64(b[8:]), Port: le.Uint16(b[16:])}
}

// carrier moves enveloped packets over one real socket.
type carrier struct {
	run     uint32
	socket  *udp.Socket
	in      [batchSize]udp.Packet
	out     []udp.Packet
	payload []byte
}

func listen(addr netip.AddrPort, run uint32) (*carrier, error) {
	socket, err := udp.Listen(addr, maxDatagram)
	return &carrier{run: run, socket: socket, payload: make([]byte, 0, batchSize*maxDatagram)}, err
}

// send queues a packet for the real socket at via.
func (c *carrier) send(via netip.AddrPort, e *envelope, packet []byte) {
	start := len(c.payload)
	c.payload = append(e.appendTo(c.payload, c.run), packet...)
	if c.out = append(c.out, udp.Packet{Remote: via, Data: c.payload[start:]}); len(c.out) == batchSize {
		c.flush()
	}
}

func (c *carrier) flush() {
	_, _ = c.socket.WriteBatch(c.out) // a real network may lose packets too
	c.out, c.payload = c.out[:0], c.payload[:0]
}

// receive passes one batch of packets to use, and reports whether more may be waiting.
func (c *carrier) receive(use func(e envelope, packet []byte)) (more bool, err error) {
	n, err := c.socket.ReadBatch(c.in[:])
	for i := range n {
		if e, packet, ok := openEnvelope(c.in[i].Data, c.run); ok {
			use(e, packet)
		}
	}
	return n == batchSize, err
}
