package server

import (
	"slices"
	"sync"
	"sync/atomic"
)

// streamQuery is what a stream's next poll asks.
type streamQuery struct {
	atomic.Pointer[[]byte]
	*subject
}

// streamQueries has the queries of the open streams of each name, the newest last.
type streamQueries struct {
	mu     sync.Mutex
	byName map[string][]*streamQuery
}

// named returns the query that a name stands for, or nil.
func (q *streamQueries) named(name string) *streamQuery {
	q.mu.Lock()
	defer q.mu.Unlock()
	if open := q.byName[name]; len(open) > 0 {
		return open[len(open)-1]
	}
	return nil
}

// give has a name stand for a stream's query until leave is called. The name then returns to the stream that had it,
// with any query that was set meanwhile: the newer one may have been a request that was given up, and came late.
func (q *streamQueries) give(name string, query *streamQuery) (leave func()) {
	first := query.Load()
	for joined := false; !joined; joined = q.join(name, query) {
		if holder := q.named(name); holder != nil {
			query.subject = holder.subject
		}
	}
	return func() {
		query.turn <- struct{}{}
		defer query.end()
		q.mu.Lock()
		defer q.mu.Unlock()
		place := slices.Index(q.byName[name], query)
		open := slices.Delete(q.byName[name], place, place+1)
		if q.byName[name] = open; len(open) == 0 {
			delete(q.byName, name)
		} else if last := query.Load(); place > 0 && last != first {
			open[place-1].Store(last)
		}
	}
}

// join adds a stream to those of its name, unless they have another subject. They share one,
// whose revision rises whenever one comes or goes, so that no late change fits another's query.
func (q *streamQueries) join(name string, query *streamQuery) bool {
	query.turn <- struct{}{}
	defer query.end()
	q.mu.Lock()
	defer q.mu.Unlock()
	if open := q.byName[name]; len(open) > 0 && open[0].subject != query.subject {
		return false
	}
	if q.byName == nil {
		q.byName = map[string][]*streamQuery{}
	}
	q.byName[name] = append(q.byName[name], query)
	return true
}
