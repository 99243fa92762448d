//go:build linux

package world

import (
	"bytes"
	"crypto/rand"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Vote returns the reply of the node at an address to a query of the daemon's.
func (p *Polls) Vote(at prefix.Host, query *wire.PollPacket, vote []byte) []byte {
	reply, _ := seal.NewResponder(p.Network, p.Queue.seedOf(at)).Seal(query, 0, vote) // or the daemon misses a vote
	return p.Network.AppendPoll(nil, &reply)
}

// Question is a query to the daemon.
type Question struct {
	wire.PollPacket
	from    prefix.Host
	session seal.Session
}

// Ask makes a caller's query.
func (p *Polls) Ask(from prefix.Host, cookie uint64, query []byte) *Question {
	q := &Question{PollPacket: wire.PollPacket{Cookie: cookie, Target: p.Daemon, Data: query}, from: from}
	_, _ = rand.Read(q.Nonce[:wire.ShortNonce]) // documented never to fail
	if session, agreed := p.Queue.met.Load(from); agreed {
		q.session = session.(seal.Session)
		q.Kind, q.Ticket = q.session.Kind(), q.session.Ticket
		return q
	}
	share := seal.NewShare(keyed.Fresh())
	q.Kind, q.Share = wire.ShareQuery, share.Public
	q.session, _ = p.callers.Agree(&share, *p.Queue.id.Load(), p.Daemon) // or the reply will not open
	return q
}

// Gives reports whether the daemon's reply to a question is valid, and has this vote.
func (p *Polls) Gives(q *Question, reply *wire.PollPacket, vote []byte) bool {
	opened, valid := p.callers.Open(q.session, &q.PollPacket, reply)
	if valid && q.Kind == wire.ShareQuery {
		p.Queue.met.Store(q.from, opened.Next)
	}
	return valid && bytes.Equal(opened.Data, vote)
}
