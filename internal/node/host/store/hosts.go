package store

import (
	"fmt"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	host4Size = 1 + 4 + 2
	host6Size = 1 + 16 + 2
	// maxHosts is more than a node remembers.
	maxHosts = 1 << 20
)

// Hosts is a list in the form of the memory file, where each host is 4 address(4) port(2), or 6 address(16) port(2).
// A full memory takes over a megabyte as a slice of hosts, which would make the collector run at every save.
type Hosts []byte

// NewHosts returns an empty list, with room for so many IPv4 hosts.
func NewHosts(count int) Hosts { return make(Hosts, 0, count*host4Size) }

// Append adds a host.
func (b Hosts) Append(h prefix.Host) Hosts {
	if h.Is4() {
		b = order.AppendUint32(append(b, 4), uint32(h.Lo))
	} else {
		b = order.AppendUint64(order.AppendUint64(append(b, 6), h.Hi), h.Lo)
	}
	return order.AppendUint16(b, h.Port)
}

// Unpack returns the hosts in their order.
func (b Hosts) Unpack() []prefix.Host {
	return slices.AppendSeq(make([]prefix.Host, 0, len(b)/host4Size), b.All)
}

// All yields the hosts in their order.
func (b Hosts) All(yield func(prefix.Host) bool) {
	more := true
	_ = b.each(func(h prefix.Host) { more = more && yield(h) }) // a list is checked when it is loaded
}

func (b Hosts) each(use func(prefix.Host)) error {
	for count := 0; len(b) > 0; count++ {
		switch {
		case count == maxHosts:
			return fmt.Errorf("%w: it has over %d hosts", errDamaged, maxHosts)
		case b[0] == 4 && len(b) >= host4Size:
			use(prefix.V4(order.Uint32(b[1:]), order.Uint16(b[5:])))
			b = b[host4Size:]
		case b[0] == 6 && len(b) >= host6Size:
			use(prefix.Host{Hi: order.Uint64(b[1:]), Lo: order.Uint64(b[9:]), Port: order.Uint16(b[17:])})
			b = b[host6Size:]
		default:
			return fmt.Errorf("%w: host %d is malformed", errDamaged, count)
		}
	}
	return nil
}
