package seal

import (
	"crypto/subtle"

	convert "github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Caller opens the replies to a node's queries. It is not safe for concurrent use.
type Caller struct {
	agreement agreement

	// Scratch space.
	buffer, plain []byte
}

// NewCaller returns one for a network.
func NewCaller(network *wire.Network) *Caller { return &Caller{agreement: newAgreement(network)} }

// Agree returns the session that only the owner of an ID also has, once that is asked at a target with a share.
func (c *Caller) Agree(share *Share, id sign.Key, target prefix.Host) (_ Session, ok bool) {
	public, ok := convert.EdPublicKeyToX25519(id[:])
	if !ok {
		return Session{}, false
	}
	return c.agreement.agree(share.secret, [32]byte(public), share.Public, id, target)
}

// Vote is what a box holds.
type Vote struct {
	Flags wire.Flags
	Data  []byte
	// Next is the session for TicketQueries.
	Next Session
}

// Open returns the vote in a reply, if that was sealed in a session for this query. The vote's data lasts as long as the reply's, and until the next call.
func (c *Caller) Open(session Session, query, reply *wire.PollPacket) (_ Vote, ok bool) {
	if (query.Kind == wire.KeptQuery) != (reply.Kind == wire.TaggedReply) {
		return Vote{}, false
	}
	if query.Kind == wire.KeptQuery {
		end := len(reply.Data) - len(wire.Tag{})
		c.buffer = appendVote(c.buffer[:0], query, reply.Data[:end])
		if want := (*Secret)(session.Key[:]).sum(c.buffer); subtle.ConstantTimeCompare(want[:], reply.Data[end:]) != 1 {
			return Vote{}, false
		}
		return Vote{Flags: wire.Flags(reply.Data[0]), Data: reply.Data[1:end]}, true
	}
	plain, opened := c.open(&session.Key, query, reply)
	head := 1
	if query.Kind == wire.ShareQuery {
		head += len(Key{})
	}
	if !opened || len(plain) < head || len(plain) > head+wire.MaxPollData {
		return Vote{}, false
	}
	copy(session.Key[:], plain[1:head])
	return Vote{Flags: wire.Flags(plain[0]), Data: plain[head:], Next: session}, true
}

// open returns the text of a box, which is good until the next call.
func (c *Caller) open(key *Key, query, reply *wire.PollPacket) (_ []byte, ok bool) {
	cipher, err := key.cipher()
	if err != nil {
		return nil, false
	}
	c.buffer = wire.AppendSealedQuery(appendNonce(c.buffer[:0], query, reply.Salt), query)
	c.plain, err = cipher.Open(c.plain[:0], c.buffer[:nonceSize], reply.Data, c.buffer[nonceSize:])
	return c.plain, err == nil
}
