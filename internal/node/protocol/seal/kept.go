package seal

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	"github.com/dchest/siphash"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A handshake can hand the challenger a secret to keep, in a box that only the owner of the Answer's ID can make.
// Later Answers have a tag under that secret in place of a signature, and votes have one in place of a box.
//
// An attacker wants another's secret. The responder works it out from the ticket, and the ticket is a hash of the share.
// So whoever repeats a ticket gets only tags, and whoever repeats a share gets a box that it can't open.

// Secret is what a challenger keeps for a peer. It is a key of SipHash-2-4, with 128 bits of output.
type Secret [16]byte

func (s *Secret) sum(message []byte) (sum [16]byte) {
	order := binary.LittleEndian
	low, high := siphash.Hash128(order.Uint64(s[:]), order.Uint64(s[8:]), message)
	order.PutUint64(sum[:], low)
	order.PutUint64(sum[8:], high)
	return sum
}

// Session returns the one for votes.
func (s *Secret) Session(ticket wire.Ticket) Session {
	session := Session{Ticket: ticket, Kept: true}
	copy(session.Key[:], s[:])
	return session
}

// TicketOf returns the ticket that names each secret that is handed over for a share.
func TicketOf(share wire.Share) wire.Ticket {
	sum := sha256.Sum256(append([]byte("peersample ticket 1\x00"), share[:]...))
	return wire.Ticket(sum[:])
}

func (r *Responder) secretOf(ticket wire.Ticket) *Secret {
	return new(Secret(r.secrets.sum(ticket[:])))
}

// offerQuery returns the query whose reply is the box of an Answer.
func (a *agreement) offerQuery(answer *wire.Packet, share wire.Share, target prefix.Host) *wire.PollPacket {
	return &wire.PollPacket{Kind: wire.OfferQuery, Nonce: answer.Nonce, Target: target, Share: share, Data: a.transcriptOf(answer, target)}
}

func (a *agreement) transcriptOf(answer *wire.Packet, target prefix.Host) []byte {
	a.transcript = a.network.AppendTranscript(a.transcript[:0], answer, target)
	return a.transcript
}

// Box proves a long Answer without a path, by taking up the offer of a share. It refuses one of low order.
func (r *Responder) Box(answer *wire.Packet, share wire.Share, target prefix.Host) bool {
	reply, ok := r.Seal(r.agreement.offerQuery(answer, share, target), 0, nil)
	answer.SetBox(&reply)
	return ok
}

// Tag proves a short Answer.
func (r *Responder) Tag(answer *wire.Packet, ticket wire.Ticket, target prefix.Host) {
	answer.Tag = r.secretOf(ticket).sum(r.agreement.transcriptOf(answer, target))
}

// Unbox returns the secret in an Answer's box, if the owner of its ID has made that for this share and target.
func (c *Caller) Unbox(answer *wire.Packet, share *Share, target prefix.Host) (_ Secret, ok bool) {
	reply, _ := answer.Box()
	session, agreed := c.Agree(share, answer.Key, target)
	plain, opened := c.open(&session.Key, c.agreement.offerQuery(answer, share.Public, target), &reply)
	if !agreed || !opened {
		return Secret{}, false
	}
	return Secret(plain[1:]), true
}

// HasTag reports whether a short Answer was made with a secret, for this target.
func (c *Caller) HasTag(answer *wire.Packet, secret *Secret, target prefix.Host) bool {
	want := secret.sum(c.agreement.transcriptOf(answer, target))
	return subtle.ConstantTimeCompare(want[:], answer.Tag[:]) == 1
}
