package poll

import (
	"slices"
	"sort"
	"time"

	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// An application may be slower than the queries come. A queue would then hand it only queries whose
// callers have given up. A pause or a burst makes a long queue too, but one that shrinks. So the
// application is behind only if it works and the queue does not shrink. Old queries then give way to fresh ones.

const (
	// briefWait is what the default timeout leaves after the longest round trip and a slow answer.
	briefWait = 150 * time.Millisecond
	// A lane is behind when it has not shrunk in stubbornSpans of spanTime in a row. One may have had a pause in it.
	spanTime, stubbornSpans = 250 * time.Millisecond, 2
	// behindTime is how long it still counts as behind after that last cost a query. Callers
	// that ask beyond their quotas fill the first lane once in each of the quotas' periods.
	behindTime = limit.QuotaPeriod
)

// lane is a queue in which prefixes take turns, so that one that sends more makes only its own queries wait.
type lane struct {
	// queries are in the order of their turns, and then oldest first.
	queries []*keptQuery
	// turn is that of the query that left last. Waiting counts the queries of each prefix.
	turn    uint64
	waiting map[prefix.Key]uint64
	// spanBegan is when the present span did, with so many queries. Stubborn counts the spans before it.
	spanBegan        time.Duration
	length, stubborn int
	behindUntil      time.Duration
}

func newLane(now time.Duration) lane {
	return lane{waiting: map[prefix.Key]uint64{}, spanBegan: now, behindUntil: now}
}

func (l *lane) behind(now time.Duration) bool { return now < l.behindUntil }

func (l *lane) push(q *keptQuery) {
	l.waiting[q.group]++
	q.turn = l.turn + l.waiting[q.group]
	at := sort.Search(len(l.queries), func(i int) bool { return l.queries[i].turn > q.turn })
	l.queries = slices.Insert(l.queries, at, q)
}

// pop returns the query whose turn has come. There must be one.
func (l *lane) pop() *keptQuery {
	q := l.queries[0]
	l.queries[0], l.queries = nil, l.queries[1:]
	l.turn = q.turn
	l.left(q)
	return q
}

// popLast returns the query whose turn is farthest off. There must be one.
func (l *lane) popLast() *keptQuery {
	last := len(l.queries) - 1
	q := l.queries[last]
	l.queries[last], l.queries = nil, l.queries[:last]
	l.left(q)
	return q
}

func (l *lane) left(q *keptQuery) {
	if l.waiting[q.group]--; l.waiting[q.group] == 0 {
		delete(l.waiting, q.group)
	}
}

// stale reports whether the next query should be shed, given when the newest in any lane came.
func (l *lane) stale(now, newest time.Duration) bool {
	if len(l.queries) == 0 {
		return false
	}
	waited := now - l.queries[0].arrived
	return waited > MaxTimeout || l.behind(now) && waited > briefWait && now-newest <= briefWait
}

// review is for after each of the application's takes.
func (l *lane) review(now time.Duration) {
	switch {
	case len(l.queries) == 0 || l.length == 0:
		l.stubborn = 0
	case now-l.spanBegan < spanTime:
		return
	case len(l.queries) < l.length:
		l.stubborn = 0
	default:
		l.stubborn++
	}
	l.spanBegan, l.length = now, len(l.queries)
	if l.stubborn >= stubbornSpans {
		l.behindUntil = now + behindTime
	}
}
