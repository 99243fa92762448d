// Package udp is a UDP socket that is read in batches and never blocks.
//
// A node gets some fifty packets a second, and waking a Go process costs more
// than handling one of them. On Linux the socket is therefore kept out of the
// runtime's poller: packets wait in the kernel until the owner next asks, and
// move in one recvmmsg or sendmmsg call. Other systems (and Linux, with the
// build tag portableudp) get the same interface on top of package net.
//
// One goroutine may read while another writes. Inspect, Separate, Expect and Merge count as
// reading, and Close must not overlap either.
package udp

import "net/netip"

// Packet is one datagram. IPv4 addresses are never in their mapped IPv6 form.
type Packet struct {
	// Remote is the source of a packet read, or the destination of one to write.
	Remote netip.AddrPort
	// Local is the address that a packet read was sent to, or the one that a
	// packet to write should leave from. The zero value leaves it to the system.
	Local netip.AddrPort
	// Data is the payload.
	Data []byte
}

// Shape tells one kind of packet from others, by its size and its second byte.
type Shape struct {
	Least, Most int
	Second      byte
}

// bufferBytes is the kernel buffer asked for in each direction. It costs memory
// only while full, and the system may grant less (net.core.rmem_max on Linux).
const bufferBytes = 4 << 20

func unmap(a netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(a.Addr().Unmap(), a.Port())
}
