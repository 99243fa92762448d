package poll

import (
	"bytes"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// TakerLease is how long after an application last took queries it is taken to be there.
// It outlasts MaxTimeout, after which a reply is of no use anyway.
const TakerLease = 5 * time.Second

// Query is a question from another node, for the application to answer.
type Query struct {
	// ID names the query in Core.Answer.
	ID uint64
	// From is the caller's address, which its cookie has proved.
	From prefix.Host
	Data []byte
}

// application is what the node knows of whoever takes queries.
type application struct {
	inbox inbox
	// until is until when queries are kept for it.
	until time.Duration
	batching
}

func newApplication(now time.Duration, random uint64) application {
	return application{inbox: newInbox(now, random), until: now, batching: newBatching(now)}
}

func (a *application) present(now time.Duration) bool { return now < a.until }

// busy reports whether a query would have to wait for more than a batch. What waits only until the end of a step does not count.
func (c *Core) busy(now time.Duration) bool {
	a := &c.application
	return (a.present(now) || c.steps.late) && a.inbox.waiting() >= a.batch
}

// behind reports whether the application answers fewer queries with this priority than come.
func (a *application) behind(now time.Duration, of priority) bool {
	return a.inbox.lanes[of].size > 0 && a.inbox.lanes[of].behind(now)
}

// makeRoom reports whether one more query may wait. One beyond its quotas gives way to a newer one whose priority is as good.
func (c *Core) makeRoom(now time.Duration, of priority, group prefix.Key) bool {
	a := &c.application
	if a.inbox.waiting() < maxWaiting {
		return true
	}
	for worst := excess; worst >= max(of, extra); worst-- {
		if l := &a.inbox.lanes[worst]; l.size > 0 {
			l.behindUntil = now + behindTime
			c.shedWaiting(now, l, group)
			return true
		}
	}
	return false
}

func (c *Core) shedWaiting(now time.Duration, l *lane, group prefix.Key) {
	q := l.remove(group)
	c.application.inbox.forget(q)
	sighting, _ := c.repeats.note(q.from, q.packet.Nonce)
	sighting.served, sighting.dropped = false, true
	c.shed(now, c.slowPart(now))
}

func (c *Core) shedForApplication(now time.Duration, l *lane) {
	l.behindUntil = now + behindTime
	c.shed(now, c.slowPart(now))
}

// slowPart returns what is to blame for queries that wait in vain.
func (c *Core) slowPart(now time.Duration) *time.Duration {
	if c.application.present(now) && !c.steps.late {
		return &c.strain.application
	}
	return &c.strain.cpu
}

// Waiting reports whether there are queries to take.
func (c *Core) Waiting() bool {
	inbox := &c.application.inbox
	return inbox.lanes[sure].size > 0 || !c.steps.late && inbox.waiting() > 0
}

// Take hands the application a batch of the queries that wait for it, and keeps later
// ones for it for TakerLease. It leaves out those whose answers would come too late.
func (c *Core) Take(now time.Duration) (queries []Query) {
	a := &c.application
	var last *keptQuery
	c.eachWaiting(now, a.nextSize(), !c.steps.late, func(q *keptQuery) {
		a.inbox.handOver(q)
		q.taken, q.place, last = now, len(queries)+1, q
		queries = append(queries, Query{ID: q.id, From: q.from, Data: bytes.Clone(q.packet.Data)})
	})
	if last != nil {
		a.handed(now, last)
	}
	a.until = now + TakerLease
	return queries
}

// eachWaiting takes up to so many queries out of their lanes, the highest priority first. It takes only sure ones unless there is time to spare.
func (c *Core) eachWaiting(now time.Duration, most int, spare bool, use func(*keptQuery)) {
	inbox := &c.application.inbox
	for i := range inbox.lanes {
		l := &inbox.lanes[i]
		for l.stale(now, inbox.newest) {
			c.shedWaiting(now, l, l.turns[0])
		}
		for ; l.size > 0 && most > 0 && (spare || priority(i) == sure); most-- {
			c.steps.lavish = c.steps.lavish || priority(i) != sure
			use(l.next())
		}
		l.review(now)
	}
}

// Answer replies to a query that was taken, or declines it. It does nothing if the
// query is unknown, stale or answered already.
func (c *Core) Answer(now time.Duration, id uint64, reply []byte, decline bool) {
	a := &c.application
	q := a.inbox.remove(id)
	if q == nil {
		return
	}
	// If the node has been late itself, smaller batches would only make it later.
	if c.steps.overloadedAt < q.taken {
		a.fit(now, q, now < c.strain.application)
	}
	switch {
	case now-q.arrived > MaxTimeout:
		c.shed(now, &c.strain.application)
	case decline:
		c.reply(q.from, q.local, &q.packet, wire.Declined, nil)
	default:
		c.reply(q.from, q.local, &q.packet, 0, reply)
	}
}
