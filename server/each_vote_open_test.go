package server

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/knownbug"
)

// handing notes that the result of a schedule's first poll has been taken from it, after which that counts as seen.
type handing struct {
	user
	handed *atomic.Bool
}

func (h handing) Polls(ctx context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		for event, err := range h.user.Polls(ctx, schedule) {
			if event.Number == 1 && event.Votes != nil {
				h.handed.Store(true)
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

func TestAResultCountsThoughTheGoClientDropsItAfterAStallAtAVote(t *testing.T) {
	t.Parallel()
	var handed atomic.Bool
	r := newRig(t, func(s *service) {
		create := s.users.create
		s.users.create = func() user { return handing{create(), &handed} }
	})
	schedule, stalledAt := peersample.PollSchedule{PollRequest: asking(20, ""), EachVote: true}, uint64(0)
	for event, err := range r.client.Polls(t.Context(), schedule) {
		check(t, err)
		if event.Arrived != nil && stalledAt == 0 {
			stalledAt = event.Number
			time.Sleep(peersample.DefaultPollTimeout + staleAfter + readerSlack)
		} else if event.Arrived == nil && event.Number == stalledAt {
			knownbug.Shows(t, "each-vote-client-repeats", handed.Load() && errors.Is(event.Refusal, peersample.ErrExpired), "the node has handed over a result that its reader never got")
			break
		}
	}
}
