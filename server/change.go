package server

import (
	"context"
	"math/rand/v2"

	"github.com/tessellate/peersample/internal/api/apiconv"
)

// subject is something that calls change, one at a time. Each change names the subject's revision, and raises it.
// It is refused unless that is still the present one, so no delay can carry a call that was given up past a later change.
type subject struct {
	turn     chan struct{}
	revision uint64
}

// newSubject starts at a random revision, so that a call for an earlier run or stream does not fit.
// That is never zero, and is exact as a number in any language's JSON.
func newSubject() *subject {
	return &subject{turn: make(chan struct{}, 1), revision: 1 + rand.Uint64N(1<<52)}
}

// subjects are apart, so that a slow disk holds up no vote. The query of each name of streams is one too.
type subjects struct {
	reply, switches, settings *subject
}

func newSubjects() subjects {
	return subjects{reply: newSubject(), switches: newSubject(), settings: newSubject()}
}

// change runs apply in the call's turn. It returns the new revision.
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
	if ifRevision == nil {
		return nil, invalid("a change needs ifRevision, or one that was given up could undo a later one: " +
			"upgrade the Go client, or send 0 and call again with the revision that the refusal names")
	}
	// The order of changes does not rest on this. It keeps a lease from beginning for an application that has died.
	if err := callOf(ctx).givenUp(ctx); err != nil {
		return nil, err
	}
	select {
	case s.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, whyEnded(ctx)
	}
	if present := s.revision; present != *ifRevision {
		<-s.turn
		return nil, apiconv.EncodeStale(present)
	}
	return new(*ifRevision + 1), nil
}

func (s *subject) end() {
	s.revision++
	<-s.turn
}
