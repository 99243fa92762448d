package wire

// An Answer can state two facts about its sender:
//
//	clock(4) size(2)
//
// They take no room, so an Answer still never outgrows its Challenge. They are XORed into the header's mark of the
// network, which an Answer does not need: its nonce shows which Challenge it answers, and its signature covers the network.
// Only a Challenge with WantsFacts gets them, and a sender that states none leaves the mark as it is.
//
// They are not signed. Only the peer, or whoever is on the path to it, has the nonce, and that one could as well answer with a key of its own.

// Facts are what a peer states of itself. Zero is not stated.
type Facts struct {
	// Clock counts ClockTicks a second on a clock that never leaps, and wraps. It starts from the date, as Unix time.
	Clock uint32
	// Size is the most prefixes that the peer has itself seen hold, if that meets the Terms of the Challenge.
	Size uint16
}

// ClockTicks make a second.
const ClockTicks = 8

// Terms say which sizes a challenger has a use for. They come before its edition.
type Terms struct {
	// Unit tells one way of counting prefixes from another.
	Unit uint32
	// ShrunkAt is that of its network's file. A peer that has yet to hear of that loss would state a size from before.
	ShrunkAt uint32
}

const termsSize = 8

func appendTerms(b []byte, t Terms) []byte {
	return order.AppendUint32(order.AppendUint32(b, t.Unit), t.ShrunkAt)
}

func readTerms(b []byte) Terms { return Terms{order.Uint32(b), order.Uint32(b[4:])} }

// mask turns the network's mark into that of an Answer with these facts.
func (f Facts) mask(mark []byte) {
	order.PutUint32(mark, order.Uint32(mark)^f.Clock)
	order.PutUint16(mark[4:], order.Uint16(mark[4:])^f.Size)
}

func (n *Network) readFacts(mark []byte) Facts {
	return Facts{Clock: order.Uint32(mark) ^ order.Uint32(n.digest[:]), Size: order.Uint16(mark[4:]) ^ order.Uint16(n.digest[4:])}
}
