package testbed

import (
	"net/netip"

	"github.com/tessellate/peersample/internal/udp"
)

const batchSize = 32

// carrier moves letters over one real socket.
type carrier struct {
	mark    uint32
	socket  *udp.Socket
	in      [batchSize]udp.Packet
	out     []udp.Packet
	payload []byte
}

func listen(addr netip.AddrPort, mark uint32) (*carrier, error) {
	socket, err := udp.Listen(addr, maxDatagram)
	return &carrier{mark: mark, socket: socket}, err
}

// send queues a packet, in a datagram of its own, for the real socket at via.
func (c *carrier) send(via netip.AddrPort, e *envelope, packet []byte) {
	// If payload moves as it grows, earlier datagrams keep the old array alive.
	start := len(c.payload)
	c.payload = appendLetter(le.AppendUint32(c.payload, c.mark), e, packet, len(packet))
	if c.out = append(c.out, udp.Packet{Remote: via, Data: c.payload[start:]}); len(c.out) == batchSize {
		c.flush()
	}
}

func (c *carrier) flush() {
	_, _ = c.socket.WriteBatch(c.out) // a real network may lose packets too
	c.out, c.payload = c.out[:0], c.payload[:0]
}

// receive passes the letters of one batch to use, and reports whether more may
// be waiting. It drops the datagrams of other runs.
func (c *carrier) receive(use func(letter)) (more bool, err error) {
	n, err := c.socket.ReadBatch(c.in[:])
	for i := range n {
		if b := c.in[i].Data; len(b) >= markSize && le.Uint32(b) == c.mark {
			eachLetter(b[markSize:], use)
		}
	}
	return n == batchSize, err
}

func eachLetter(b []byte, use func(letter)) {
	for l, rest := cutLetter(b); l != nil; l, rest = cutLetter(rest) {
		use(l)
	}
}
