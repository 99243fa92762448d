package share

import (
	"context"
	"errors"
	"net"
	"runtime"
	"time"
)

// stallTime is how long a stream may wait for its reader and keep its place.
const stallTime = time.Second

// The errors of a stream that has no place.
var (
	ErrFull      = errors.New("every stream is taken, and no other client holds more than its share")
	ErrDisplaced = errors.New("the stream gave way to a new one, since all were taken and this one was stalled, or its client held the most")
)

// Stream makes the call a stream until done is called. If all are taken, it displaces
// one of a larger holder, or else a stalled one. That stream's context then ends
// with the cause ErrDisplaced.
func (c *Call) Stream(ctx context.Context) (_ context.Context, done func(), _ error) {
	l := c.conn.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.conn.gone {
		return nil, nil, net.ErrClosed
	}
	if l.streams.used == l.streams.limit {
		victim := l.streams.displacedBy(c.conn)
		if victim == nil {
			return nil, nil, ErrFull
		}
		l.endStream(victim.call, ErrDisplaced)
	}
	ctx, c.end = context.WithCancelCause(ctx)
	l.streams.add(&hold{conn: c.conn, size: 1, call: c})
	c.hold.streams++
	c.conn.hold.streams++
	return ctx, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.endStream(c, nil)
	}, nil
}

// endStream makes a stream an ordinary call again. The caller holds mu.
func (l *Ledger) endStream(c *Call, cause error) {
	l.streams.remove(func(h *hold) bool { return h.call == c })
	c.conn.hold.streams -= c.hold.streams
	c.hold.streams = 0
	c.end(cause)
}

// displacedBy returns the stream that should give way to a new one, or nil. Between
// equals that both read none does, or they would displace each other for ever.
func (p *pool) displacedBy(newcomer *Conn) *hold {
	newcomer.held, newcomer.client.held = 0, holding{} // they may have no hold
	p.total(func(*hold) bool { return true })
	own, givesWay := newcomer.client.held.all(), map[*hold]bool{}
	for _, h := range p.holds {
		if other := h.conn.client; other == newcomer.client {
			givesWay[h] = h.conn.held > newcomer.held+1 || h.call.stalled()
		} else {
			givesWay[h] = other.held.all() > own+1 || other.held.all() > own && h.call.stalled()
		}
	}
	return p.greediest(func(h *hold) bool { return givesWay[h] })
}

// Send runs send, which writes one message of a stream.
func (c *Call) Send(send func() error) error {
	// Go runs what a timer has woken before what has yielded. Streams that fill
	// the thread would starve every read and accept, unless they queued with them.
	defer runtime.Gosched()
	defer c.endReply()
	c.waiting.Store(new(time.Now()))
	defer c.waiting.Store(nil)
	return send()
}

// Behind reports whether a stream's reader is known to have left something in the
// socket for longer than allowed. The socket would take dozens of messages before
// a write blocked. Where it cannot tell, flow control holds the writer back.
func (c *Call) Behind(allowed time.Duration) bool {
	socket, ok := c.conn.Conn.(*net.UnixConn)
	if !ok || !c.alone || c.caughtUp.IsZero() || !hasUnread(socket) {
		c.caughtUp = time.Now()
		return false
	}
	if time.Since(c.caughtUp) <= allowed {
		return false
	}
	c.waiting.Store(new(c.caughtUp))
	return true
}

func (c *Call) stalled() bool {
	since := c.waiting.Load()
	return since != nil && time.Since(*since) > stallTime
}
