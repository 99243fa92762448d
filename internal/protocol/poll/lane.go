package poll

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/limit"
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

// lane is a queue of queries, oldest first.
type lane struct {
	queries []*keptQuery
	// spanBegan is when the present span did, with so many queries. Stubborn counts the spans before it.
	spanBegan        time.Duration
	length, stubborn int
	behindUntil      time.Duration
}

func newLane(now time.Duration) lane { return lane{spanBegan: now, behindUntil: now} }

func (l *lane) behind(now time.Duration) bool { return now < l.behindUntil }

// pop returns the query that has waited longest. There must be one.
func (l *lane) pop() *keptQuery {
	q := l.queries[0]
	l.queries[0], l.queries = nil, l.queries[1:]
	return q
}

// stale reports whether the query that has waited longest should be shed, given when the newest in any lane came.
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
