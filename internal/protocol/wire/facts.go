package wire

// An Answer can state two facts about its sender:
//
//	clock(4) size(2)
//
// They take no room, so an Answer still never outgrows its Challenge. They are XORed into the header's mark of the
// network, which an Answer does not need: its token shows which Challenge it answers, and its signature covers the network.
// Only a Challenge with WantsFacts gets them, and a sender that states none leaves the mark as it is.
//
// They are not signed. Only the peer, or whoever is on the path to it, has the token, and that one could as well answer with a key of its own.

// Facts are what a peer states of itself. Zero is not stated.
type Facts struct {
	// Clock counts ClockTicks a second on a clock that never leaps, and wraps. It starts from the date, as Unix time.
	Clock uint32
	// Size is the most prefixes that the peer has itself seen hold, in the Unit that the Challenge named.
	Size uint16
}

// ClockTicks make a second.
const ClockTicks = 8

// Unit tells one way of counting prefixes from another. It comes before a Challenge's edition.
type Unit uint64

const unitSize = 8

// mask turns the network's mark into that of an Answer with these facts.
func (f Facts) mask(mark []byte) {
	order.PutUint32(mark, order.Uint32(mark)^f.Clock)
	order.PutUint16(mark[4:], order.Uint16(mark[4:])^f.Size)
}

func (n *Network) readFacts(mark []byte) Facts {
	return Facts{Clock: order.Uint32(mark) ^ order.Uint32(n.digest[:]), Size: order.Uint16(mark[4:]) ^ order.Uint16(n.digest[4:])}
}
