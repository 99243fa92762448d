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
	// changedBy is the number of the connection that made the last change, or zero. The turn guards it.
	changedBy uint64
	// hangUpTime says how long after a call the hang-up of one that was given up may come.
	hangUpTime func(*conn) time.Duration
}

func newSubject(hangUpTime func(*conn) time.Duration) *subject {
	return &subject{turn: make(chan struct{}, 1), hangUpTime: hangUpTime}
}

// roundTrip is for a call that the network may have lost. Its sender's kernel
// resends that even after a close, and sends the hang-up only once it is acknowledged.
func roundTrip(c *conn) time.Duration { return min(c.Acknowledge(), longestTrip) }

// subjects are apart, so that a slow disk holds up no vote.
type subjects struct {
	reply, queries, switches, settings *subject
}

func newSubjects() subjects {
	return subjects{
		reply: newSubject(roundTrip), switches: newSubject(roundTrip), settings: newSubject(roundTrip),
		// A query that waited would miss its poll, whose result says what was asked.
		queries: newSubject(func(*conn) time.Duration { return 0 }),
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
	heardOut := time.Now().Add(s.hangUpTime(c.conn))
	for {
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
		// This call may be older than another connection's change. The wait is inside the turn, or a later call could pass it.
		if s.changedBy != 0 && s.changedBy != c.conn.number {
			sleep(ctx, time.Until(heardOut))
		}
		unsure := s.changes.Load() != before && c.multiplexed && c.conn.handled.Load() < c.conn.Arrived()
		err := c.givenUp(ctx)
		if err == nil && !unsure {
			s.changedBy = c.conn.number
			return nil
		}
		<-s.turn
		if err != nil {
			return err
		}
	}
}

func (s *subject) end() {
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
