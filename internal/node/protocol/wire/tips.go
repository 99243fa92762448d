package wire

import (
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Tips is an encoded address list. It stays encoded until it is wanted, so that
// an unrequested list costs nothing and one list can serve many replies.
type Tips []byte

// TipSize returns how much of TipRoom the host takes.
func TipSize(h prefix.Host) int {
	if h.Is4() {
		return host4Size
	}
	return hostSize
}

// plainFit returns how many of the hosts, from the first, fit in a plain list.
func plainFit(hosts []prefix.Host, room int) int {
	for i, h := range hosts {
		room -= TipSize(h)
		if room < 0 {
			return i
		}
	}
	return len(hosts)
}

// AppendTips encodes the longest run of hosts, from the first, that fits in one
// packet, and appends it to b.
func AppendTips(b []byte, hosts []prefix.Host) Tips {
	hosts = hosts[:plainFit(hosts, TipRoom)]
	count := len(b)
	b = append(b, 0)
	for _, h := range hosts {
		if h.Is4() {
			b = order.AppendUint16(order.AppendUint32(b, uint32(h.Lo)), h.Port)
			b[count]++
		}
	}
	for _, h := range hosts {
		if !h.Is4() {
			b = AppendHost(b, h)
		}
	}
	return b
}

func (t Tips) wellSized() bool {
	_, plain := t.split()
	if len(plain) == 0 {
		return false
	}
	rest := len(plain) - 1 - host4Size*int(plain[0])
	return rest >= 0 && rest%hostSize == 0
}

// AppendHosts decodes a list made by Parse, AppendTips or AppendList.
func (t Tips) AppendHosts(hosts []prefix.Host) []prefix.Host {
	packed, plain := t.split()
	if packed != nil {
		hosts = appendUnpacked(hosts, packed)
	}
	count, b := plain[0], plain[1:]
	for range count {
		hosts, b = append(hosts, prefix.V4(order.Uint32(b), order.Uint16(b[4:]))), b[host4Size:]
	}
	for ; len(b) > 0; b = b[hostSize:] {
		hosts = append(hosts, readHost(b))
	}
	return hosts
}

// A network's prefixes are divided into sectors, of which each node keeps the one that its own prefix is in.
const (
	// Sector (Pull, with Crawl and Long): the sender wants the live hosts of the receiver's sector.
	Sector Flags = 0x20
	// SectorShare prefixes of the floor make a sector. A network is a quarter larger than
	// its floor, so a sector and some 60 other hosts then fill a packed list.
	SectorShare = 240
)

// Sectors returns the number of sectors in a network with this floor.
func Sectors(floor int) int { return max(1, (floor+SectorShare/2)/SectorShare) }

// SectorOf returns which of so many sectors a host is in. Only the rules' lengths count, as they are the same on all nodes.
func SectorOf(rules *prefix.Rules, h prefix.Host, sectors int) int {
	// Multiples of 2^64 over the golden ratio spread neighbouring prefixes evenly.
	const golden = 0x9e3779b97f4a7c15
	byLength := prefix.Rules{Bits4: rules.Bits4, Bits6: rules.Bits6}
	return keyed.Below(uint64(byLength.Of(h))*golden, sectors)
}
