package server

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tessellate/peersample/internal/api/apiconv"
)

// subject is something that calls change, one at a time. Each change names the subject's revision, and raises it.
// It is refused unless that is still the present one, so no delay can carry a call that was given up past a later change.
type subject struct {
	turn     chan struct{}
	revision uint64
	topic    topic
	// wasted is when a kept turn last ended unused. A call that came before then keeps none, so nobody waits behind two such.
	wasted time.Time
}

// topic is a kind of subject. One connection may carry calls for all of them at once.
type topic int

const (
	replyTopic topic = iota
	switchesTopic
	settingsTopic
	queryTopic
	topics
)

// newSubject starts at a random revision, so that a call for an earlier run or stream does not fit.
// That is never zero, and is exact as a number in any language's JSON.
func newSubject(of topic) *subject {
	return &subject{turn: make(chan struct{}, 1), revision: 1 + rand.Uint64N(1<<52), topic: of}
}

// refusal is the revision that a connection was last told to call again with. If its caller has done that once and still
// came too late, it keeps the turn for two of its round trips. A nearer caller could otherwise overtake it every time.
type refusal struct {
	subject  *subject
	revision uint64
	at       time.Time
	// kept, unless it is nil, gives up that turn.
	kept *time.Timer
}

// longestKept bounds what one caller can so cost the others. A slower one could not use a kept turn, and gets none.
const longestKept = 2 * time.Second

// subjects are apart, so that a slow disk holds up no vote. The query of each name of streams is one too.
type subjects struct {
	reply, switches, settings *subject
}

func newSubjects() subjects {
	return subjects{reply: newSubject(replyTopic), switches: newSubject(switchesTopic), settings: newSubject(settingsTopic)}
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
	refused := &callOf(ctx).conn.refused[s.topic]
	last, came := refused.Load(), time.Now()
	retries := last != nil && last.subject == s && last.revision == *ifRevision && refused.CompareAndSwap(last, nil)
	if !retries || last.kept == nil || !last.kept.Stop() {
		select {
		case s.turn <- struct{}{}:
		case <-ctx.Done():
			return nil, whyEnded(ctx)
		}
	}
	if s.revision != *ifRevision {
		told := &refusal{subject: s, revision: s.revision, at: time.Now()}
		if retries && came.After(s.wasted) && came.Sub(last.at) < longestKept {
			told.kept = time.AfterFunc(min(2*came.Sub(last.at), longestKept), func() {
				s.wasted = time.Now()
				<-s.turn
			})
		} else {
			<-s.turn
		}
		// Callers that share a connection have its refusal one after another.
		if other := refused.Load(); retries || other == nil || came.Sub(other.at) > longestKept {
			refused.Store(told)
		}
		return nil, apiconv.EncodeStale(told.revision)
	}
	return new(*ifRevision + 1), nil
}

func (s *subject) end() {
	s.revision++
	<-s.turn
}
