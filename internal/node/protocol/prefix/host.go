// Package prefix decides what an address is worth.
//
// An attacker wants one machine to count many times. So every spelling of an
// address becomes one [Host], and one function, [Rules.Of], maps a host to the
// group that it shares with its neighbours. Samples are fair between groups.
package prefix

import (
	"encoding/binary"
	"net/netip"
)

// mapped4 is what precedes an IPv4 address in the low half of an IPv6 one.
const mapped4 = 0xffff

// Host is a UDP endpoint in canonical form: IPv4 is held as ::ffff:a.b.c.d, and
// zones are dropped. Unlike netip.AddrPort it holds no pointer, so tables of
// hosts cost the garbage collector nothing. The zero Host means "none".
type Host struct {
	Hi, Lo uint64
	Port   uint16
}

// From returns the canonical form of an endpoint.
func From(endpoint netip.AddrPort) Host {
	if !endpoint.Addr().IsValid() {
		return Host{}
	}
	b := endpoint.Addr().As16()
	return Host{binary.BigEndian.Uint64(b[:8]), binary.BigEndian.Uint64(b[8:]), endpoint.Port()}
}

// Parse reads "ip:port" or "[ip]:port".
func Parse(text string) (Host, error) {
	endpoint, err := netip.ParseAddrPort(text)
	return From(endpoint), err
}

// V4 builds an IPv4 host from its address as a big-endian number.
func V4(addr uint32, port uint16) Host {
	return Host{Lo: mapped4<<32 | uint64(addr), Port: port}
}

// IsZero reports whether h is the zero Host.
func (h Host) IsZero() bool { return h == Host{} }

// Is4 reports whether h is an IPv4 endpoint. Its address is then uint32(h.Lo).
func (h Host) Is4() bool { return h.Hi == 0 && h.Lo>>32 == mapped4 }

// Addr returns the IP address, with IPv4 in its four-byte form.
func (h Host) Addr() netip.Addr {
	if h.Is4() {
		var b [4]byte
		binary.BigEndian.PutUint32(b[:], uint32(h.Lo))
		return netip.AddrFrom4(b)
	}
	var b [16]byte
	binary.BigEndian.PutUint64(b[:8], h.Hi)
	binary.BigEndian.PutUint64(b[8:], h.Lo)
	return netip.AddrFrom16(b)
}

// AddrPort returns h as a standard endpoint, which is invalid for the zero Host.
func (h Host) AddrPort() netip.AddrPort {
	if h.IsZero() {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(h.Addr(), h.Port)
}

func (h Host) String() string { return h.AddrPort().String() }

// Subnet identifies the host's IPv4 /24 or IPv6 /48. Its low byte is the
// subnet's position among 256 neighbours.
func (h Host) Subnet() uint64 {
	if h.Is4() {
		return 1<<48 | uint64(uint32(h.Lo)>>8)
	}
	return h.Hi >> 16
}

// AnyPort stands for all the ports of the host's IP address.
func (h Host) AnyPort() Host { return Host{Hi: h.Hi, Lo: h.Lo} }
