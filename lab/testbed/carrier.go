package testbed

import (
	"net/netip"

	"github.com/tessellate/peersample/internal/node/host/udp"
)

const batchSize = 32

// carrier moves letters over one real socket.
type carrier struct {
	header
	socket  *udp.Socket
	in      [batchSize]udp.Packet
	out     []udp.Packet
	payload []byte
	// sender is the header of the datagram being received.
	sender header
}

// fromAfar reports whether the datagram being received comes from another host of those given.
func (c *carrier) fromAfar(hosts int) bool {
	return c.sender.host != c.host && int(c.sender.host) < hosts
}

// listen opens a carrier that takes datagrams of up to size bytes.
func listen(addr netip.AddrPort, h header, size int) (*carrier, error) {
	socket, err := udp.Listen(addr, size)
	return &carrier{header: h, socket: socket}, err
}

// send queues a packet, in a datagram of its own, for the real socket at via.
func (c *carrier) send(via netip.AddrPort, e *envelope, packet []byte) {
	// If payload moves as it grows, earlier datagrams keep the old array alive.
	start := len(c.payload)
	c.payload = appendLetter(c.append(c.payload), e, packet, len(packet))
	c.queue(via, c.payload[start:])
}

// forward queues a datagram of letters that are already encoded.
func (c *carrier) forward(via netip.AddrPort, letters []byte) {
	start := len(c.payload)
	c.payload = append(c.append(c.payload), letters...)
	c.queue(via, c.payload[start:])
}

// queue takes a whole datagram, which must stay unchanged until the next flush.
func (c *carrier) queue(via netip.AddrPort, datagram []byte) {
	c.out = append(c.out, udp.Packet{Remote: via, Data: datagram})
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
		if h, letters, ok := cutHeader(c.in[i].Data); ok && h.mark == c.mark {
			c.sender = h
			eachLetter(letters, use)
		}
	}
	return n == batchSize, err
}

func eachLetter(b []byte, use func(letter)) {
	for l, rest := cutLetter(b); l != nil; l, rest = cutLetter(rest) {
		use(l)
	}
}
