package share

import (
	"context"
	"errors"
	"net"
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
	byClient, byConn := p.totals(func(*hold) bool { return true })
	own := byClient[newcomer.client]
	return p.greediest(func(h *hold) bool {
		if h.conn.client == newcomer.client {
			return byConn[h.conn] > byConn[newcomer]+1 || h.call.stalled()
		}
		return byClient[h.conn.client] > own+1 || byClient[h.conn.client] > own && h.call.stalled()
	})
}

// Send runs send, which writes one message of a stream.
func (c *Call) Send(send func() error) error {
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
