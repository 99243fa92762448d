package wire

import (
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
)

// Retry has the usual header and a nonce. No query is padded, so one without a valid cookie gets
// only a Retry, which is smaller than any query and has the cookie to ask again with.
const Retry Kind = 10

// The other kinds of a poll are most of a voter's bytes, so they have
// only the header's version and kind. The network is part of their keys. They go on:
//
//	ShareQuery   cookie(8) nonce(8) target(18) share(32) query(0..1,024)
//	TicketQuery  cookie(8) nonce(8) ticket(16) query(0..1,024)
//	KeptQuery    as a TicketQuery, with the ticket of a key that a handshake has left
//	SealedReply  nonce(8) salt(8) box(17..1,073)
//	TaggedReply  nonce(8) flags(1) reply(0..1,024) tag(16), to a KeptQuery
//
// Package seal makes and checks the box and the tag.
const (
	ShareQuery Kind = iota + 14
	TicketQuery
	SealedReply
	KeptQuery
	// OfferQuery is never sent. It is what the box of an Answer replies to, so that no such box is a vote, nor the reverse.
	OfferQuery
	TaggedReply
)

// What a packet says of its sender's part in votes.
const (
	// Standby (Answer, signed): count the sender for the floor, and return it only as far as the floor needs it.
	// (Challenge, and beside Announce): the sender wants no place that another host could have.
	Standby Flags = 0x04
	// Seals (Answer, signed): the sender seals its votes. Release 0.8 asks no other kind of a node that says so.
	Seals Flags = 0x08
)

// Declined (a vote): the sender's application has no reply to this query.
const Declined Flags = 0x01

// Overloaded (a vote): the sender is short of CPU, and asks for fewer polls.
const Overloaded Flags = 0x80

const (
	// MaxPollData is the longest query, and the longest reply. It is the largest
	// round number with which both fit MaxPacket.
	MaxPollData = 1024

	retrySize = headerSize + nonceSize

	// ShortNonce is how much of a Nonce the sealed kinds and short packets carry. The rest is zeros.
	ShortNonce = 8
	// A box has a byte of flags and a tag, and may have a key before the reply.
	leastBox, mostBox = 1 + 16, 1 + 32 + MaxPollData + 16
)

// IsPoll reports whether packets of this kind belong to polls.
func (k Kind) IsPoll() bool { return k.IsQuery() || k.IsVote() || k == Retry }

// IsQuery reports whether packets of this kind ask for a vote.
func (k Kind) IsQuery() bool { return k == ShareQuery || k == TicketQuery || k == KeptQuery }

// HasShare reports whether a query of this kind has a target and a share, in place of a ticket.
func (k Kind) HasShare() bool { return k == ShareQuery || k == OfferQuery }

// IsVote reports whether packets of this kind reply to a query.
func (k Kind) IsVote() bool { return k == SealedReply || k == TaggedReply }

// Share is a caller's public X25519 key.
type Share [32]byte

// Ticket names a key that a caller has been given.
type Ticket [16]byte

// Salt is the responder's part of a box's nonce.
type Salt [8]byte

// PollPacket is any packet of a poll. Its kind decides which fields count.
type PollPacket struct {
	Kind Kind
	// Cookie is the sender's proof in a query, and a fresh one in a Retry.
	Cookie uint64
	Nonce  Nonce
	// Target is the address to which a ShareQuery is sent.
	Target prefix.Host
	Share  Share
	Ticket Ticket
	Salt   Salt
	// Data is the application's query, or all that follows the nonce and any salt of a vote. After ParsePoll it points into the parsed bytes.
	Data []byte
}

// AppendPoll appends the encoding of p.
func (n *Network) AppendPoll(b []byte, p *PollPacket) []byte {
	switch p.Kind {
	case ShareQuery, TicketQuery, KeptQuery:
		return appendQuestion(order.AppendUint64(append(b, Version, byte(p.Kind)), p.Cookie), p)
	case SealedReply:
		b = append(append(b, Version, byte(p.Kind)), p.Nonce[:ShortNonce]...)
		return append(append(b, p.Salt[:]...), p.Data...)
	case TaggedReply:
		return append(append(append(b, Version, byte(p.Kind)), p.Nonce[:ShortNonce]...), p.Data...)
	}
	return n.AppendMarshal(b, &Packet{Kind: p.Kind, Cookie: p.Cookie, Nonce: p.Nonce})
}

// appendQuestion appends what follows the cookie of a query.
func appendQuestion(b []byte, query *PollPacket) []byte {
	b = append(b, query.Nonce[:ShortNonce]...)
	if query.Kind.HasShare() {
		b = append(AppendHost(b, query.Target), query.Share[:]...)
	} else {
		b = append(b, query.Ticket[:]...)
	}
	return append(b, query.Data...)
}

// ParsePoll decodes b into p. It allocates nothing.
func (n *Network) ParsePoll(b []byte, p *PollPacket) error {
	if len(b) < 2+ShortNonce+leastBox {
		return ErrMalformed
	}
	if KindOf(b) >= ShareQuery {
		return parseSealed(b, p)
	}
	if err := n.checkHeader(b); err != nil {
		return err
	}
	if KindOf(b) != Retry || len(b) != retrySize {
		return ErrMalformed
	}
	*p = PollPacket{Kind: Retry, Cookie: order.Uint64(b[9:]), Nonce: Nonce(b[headerSize:])}
	return nil
}

// parseSealed takes a packet that is as long as the shortest vote, or longer.
func parseSealed(b []byte, p *PollPacket) error {
	if b[0] != Version {
		return ErrVersion
	}
	*p = PollPacket{Kind: Kind(b[1])}
	if b = b[2:]; p.Kind.IsQuery() {
		p.Cookie, b = order.Uint64(b), b[8:]
	}
	b = b[copy(p.Nonce[:ShortNonce], b):]
	most := MaxPollData
	switch {
	case p.Kind == ShareQuery && len(b) >= hostSize+len(p.Share):
		p.Target, p.Share, p.Data = readHost(b), Share(b[hostSize:]), b[hostSize+len(p.Share):]
	case (p.Kind == TicketQuery || p.Kind == KeptQuery) && len(b) >= len(p.Ticket):
		p.Ticket, p.Data = Ticket(b), b[len(p.Ticket):]
	case p.Kind == SealedReply && len(b) >= len(p.Salt)+leastBox:
		p.Salt, p.Data, most = Salt(b), b[len(p.Salt):], mostBox
	case p.Kind == TaggedReply:
		p.Data, most = b, leastBox+MaxPollData
	default:
		return ErrMalformed
	}
	if len(p.Data) > most {
		return ErrMalformed
	}
	return nil
}

// AppendSealedQuery appends what a box is bound to: its query's kind, and all that follows the cookie.
// A query that is repeated with a new cookie is thus the same query.
func AppendSealedQuery(b []byte, query *PollPacket) []byte {
	return appendQuestion(append(b, byte(query.Kind)), query)
}

// AppendParties appends whom a key is agreed with: a node of this network, by its whole ID, at an address.
func (n *Network) AppendParties(b []byte, id sign.Key, target prefix.Host) []byte {
	return AppendHost(append(append(b, n.digest[:]...), id[:]...), target)
}
