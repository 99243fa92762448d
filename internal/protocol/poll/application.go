package poll

import (
	"bytes"
	"math"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// An application that answers each query may be slower than the queries come. A queue would then
// hand it only queries whose callers have given up. So once it is behind, a query waits only briefly,
// repeats are not taken in, and the excess is shed. A mere pause of the application costs no query.

const (
	// TakerLease is how long after an application last took queries it is taken to be there.
	// It outlasts MaxTimeout, after which a reply is of no use anyway.
	TakerLease = 5 * time.Second

	// briefWait is what the default timeout leaves after the longest round trip and a slow answer.
	// An application that works for so long and does not empty the queue is behind.
	briefWait = 150 * time.Millisecond
	// behindTime is how long it still counts as behind after it last cost a query.
	behindTime = time.Second
	// shortQueue is as many as an application that answers 500 a second clears in a quarter of a poll's
	// time. A longer queue takes only queries within their prefix's quota. While the application is
	// behind, a queue is short if it clears it in half of briefWait, or it has under shortestQueue.
	shortQueue, shortestQueue = 64, 2

	// The answers to a batch are sent together, so it has as many as the application answers in batchTime.
	// With mostTaken they still make a small request.
	batchTime = 50 * time.Millisecond
	mostTaken = 8
)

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
	// batch is how many it is handed at a time.
	batch int
	// pace is how many it had taken in about half of briefWait, when it last came.
	pace float64
	came time.Duration
	// busySince is since when each of its takes has left queries waiting, or Never.
	busySince, behindUntil time.Duration
}

func newApplication(now time.Duration, random uint64) application {
	return application{inbox: newInbox(random), until: now, batch: mostTaken, came: now, busySince: Never, behindUntil: now}
}

func (a *application) present(now time.Duration) bool { return now < a.until }
func (a *application) behind(now time.Duration) bool  { return a.present(now) && now < a.behindUntil }

// keepsUp reports whether a query would be answered without much of a wait.
func (a *application) keepsUp(now time.Duration) bool {
	short := shortQueue
	if a.behind(now) {
		short = min(max(int(a.pace), shortestQueue), shortQueue)
	}
	return !a.present(now) || a.inbox.waiting() < short
}

// Waiting reports whether there are queries to take.
func (c *Core) Waiting() bool { return c.application.inbox.waiting() > 0 }

// Take hands the application a batch of the queries that wait for it, and keeps later
// ones for it for TakerLease. It leaves out those whose answers would come too late.
func (c *Core) Take(now time.Duration) (queries []Query) {
	a := &c.application
	longestWait := MaxTimeout
	if a.behind(now) || a.busySince <= now-briefWait {
		longestWait = briefWait
	}
	for len(queries) < a.batch && c.Waiting() {
		q := a.inbox.take()
		if now-q.arrived > longestWait {
			a.inbox.remove(q.id)
			c.shedForApplication(now)
			continue
		}
		q.taken, q.place = now, len(queries)+1
		queries = append(queries, Query{ID: q.id, From: q.from, Data: bytes.Clone(q.packet.Data)})
	}
	a.pace = a.pace*math.Exp(float64(a.came-now)/float64(briefWait/2)) + float64(len(queries))
	a.came, a.until, a.busySince = now, now+TakerLease, min(a.busySince, now)
	if !c.Waiting() {
		a.busySince = Never
	}
	return queries
}

// Answer replies to a query that was taken, or declines it. It does nothing if the
// query is unknown, stale or answered already.
func (c *Core) Answer(now time.Duration, id uint64, reply []byte, decline bool) {
	a := &c.application
	q := a.inbox.remove(id)
	if q == nil {
		return
	}
	// The last answer of a batch has the last word.
	each := max(1, (now-q.taken)/time.Duration(q.place))
	a.batch = int(min(max(batchTime/each, 1), mostTaken))
	switch {
	case now-q.arrived > MaxTimeout:
		c.shedForApplication(now)
	case decline:
		c.reply(q.from, q.local, &q.packet, wire.Declined, nil)
	default:
		c.reply(q.from, q.local, &q.packet, 0, reply)
	}
}

func (c *Core) shedForApplication(now time.Duration) {
	c.application.behindUntil = now + behindTime
	c.shed(now, &c.strain.application)
}
