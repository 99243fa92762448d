package poll

import (
	"bytes"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// TakerLease is how long after an application last took queries it is taken to be there.
// It outlasts MaxTimeout, after which a reply is of no use anyway.
const TakerLease = 5 * time.Second

// responder answers other nodes' queries. It keeps nothing about a caller but counts.
type responder struct {
	quota quota
	inbox inbox
	// standing is the reply to every query, until standingUntil.
	standing      []byte
	standingUntil time.Duration
	// takerUntil is until when queries are kept for the application to answer.
	takerUntil time.Duration
}

// SetReply makes reply the answer to every query until a time, except while the
// application takes queries. It has up to wire.MaxPollData bytes.
func (c *Core) SetReply(reply []byte, until time.Duration) {
	c.standing, c.standingUntil = bytes.Clone(reply), until
}

// AnswersUntil returns the time from which queries will be declined, unless the application is heard from.
func (c *Core) AnswersUntil() time.Duration { return max(c.standingUntil, c.takerUntil) }

// Waiting reports whether there are queries to take.
func (c *Core) Waiting() bool { return c.inbox.waiting() > 0 }

// Take hands the application up to limit of the queries that wait for it, and keeps
// later ones for it for TakerLease. It leaves out those whose callers have given up.
func (c *Core) Take(now time.Duration, limit int) (queries []Query) {
	c.takerUntil = now + TakerLease
	for len(queries) < limit && c.Waiting() {
		q := c.inbox.take()
		if q.stale(now) {
			c.inbox.remove(q.id)
			c.shed(now, &c.strain.application)
		} else {
			queries = append(queries, Query{ID: q.id, From: q.from, Data: bytes.Clone(q.packet.Data)})
		}
	}
	return queries
}

// Answer replies to a query that was taken, or declines it. It does nothing if the
// query is unknown, stale or answered already.
func (c *Core) Answer(now time.Duration, id uint64, reply []byte, decline bool) {
	q := c.inbox.remove(id)
	switch {
	case q == nil:
	case q.stale(now):
		c.shed(now, &c.strain.application)
	case decline:
		c.reply(q.from, q.local, &q.packet, wire.Declined, nil)
	default:
		c.reply(q.from, q.local, &q.packet, 0, reply)
	}
}

func (c *Core) onQuery(now time.Duration, from, local prefix.Host, query *wire.PollPacket) {
	source := c.config.Sampler.Vet(from, local, query)
	switch {
	case !source.Admitted || source.Misaddressed:
		c.Counters.Dropped++
	case !source.Proven:
		c.Counters.UnprovenQueries++
		c.send(local, from, &wire.PollPacket{Kind: wire.Retry, Cookie: source.Cookie, Nonce: query.Nonce})
	default:
		c.serve(now, from, local, source.Prefix, query)
	}
}

// serve answers a query from a proven source, or keeps it for the application.
func (c *Core) serve(now time.Duration, from, local prefix.Host, group prefix.Key, query *wire.PollPacket) {
	withinQuota := c.quota.admit(now, from, group, c.keepsUp(now))
	taken := now < c.takerUntil
	switch {
	case !withinQuota:
		c.shed(now, &c.strain.flood)
	case taken && c.inbox.waiting() == maxWaiting:
		c.shed(now, &c.strain.application)
	case taken:
		c.inbox.add(now, from, local, query)
	case now < c.standingUntil:
		c.reply(from, local, query, 0, c.standing)
	default:
		c.reply(from, local, query, wire.Declined, nil)
	}
}

// keepsUp reports whether a query would be answered without much of a wait.
func (c *Core) keepsUp(now time.Duration) bool {
	return now >= c.takerUntil || c.inbox.waiting() < shortQueue
}

func (c *Core) reply(to, local prefix.Host, query *wire.PollPacket, flags wire.Flags, data []byte) {
	reply := wire.PollPacket{Kind: wire.Reply, Flags: flags, Nonce: query.Nonce, Data: data}
	c.transcript = c.network.AppendReplyTranscript(c.transcript[:0], query, &reply)
	reply.Signature = c.config.Signer.Sign(c.transcript)
	c.Counters.Replies++
	c.send(local, to, &reply)
}
