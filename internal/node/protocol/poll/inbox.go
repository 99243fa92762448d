package poll

import (
	"bytes"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// maxWaiting is how many queries may wait to be taken: about those that the busiest honest node
	// gets in the default timeout, at 20 rounds a second. As many again may have been taken and not yet answered.
	maxWaiting = 1024
)

// inbox keeps queries until the application answers them.
type inbox struct {
	// lanes has the queries that wait, by their priority. A lane is served only while those before it are empty.
	lanes [unserved]lane
	// taken has those that are with the application. They are numbered as they go, and each takes
	// the place of the one that went maxWaiting before it.
	taken *[maxWaiting]*keptQuery
	next  uint64
	// newest is when a query was last added.
	newest time.Duration
	// kept finds any of them again.
	kept map[queryKey]*keptQuery
}

// queryKey leaves out the port, which a router may change between a query and its repeat.
type queryKey struct {
	address prefix.Host
	nonce   wire.Nonce
}

func keyOf(from prefix.Host, query *wire.PollPacket) queryKey {
	return queryKey{from.AnyPort(), query.Nonce}
}

type keptQuery struct {
	id          uint64
	from, local prefix.Host
	packet      wire.PollPacket
	arrived     time.Duration
	// taken is when it was handed to the application, and place how many its batch had up to it. It is last if that had no more.
	taken time.Duration
	place int
	last  bool
}

// newInbox starts at a random number, so that an answer that was meant for an earlier
// run of the node fits no query. The number stays exact as a JavaScript float.
func newInbox(now time.Duration, random uint64) inbox {
	const firstIDs = 1 << 52
	return inbox{lanes: [...]lane{newLane(now), newLane(now), newLane(now)}, taken: new([maxWaiting]*keptQuery), next: random % firstIDs, kept: map[queryKey]*keptQuery{}}
}

func (b *inbox) waiting() int { return b.lanes[sure].size + b.lanes[extra].size + b.lanes[excess].size }

func (b *inbox) add(now time.Duration, to priority, from, local prefix.Host, group prefix.Key, query *wire.PollPacket) {
	q := &keptQuery{from: from, local: local, packet: *query, arrived: now}
	q.packet.Data = bytes.Clone(query.Data)
	b.lanes[to].push(group, q)
	b.kept[keyOf(from, query)], b.newest = q, now
}

// joins reports whether a query is kept already. Its answer then goes to where it last came from.
func (b *inbox) joins(from, local prefix.Host, query *wire.PollPacket) bool {
	q := b.kept[keyOf(from, query)]
	if q != nil {
		q.from, q.local, q.packet.Cookie = from, local, query.Cookie
	}
	return q != nil
}

// handOver numbers a query that has left its lane.
func (b *inbox) handOver(q *keptQuery) {
	q.id = b.next
	b.next++
	if unanswered := b.taken[q.id%maxWaiting]; unanswered != nil {
		b.forget(unanswered)
	}
	b.taken[q.id%maxWaiting] = q
}

// remove returns and forgets a query that was taken, or returns nil.
func (b *inbox) remove(id uint64) *keptQuery {
	q := b.taken[id%maxWaiting]
	if q == nil || q.id != id {
		return nil
	}
	b.taken[id%maxWaiting] = nil
	b.forget(q)
	return q
}

func (b *inbox) forget(q *keptQuery) { delete(b.kept, keyOf(q.from, &q.packet)) }
