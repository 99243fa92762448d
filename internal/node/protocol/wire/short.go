package wire

import "github.com/tessellate/peersample/internal/node/protocol/prefix"

// A challenger that has kept a key or a chain for its peer needs neither an ID nor a signature. Both packets are
// then short. They have the kinds and the header of the long ones, and are told from those by their size:
//
//	Challenge  nonce(8) ticket(16) terms(8) edition(8) target, zeros
//	Answer     nonce(8) tag(16) service port(2) observed, service key(0..64)
//
// With a chain, the ticket and the tag are its links. Here a host is its size(1), and then 6 bytes for IPv4 or else 18.
const (
	shortEditionSize   = 8
	shortChallengeHead = headerSize + ShortNonce + len(Ticket{}) + termsSize + shortEditionSize
	shortAnswerHead    = headerSize + ShortNonce + len(Tag{}) + 2
	// LeastChallenge is more than the Cookie that it may get.
	LeastChallenge = shortChallengeHead + 1 + host4Size
	// maxShort is less than AnswerSize.
	maxShort = shortAnswerHead + 1 + hostSize + MaxServiceKey
)

// Tag stands for the signature in a short Answer.
type Tag [16]byte

// Short returns the part of a nonce that short packets and sealed polls carry.
func (n Nonce) Short() Nonce {
	clear(n[ShortNonce:])
	return n
}

// Short returns the part of an edition that a short Challenge carries: its serial, and the end of its digest.
func (e Edition) Short() Edition {
	clear(e.Digest[:editionSize-shortEditionSize])
	return e
}

// ShortAnswerSize returns the size of a short Answer to a caller, from a node whose service key has so many bytes.
func ShortAnswerSize(caller prefix.Host, serviceKey int) int {
	return shortAnswerHead + 1 + TipSize(caller) + serviceKey
}

// appendShort appends what follows the header, which began at start.
func appendShort(b []byte, start int, p *Packet) []byte {
	b = append(b, p.Nonce[:ShortNonce]...)
	if p.Kind == Answer {
		b = order.AppendUint16(append(b, p.Tag[:]...), p.ServicePort)
		return append(appendShortHost(b, p.Host), p.ServiceKey...)
	}
	b = order.AppendUint32(appendTerms(append(b, p.Ticket[:]...), p.Terms), p.Edition.Serial)
	b = appendShortHost(append(b, p.Edition.Digest[editionSize-shortEditionSize:]...), p.Host)
	return append(b, zeros[:max(0, start+p.Room-len(b))]...)
}

// parseShort reads what follows the header.
func parseShort(b []byte, p *Packet) error {
	head := shortChallengeHead
	if p.Kind == Answer {
		head = shortAnswerHead
	}
	host, rest, ok := readShortHost(b[min(head, len(b)):])
	if !ok || p.Kind == Answer && len(rest) > MaxServiceKey {
		return ErrMalformed
	}
	p.Host, p.Nonce, p.Room = host, Nonce(b[headerSize:]).Short(), len(b)
	if b = b[headerSize+ShortNonce:]; p.Kind == Answer {
		p.Tag, p.ServicePort, p.ServiceKey, p.Path = Tag(b), order.Uint16(b[len(Tag{}):]), rest, nil
		return nil
	}
	p.Ticket, b = Ticket(b), b[len(Ticket{}):]
	p.Share, p.Terms, p.Edition = Share{}, readTerms(b), Edition{Serial: order.Uint32(b[termsSize:])}
	copy(p.Edition.Digest[editionSize-shortEditionSize:], b[termsSize+serialSize:])
	return nil
}

func appendShortHost(b []byte, h prefix.Host) []byte {
	if b = append(b, byte(TipSize(h))); h.Is4() {
		return order.AppendUint16(order.AppendUint32(b, uint32(h.Lo)), h.Port)
	}
	return AppendHost(b, h)
}

func readShortHost(b []byte) (h prefix.Host, rest []byte, ok bool) {
	switch {
	case len(b) > host4Size && b[0] == host4Size:
		return prefix.V4(order.Uint32(b[1:]), order.Uint16(b[5:])), b[1+host4Size:], true
	case len(b) > hostSize && b[0] == hostSize:
		h = readHost(b[1:])
		return h, b[1+hostSize:], !h.Is4()
	}
	return h, nil, false
}
