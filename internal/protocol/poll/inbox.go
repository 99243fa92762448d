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
	// inboxSize leaves room for as many again that have been taken and not yet answered.
	inboxSize = 2 * maxWaiting
)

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
	// taken is when it was handed to the application, and place how many its batch had up to it.
	taken time.Duration
	place int
}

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
