package server

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/api/apiconv"
)

// subject is something that calls change, one at a time. A call that was given up must take effect before
// whatever its caller does next, or never.
//
// Each change raises the subject's revision. A call that names one is refused unless that is still the
// present one, so no delay can carry it past a later change. A call that names none is served only if its caller
// still waits when its turn has come. The kernel knows that at once on a Unix socket. Over TCP a hang-up can be late
// or lost, on loopback too, since a tunnel may end there. So there every call must name a revision.
type subject struct {
	turn     chan struct{}
	revision atomic.Uint64
}

// newSubject starts at a random revision, so that a call for an earlier run or stream does not fit.
// That is never zero, and is exact as a number in any language's JSON.
func newSubject() *subject {
	s := &subject{turn: make(chan struct{}, 1)}
	s.revision.Store(1 + rand.Uint64N(1<<52))
	return s
}

// subjects are apart, so that a slow disk holds up no vote. Each named stream's query is one too.
type subjects struct {
	reply, streamNames, switches, settings *subject
}

func newSubjects() subjects {
	return subjects{reply: newSubject(), streamNames: newSubject(), switches: newSubject(), settings: newSubject()}
}

// change runs apply in the call's turn. It returns the new revision to a call that has named one.
func (s *subject) change(ctx context.Context, ifRevision *uint64, apply func() error) (*uint64, error) {
	next, err := s.begin(ctx, ifRevision)
	if err != nil {
		return nil, err
	}
	defer s.end()
	return next, apply()
}

// begin is change for a call that applies the change itself, and then calls end.
func (s *subject) begin(ctx context.Context, ifRevision *uint64) (next *uint64, _ error) {
	if ifRevision == nil && callOf(ctx).conn.overTCP() {
		return nil, invalid("a change over TCP needs ifRevision, or one that was given up could undo a later one: " +
			"use the Unix socket, upgrade the Go client, or send 0 and call again with the revision that the refusal names")
	}
	if err := s.awaitTurn(ctx); err != nil || ifRevision == nil {
		return nil, err
	}
	if present := s.revision.Load(); present != *ifRevision {
		<-s.turn
		return nil, apiconv.EncodeStale(present)
	}
	return new(*ifRevision + 1), nil
}

// awaitTurn returns nil once it is the call's turn, which lasts until end.
func (s *subject) awaitTurn(ctx context.Context) error {
	for c := callOf(ctx); ; {
		// The wait for a client's frames is outside the turn, or that client could hold up the others.
		before := s.revision.Load()
		if err := c.awaitFrames(ctx); err != nil {
			return err
		}
		select {
		case s.turn <- struct{}{}:
		case <-ctx.Done():
			return whyEnded(ctx)
		}
		unsure := s.revision.Load() != before && c.multiplexed && c.conn.handled.Load() < c.conn.Arrived()
		err := c.givenUp(ctx)
		if err == nil && !unsure {
			return nil
		}
		<-s.turn
		if err != nil {
			return err
		}
	}
}

func (s *subject) end() {
	s.revision.Add(1)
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
