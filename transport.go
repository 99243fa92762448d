package peersample

import (
	"context"
	"net/netip"

	"github.com/tessellate/peersample/internal/host/udp"
)

// Packet is one datagram: its Remote and Local addresses (netip.AddrPort) and
// its Data. A zero Local on a packet to write leaves the choice to the transport.
// On a packet read it stands for LocalAddr, which must then be no wildcard.
type Packet = udp.Packet

// Transport carries a node's packets in place of a UDP socket. The node reads
// it every 250 to 750 ms, every 31 to 60 ms while it votes, and every 4 ms while a call of Votes,
// or of Poll with a quorum, is open. It reads and writes from one goroutine, so no method may block.
//
// The node reads sooner under load, assuming room for 192 waiting packets. A
// transport with more can say so with a method Capacity() int, and save wake-ups.
type Transport interface {
	// ReadBatch fills packets with those that have arrived and returns how many.
	// A count below len(packets) means that none is left. Each Data belongs to
	// the transport and must stay unchanged until the next ReadBatch.
	ReadBatch(packets []Packet) (int, error)
	// WriteBatch sends packets and returns how many it took. It must copy any
	// Data that it keeps. The node counts the others as lost and does not retry.
	WriteBatch(packets []Packet) (int, error)
	// LocalAddr is the bound address, whose IP may be a wildcard.
	LocalAddr() netip.AddrPort
	// Close is called once, after the last read and write.
	Close() error
}

// Resolver looks up host names. A *net.Resolver is one.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}
