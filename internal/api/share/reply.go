package share

import (
	"context"
	"runtime"
	"sync"
	"time"
)

// patience is how long a client's large reply holds up its next one. A client that
// reads thus has one on its way at a time, and one that does not costs little CPU.
const patience = 20 * time.Millisecond

// BuildLarge runs build, which makes a reply that takes about so many bytes of memory
// until Send returns or the call ends. Clients take turns, one reply at a time,
// so that the rest of the process never waits behind a queue of them.
func (c *Call) BuildLarge(ctx context.Context, bytes int, build func()) error {
	l, sending := c.conn.ledger, c.conn.client.sending
	if err := sending.take(ctx); err != nil {
		return err
	}
	if err := l.building.take(ctx); err != nil {
		sending.pass()
		return err
	}
	defer l.building.pass()
	h := &hold{conn: c.conn, size: bytes}
	l.take(&l.replies, h)
	// With one thread, nobody would find the turn taken unless its holder yielded.
	runtime.Gosched()
	build()
	pass := sync.OnceFunc(sending.pass)
	timer := time.AfterFunc(patience, pass)
	c.sent = func() {
		timer.Stop()
		pass()
		l.release(&l.replies, h)
	}
	return nil
}

func (c *Call) endReply() {
	if c.sent != nil {
		c.sent()
		c.sent = nil
	}
}

// turn admits one goroutine at a time, in the order in which they came.
type turn chan struct{}

func newTurn() turn { return make(turn, 1) }

func (t turn) take(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t turn) pass() { <-t }
