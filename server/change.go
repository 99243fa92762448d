package server

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

// longestTrip bounds the wait for a hang-up that may be on its way.
const longestTrip = time.Second

// subject is something that calls change. They do so one at a time, and each only if its caller still waits when
// its turn has come. So a call that was given up takes effect before whatever its caller does next, or never.
type subject struct {
	turn    chan struct{}
	changes atomic.Uint64
	// The turn guards when the last change ended, counted from epoch, and the number of its connection.
	changedAt time.Duration
	changedBy uint64
	// hearOut, unless it is nil, waits for a hang-up that may be on its way.
	hearOut func(context.Context, *conn)
}

func newSubject(hearOut func(context.Context, *conn)) *subject {
	return &subject{turn: make(chan struct{}, 1), hearOut: hearOut}
}

// awaitRoundTrip is for a call that the network may have lost. Its sender's kernel
// resends that even after a close, and sends the hang-up only once it is acknowledged.
func awaitRoundTrip(ctx context.Context, c *conn) { sleep(ctx, min(c.Acknowledge(), longestTrip)) }

// subjects are apart, so that a slow disk holds up no vote.
type subjects struct {
	reply, queries, switches, settings *subject
}

func newSubjects() subjects {
	return subjects{
		reply: newSubject(awaitRoundTrip), switches: newSubject(awaitRoundTrip), settings: newSubject(awaitRoundTrip),
		// A query that waited would miss its poll, whose result says what was asked.
		queries: newSubject(nil),
	}
}

// change runs apply in the call's turn.
func (s *subject) change(ctx context.Context, apply func() error) error {
	if err := s.begin(ctx); err != nil {
		return err
	}
	defer s.end()
	return apply()
}

// begin returns nil once it is the call's turn, which lasts until end.
func (s *subject) begin(ctx context.Context) error {
	c := callOf(ctx)
	for awaited := s.hearOut == nil; ; {
		// The wait for a client's frames is outside the turn, or that client could hold up the others.
		before := s.changes.Load()
		if err := c.awaitFrames(ctx); err != nil {
			return err
		}
		select {
		case s.turn <- struct{}{}:
		case <-ctx.Done():
			return whyEnded(ctx)
		}
		unsure := s.changes.Load() != before && c.multiplexed && c.conn.handled.Load() < c.conn.Arrived()
		err := c.givenUp(ctx)
		overtaken := !awaited && s.mayHaveOvertaken(c.conn)
		if err == nil && !unsure && !overtaken {
			s.changedBy = c.conn.number
			return nil
		}
		<-s.turn
		if err != nil {
			return err
		}
		if overtaken {
			s.hearOut(ctx, c.conn)
			awaited = true
		}
	}
}

// mayHaveOvertaken reports whether the last change came by another way, and since this connection was last sent anything.
func (s *subject) mayHaveOvertaken(c *conn) bool {
	return s.changedBy != c.number && s.changedAt > time.Duration(c.wroteAt.Load())
}

func (s *subject) end() {
	s.changedAt = time.Since(epoch)
	s.changes.Add(1)
	<-s.turn
}

// awaitFrames returns once HTTP/2 has acted on all that the client has sent so far, which may cancel this call.
func (c *call) awaitFrames(ctx context.Context) error {
	if !c.multiplexed {
		return nil
	}
	arrived := c.conn.Arrived()
	for runtime.Gosched(); c.conn.handled.Load() < arrived; time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			return whyEnded(ctx)
		}
	}
	return nil
}

// givenUp returns an error if nobody waits for the call. It asks the kernel, since ctx learns of a hang-up only later.
func (c *call) givenUp(ctx context.Context) error {
	if ctx.Err() != nil || c.conn.HungUp() {
		return whyEnded(ctx)
	}
	return nil
}
