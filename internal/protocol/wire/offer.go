package wire

import (
	"github.com/tessellate/peersample/internal/protocol/sign"
)

// A challenger may offer, after the nonce, to take a box in place of the signature:
//
//	kind(1) ID(32) share(32) or ticket(16)
//
// The kind is ShareQuery or TicketQuery, and a share with an ID of zeros is for anyone. The box is that of an empty vote, to a query whose data is the
// Answer's transcript. In the signature's place it follows its salt, and then come zeros and boxMark.
const (
	offerSize = 1 + len(sign.Key{}) + len(Share{})
	// No signature ends with boxMark, since its S would exceed the group's order.
	boxMark = 0xff
)

// AppendOffer appends an offer to the owner of an ID.
func AppendOffer(b []byte, id sign.Key, query *PollPacket) []byte {
	b = append(append(b, byte(query.Kind)), id[:]...)
	if query.Kind == ShareQuery {
		return append(b, query.Share[:]...)
	}
	return append(b, query.Ticket[:]...)
}

// OfferTo returns the query that a parsed Challenge offers to the owner of an ID, if any. It has no data yet.
func (p *Packet) OfferTo(id sign.Key) (query PollPacket, ok bool) {
	if len(p.Offer) < offerSize {
		return query, false
	}
	named, rest := sign.Key(p.Offer[1:]), p.Offer[1+len(id):]
	query = PollPacket{Kind: Kind(p.Offer[0]), Nonce: p.Echo(), Target: p.Host, Share: Share(rest), Ticket: Ticket(rest), ForAnswer: true}
	return query, query.Kind == ShareQuery && (named == id || named == sign.Key{}) || query.Kind == TicketQuery && named == id
}

// SetBox puts a sealed reply in the place of an Answer's signature.
func (p *Packet) SetBox(reply *PollPacket) {
	p.Signature = sign.Signature{len(p.Signature) - 1: boxMark}
	copy(p.Signature[copy(p.Signature[:], reply.Salt[:]):], reply.Data)
}

// Box returns the sealed reply that an Answer has for a kind of query, if it has one. That points into p.
func (p *Packet) Box(query Kind) (reply PollPacket, ok bool) {
	size := leastBox
	if query == ShareQuery {
		size = mostBox - MaxPollData
	}
	reply = PollPacket{Kind: SealedReply, Salt: Salt(p.Signature[:]), Data: p.Signature[len(Salt{}):][:size]}
	return reply, p.Signature[len(p.Signature)-1] == boxMark
}
