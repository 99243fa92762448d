package poll

import (
	"encoding/binary"

	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// prepare chooses a ballot's kind of query, and its nonce.
func (c *Core) prepare(b *Ballot) {
	c.draw(b.nonce[:wire.ShortNonce])
	if b.session, b.agreed = *b.peer.Session, *b.peer.Session != (seal.Session{}); b.agreed {
		b.kind = b.session.Kind()
		return
	}
	if b.kind = wire.ShareQuery; b.poll.share.Public == (wire.Share{}) {
		var secret [32]byte
		c.draw(secret[:])
		b.poll.share = seal.NewShare(secret)
	}
}

// draw fills whole words with secret bytes.
func (c *Core) draw(secret []byte) {
	for ; len(secret) > 0; secret = secret[8:] {
		binary.LittleEndian.PutUint64(secret, c.config.Random.Uint64())
	}
}

func (b *Ballot) query() wire.PollPacket {
	return wire.PollPacket{
		Kind: b.kind, Cookie: b.peer.Cookie, Nonce: b.nonce, Target: b.peer.Host,
		Share: b.poll.share.Public, Ticket: b.session.Ticket, Data: b.poll.request.Query,
	}
}

// check returns what a reply says, if it is the peer's to this ballot's query.
func (c *Core) check(b *Ballot, reply *wire.PollPacket) (_ wire.Flags, data []byte, valid bool) {
	query, peer := b.query(), &b.peer
	// A silent peer thus costs no agreement, and a lying one no more than one.
	if !b.agreed {
		if b.session, b.agreed = c.opener.Agree(&b.poll.share, peer.Key, peer.Host); !b.agreed {
			return 0, nil, false
		}
	}
	vote, valid := c.opener.Open(b.session, &query, reply)
	switch {
	case valid && b.kind == wire.ShareQuery:
		*peer.Session = vote.Next
	case !valid && b.kind != wire.ShareQuery:
		*peer.Session = seal.Session{} // another program may have taken over the peer's key
	}
	return vote.Flags, vote.Data, valid
}
