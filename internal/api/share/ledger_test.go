package share

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

type socket struct {
	net.Conn
	closed bool
}

func (s *socket) Close() error {
	s.closed = true
	return nil
}

func closed(c *Conn) bool { return c.Conn.(*socket).closed }

var small = Limits{Connections: 8, Calls: 8, Streams: 4, ReplyBytes: 100}

func stream(t *testing.T, c *Conn) (context.Context, *Call) {
	t.Helper()
	call := c.begin(false)
	ctx, _, err := call.Stream(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return ctx, call
}

func TestAClientsFloodOfOneKindSparesItsOtherConnections(t *testing.T) {
	for _, floodCalls := range []bool{false, true} {
		l := NewLedger(small)
		open := func(call bool) *Conn {
			c := l.open(&socket{}, "one")
			if call {
				c.begin(true)
			}
			return c
		}
		other := open(!floodCalls)
		for range 100 {
			open(floodCalls)
		}
		if closed(other) {
			t.Errorf("a flood with calls: %v; it displaced the one connection of the other kind", floodCalls)
		}
	}
}

func TestLargestClientGivesWay(t *testing.T) {
	l := NewLedger(small)
	idle, slow := l.open(&socket{}, "idle"), l.open(&socket{}, "slow")
	slow.begin(true)
	for range 100 {
		c := l.open(&socket{}, "leaky")
		c.begin(false)
		if c.begin(false); closed(c) {
			t.Fatal("a newcomer was turned away")
		}
	}
	for range 100 {
		l.open(&socket{}, "leaky")
	}
	if closed(idle) || closed(slow) || l.connections.used != small.Connections || l.calls.used > small.Calls {
		t.Errorf("closed %v and %v, with %+v", closed(idle), closed(slow), l.Usage())
	}
}

func TestAmongEqualsTheStalestGivesWay(t *testing.T) {
	l := NewLedger(small)
	streaming, busy, stale := l.open(&socket{}, ""), l.open(&socket{}, ""), l.open(&socket{}, "")
	stream(t, streaming)
	for range 100 {
		busy.begin(true).finish()
		l.open(&socket{}, "")
	}
	if closed(streaming) || closed(busy) || !closed(stale) {
		t.Errorf("closed: streaming %v, busy %v, stale %v", closed(streaming), closed(busy), closed(stale))
	}
}

func TestStreamsAreSharedEvenly(t *testing.T) {
	l := NewLedger(small)
	var streams []context.Context
	for _, name := range []string{"a", "a", "a", "a", "b", "b"} {
		ctx, _ := stream(t, l.open(&socket{}, name))
		streams = append(streams, ctx)
	}
	for i, ctx := range streams {
		if displaced := errors.Is(context.Cause(ctx), ErrDisplaced); displaced != (i < 2) {
			t.Errorf("stream %d: displaced is %v", i, displaced)
		}
	}
	for _, name := range []string{"a", "b"} {
		if _, _, err := l.open(&socket{}, name).begin(true).Stream(t.Context()); !errors.Is(err, ErrFull) {
			t.Errorf("a third stream of %s: %v", name, err)
		}
	}
}

func TestStalledStreamGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLedger(small)
		for _, name := range []string{"a", "b", "c"} {
			stream(t, l.open(&socket{}, name))
		}
		ctx, call := stream(t, l.open(&socket{}, "d"))
		go func() { _ = call.Send(func() error { <-ctx.Done(); return nil }) }()
		newcomer := l.open(&socket{}, "e")
		if _, _, err := newcomer.begin(true).Stream(t.Context()); !errors.Is(err, ErrFull) {
			t.Errorf("before the stall: %v", err)
		}
		time.Sleep(2 * stallTime)
		if stream(t, newcomer); !errors.Is(context.Cause(ctx), ErrDisplaced) {
			t.Error("another stream gave way")
		}
	})
}

func TestUnreadRepliesHoldUpOnlyTheirOwnClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLedger(small)
		build := func(name string) (*Conn, time.Duration) {
			c, began := l.open(&socket{}, name), time.Now()
			if err := c.begin(true).BuildLarge(t.Context(), 30, func() {}); err != nil {
				t.Fatal(err)
			}
			return c, time.Since(began)
		}
		bystander, _ := build("bystander")
		oldest, _ := build("deaf")
		if _, waited := build("deaf"); waited != patience {
			t.Errorf("a client with an unread reply waited %v", waited)
		}
		if _, waited := build("newcomer"); waited != 0 || closed(bystander) || !closed(oldest) {
			t.Errorf("a newcomer waited %v; closed: bystander %v, oldest %v", waited, closed(bystander), closed(oldest))
		}
	})
}

func TestClosingLeavesNothingBehind(t *testing.T) {
	l := NewLedger(small)
	c := l.open(&socket{}, "a")
	_, call := stream(t, c)
	err := errors.Join(call.BuildLarge(t.Context(), 30, func() {}), c.Close(), c.Close())
	// HTTP/2 may still start the handlers of a closed connection.
	_, _, late := c.begin(false).Stream(t.Context())
	if held := l.connections.used + l.calls.used + l.streams.used + l.replies.used + len(l.clients); err != nil || late == nil || held != 0 {
		t.Errorf("%d are held; %v, %v", held, err, late)
	}
}
