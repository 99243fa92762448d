package server

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/host/missed"
	"github.com/tessellate/peersample/test/bubble"
)

// ledger counts the rounds and results that a node's streams have given, those that it was told were missed, and the open streams.
type ledger struct{ given, missed, open atomic.Int64 }

// counted waits for the streams to end, and returns how many rounds the node takes for used.
func (l *ledger) counted(t *testing.T) int {
	await(t, "the streams have ended", func() bool { return l.open.Load() == 0 })
	return int(l.given.Load() - l.missed.Load())
}

// heeding is a user that hears of misses when a node does: with each call or event, and at a stream's end.
type heeding struct {
	user
	*ledger
}

func newHeedingRig(t *testing.T) (*rig, *ledger) {
	told := new(ledger)
	return newRig(t, func(s *service) {
		create := s.users.create
		s.users.create = func() user { return heeding{create(), told} }
	}), told
}

func heed[Event any](ctx context.Context, l *ledger, events iter.Seq2[Event, error], isRound func(Event) bool) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		l.open.Add(1)
		defer l.open.Add(-1)
		hear := func() { l.missed.Add(int64(missed.Of(ctx).Take())) }
		defer hear()
		for event, err := range events {
			if hear(); isRound(event) {
				l.given.Add(1)
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

func (h heeding) SampleInto(buffer []peersample.Peer, request peersample.Request) (peersample.Round, error) {
	h.missed.Add(int64(request.Missed))
	return h.user.SampleInto(buffer, request)
}

func (h heeding) Poll(ctx context.Context, request peersample.PollRequest) (peersample.PollResult, error) {
	h.missed.Add(int64(request.Missed))
	return h.user.Poll(ctx, request)
}

func (h heeding) StreamInto(ctx context.Context, buffer []peersample.Peer, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return heed(ctx, h.ledger, h.user.StreamInto(ctx, buffer, request), func(e peersample.Event) bool { return e.Peers != nil })
}

func (h heeding) Polls(ctx context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return heed(ctx, h.ledger, h.user.Polls(ctx, schedule), func(e peersample.PollEvent) bool { return e.Votes != nil })
}

func TestTheMissesThatACallReportsReachTheNodeOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, told := newHeedingRig(t)
		for _, missed := range []int{3, 0} {
			request := peersample.Request{Count: 20, Missed: missed}
			_, err := r.client.SampleRound(request)
			check(t, err)
			_, err = r.client.Poll(t.Context(), peersample.PollRequest{Request: request})
			check(t, err)
		}
		if got := told.missed.Load(); got != 6 {
			t.Errorf("the node has heard of %d", got)
		}
	})
}

func TestAResultThatExpiresInTheServerIsReportedWithTheNextPoll(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, told := newHeedingRig(t)
		api := r.grpc(t)
		for _, query := range []string{"be old", ""} {
			ctx, call := connect.NewClientContext(t.Context())
			call.RequestHeader().Set(endpoint.ClientHeader, "script")
			if _, err := api.Poll(ctx, apiconv.EncodePollRequest(asking(20, query))); (err == nil) != (query == "") {
				t.Fatalf("the query %q gave the error %v", query, err)
			}
		}
		if got := told.missed.Load(); got != 1 {
			t.Errorf("the node has heard of %d misses", got)
		}
	})
}

func TestTheDaemonsNodeHearsOfRoundsThatWhenDueDropsWhileItRuns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, told := newHeedingRig(t)
		for _, err := range peersample.WhenDue(t.Context(), r.client, peersample.StreamRequest{Request: twenty, Interval: 50 * time.Millisecond}, nil) {
			check(t, err)
			await(t, "a miss is reported", func() bool { return told.missed.Load() > 0 })
			break
		}
	})
}

func TestRoundsThatWhenDueHoldsAtItsEndDoNotCountAtTheDaemonsNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, breaks := range []bool{true, false} {
			r, told := newHeedingRig(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			came, seen := 0, 0
			early := func(peersample.Round) {
				if came++; came == 4 && !breaks {
					cancel()
				}
			}
			request := peersample.StreamRequest{Request: twenty, Interval: 100 * time.Millisecond, Ahead: time.Second}
			for _, err := range peersample.WhenDue(ctx, r.client, request, early) {
				if err == nil {
					seen++
				}
				if breaks {
					break
				}
			}
			// The client also reports the round that it has asked for, which may not have been drawn.
			if got := told.counted(t); got > seen || got < seen-1 {
				t.Errorf("%d rounds count, and %d were seen", got, seen)
			}
		}
	})
}

func TestEveryRoundOfAPromptReaderCounts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const reads = 5
		r, told := newHeedingRig(t)
		seen := 0
		for _, err := range r.client.Rounds(t.Context(), twenty, 0) {
			check(t, err)
			if seen++; seen == reads {
				break
			}
		}
		// A busy machine can look like a far daemon, of which more is asked for ahead.
		if got := told.counted(t); got > seen || got < seen/2 {
			t.Errorf("%d rounds count, and %d were seen", got, seen)
		}
	})
}

func TestAResultThatTheGoClientDropsAfterAStallAtAVoteDoesNotCount(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, told := newHeedingRig(t)
		schedule, stalledAt := peersample.PollSchedule{PollRequest: asking(20, ""), EachVote: true}, uint64(0)
		for event, err := range r.client.Polls(t.Context(), schedule) {
			check(t, err)
			if event.Arrived != nil && stalledAt == 0 {
				stalledAt = event.Number
				time.Sleep(peersample.DefaultPollTimeout + fresh.Grace + readerSlack)
			} else if event.Arrived == nil && event.Number == stalledAt {
				if !errors.Is(event.Refusal, peersample.ErrExpired) {
					t.Fatalf("after the stall came %+v", event)
				}
				break
			}
		}
		if got := told.counted(t); got > 0 || told.given.Load() == 0 {
			t.Errorf("%d of %d results count, and none was seen", got, told.given.Load())
		}
	})
}

func TestResultsBehindTheOneAtWhichAnUnpacedReaderLeavesDoNotCount(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, told := newHeedingRig(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set(endpoint.ClientHeader, "voter")
		schedule := peersample.PollSchedule{PollRequest: asking(20, ""), Interval: 20 * time.Millisecond}
		stream, err := r.grpc(t).StreamPolls(ctx, apiconv.EncodeSchedule(schedule))
		check(t, err)
		defer stream.Close()
		if !stream.Receive() {
			t.Fatal(stream.Err())
		}
		await(t, "more results are sent", func() bool { return told.given.Load() > 2 })
		cancel()
		if got := told.counted(t); got != 1 {
			t.Errorf("%d of %d results count, and one was seen", got, told.given.Load())
		}
	})
}
