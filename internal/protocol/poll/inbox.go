package poll

import (
	"bytes"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

const (
	// maxWaiting is how many queries may wait to be taken: about those that the busiest
	// honest node gets in MaxTimeout.
	maxWaiting = 1024
	// shortQueue is as many as an application that answers 500 a second clears in a
	// quarter of a poll's time. A longer queue takes only queries within their prefix's quota.
	shortQueue = 64
	// inboxSize leaves room for as many again that have been taken and not yet answered.
	inboxSize = 2 * maxWaiting
)

// Query is a question from another node, for the application to answer.
type Query struct {
	// ID names the query in Core.Answer.
	ID uint64
	// From is the caller's address, which its cookie has proved.
	From prefix.Host
	Data []byte
}

// inbox keeps queries until the application answers them. They are numbered as they come,
// and each takes the place of the one that came inboxSize before it.
type inbox struct {
	ring [inboxSize]*keptQuery
	// The queries from untaken up to next wait to be taken.
	untaken, next uint64
}

type keptQuery struct {
	id          uint64
	from, local prefix.Host
	packet      wire.PollPacket
	arrived     time.Duration
}

// stale reports whether the caller has surely given up.
func (q *keptQuery) stale(now time.Duration) bool { return now-q.arrived > MaxTimeout }

// newInbox starts at a random number, so that an answer that was meant for an earlier
// run of the node fits no query. The number stays exact as a JavaScript float.
func newInbox(random uint64) inbox {
	const firstIDs = 1 << 52
	first := random % firstIDs
	return inbox{untaken: first, next: first}
}

func (b *inbox) waiting() int { return int(b.next - b.untaken) }

func (b *inbox) add(now time.Duration, from, local prefix.Host, query *wire.PollPacket) {
	q := &keptQuery{id: b.next, from: from, local: local, packet: *query, arrived: now}
	q.packet.Data = bytes.Clone(query.Data)
	b.ring[q.id%inboxSize] = q
	b.next++
}

// take returns the query that has waited longest. There must be one.
func (b *inbox) take() *keptQuery {
	q := b.ring[b.untaken%inboxSize]
	b.untaken++
	return q
}

// remove returns and forgets a query that was taken, or returns nil.
func (b *inbox) remove(id uint64) *keptQuery {
	q := b.ring[id%inboxSize]
	if q == nil || q.id != id || id >= b.untaken {
		return nil
	}
	b.ring[id%inboxSize] = nil
	return q
}
