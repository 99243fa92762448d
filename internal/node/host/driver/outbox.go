package driver

import (
	"slices"

	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// outbox gathers what a core sends, to be written once mu is released. It is
// bounded by what the cores send for one batch and one Advance, and by the open polls.
type outbox struct {
	packets []udp.Packet
	// bytes has their data. Spare takes its place at each drop, since they may be in another order by then.
	bytes, spare []byte
	// calls says that some packet is not a reply.
	calls bool
}

// Room for usualPackets serves a steady node. What a start has needed beyond that is given back.
const usualPackets = 160

// chunkBytes is how much room is added at a time for a burst, such as the queries of large polls.
const chunkBytes = 256 << 10

// Send implements core.Outbox.
func (o *outbox) Send(from, to prefix.Host, packet []byte) {
	o.add(udp.Packet{Remote: to.AddrPort(), Local: from.AddrPort(), Data: packet})
}

// add copies a packet's data.
func (o *outbox) add(p udp.Packet) {
	// If bytes moves as it grows, earlier packets keep the old array alive. So a large one is not copied.
	if cap(o.bytes) >= chunkBytes && len(o.bytes)+len(p.Data) > cap(o.bytes) {
		o.bytes = make([]byte, 0, chunkBytes)
	}
	start := len(o.bytes)
	o.bytes = append(o.bytes, p.Data...)
	p.Data = slices.Clip(o.bytes[start:])
	o.packets = append(o.packets, p)
	o.calls = o.calls || !p.Local.IsValid()
}

// drop removes the first packets, and moves the others to the front.
func (o *outbox) drop(count int) {
	all := o.packets
	defer func() { clear(all[len(o.packets):]) }() // or they would keep their chunks alive
	switch rest := all[count:]; {
	case len(rest) > 0:
		*o = outbox{packets: o.packets[:0], bytes: o.spare[:0], spare: o.bytes}
		for _, p := range rest {
			o.add(p)
		}
	case cap(o.packets) > max(usualPackets, 4*count):
		*o = outbox{}
	default:
		o.packets, o.bytes, o.calls = o.packets[:0], o.bytes[:0], false
	}
}

// moveTo empties the outbox into another.
func (o *outbox) moveTo(other *outbox) {
	if len(other.packets) == 0 {
		*o, *other = *other, *o
		return
	}
	if len(o.packets) > usualPackets { // a copy of a burst would double it
		other.packets, other.calls = append(other.packets, o.packets...), other.calls || o.calls
		*o = outbox{}
		return
	}
	for _, p := range o.packets {
		other.add(p)
	}
	o.drop(len(o.packets))
}
