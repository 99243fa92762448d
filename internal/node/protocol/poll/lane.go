package poll

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// An application may be slower than the queries come. A queue would then hand it only queries whose
// callers have given up. A pause or a burst makes a long queue too, but one that shrinks. So the
// application is behind only if it works and the queue does not shrink. Old queries then give way to fresh ones.

const (
	// briefWait is what the default timeout leaves after the longest round trip and a slow answer.
	briefWait = 150 * time.Millisecond
	// A lane is behind when it has not shrunk in stubbornSpans of spanTime in a row. One may have had a pause in it.
	spanTime, stubbornSpans = 250 * time.Millisecond, 2
	// behindTime is how long it still counts as behind after it was last found so, or full. Shedding old queries does not renew that,
	// or any pause would keep it so. Callers that ask beyond their quotas fill the first lane once in each of the quotas' periods.
	behindTime = limit.QuotaPeriod
)

// lane is a queue in which prefixes take turns, so that one that sends more makes only its own queries wait.
type lane struct {
	// queries has those of each prefix, oldest first. Turns has the prefixes that have any, and size counts them all.
	queries map[prefix.Key][]*keptQuery
	turns   []prefix.Key
	size    int
	// spanBegan is when the present span did, with so many queries. Stubborn counts the spans before it.
	spanBegan        time.Duration
	length, stubborn int
	behindUntil      time.Duration
}

func newLane(now time.Duration) lane {
	return lane{queries: map[prefix.Key][]*keptQuery{}, spanBegan: now, behindUntil: now}
}

func (l *lane) behind(now time.Duration) bool { return now < l.behindUntil }

func (l *lane) push(group prefix.Key, q *keptQuery) {
	if len(l.queries[group]) == 0 {
		l.turns = append(l.turns, group)
	}
	l.queries[group] = append(l.queries[group], q)
	l.size++
}

// next returns the query whose turn has come, and passes the turn on. There must be one.
func (l *lane) next() *keptQuery {
	group := l.turns[0]
	q := l.remove(group)
	if len(l.queries[group]) > 0 {
		l.turns = append(l.turns[1:], group)
	}
	return q
}

// remove returns the oldest query of a prefix, or of the one whose turn it is if that has no fewer. The turn is not used up.
func (l *lane) remove(group prefix.Key) *keptQuery {
	if len(l.queries[group]) <= len(l.queries[l.turns[0]]) {
		group = l.turns[0]
	}
	own := l.queries[group]
	q := own[0]
	own[0], l.queries[group] = nil, own[1:]
	if len(own) == 1 {
		delete(l.queries, group)
		l.turns = l.turns[1:]
	}
	l.size--
	return q
}

// stale reports whether the query whose turn has come should be shed, given when the newest in any lane came.
func (l *lane) stale(now, newest time.Duration) bool {
	if l.size == 0 {
		return false
	}
	waited := now - l.queries[l.turns[0]][0].arrived
	return waited > MaxTimeout || l.behind(now) && waited > briefWait && now-newest <= briefWait
}

// review is for after each of the application's takes.
func (l *lane) review(now time.Duration) {
	switch {
	case l.size == 0 || l.length == 0:
		l.stubborn = 0
	case now-l.spanBegan < spanTime:
		return
	case l.size < l.length:
		l.stubborn = 0
	default:
		l.stubborn++
	}
	l.spanBegan, l.length = now, l.size
	if l.stubborn >= stubbornSpans {
		l.behindUntil = now + behindTime
	}
}
