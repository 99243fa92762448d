package server

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/bubble"
)

// overduePolls has the next poll ready as soon as its reader is.
type overduePolls struct{ user }

func (overduePolls) Polls(ctx context.Context, _ peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		for number, began := uint64(1), time.Now(); ; number++ {
			if !yield(peersample.PollEvent{Number: number, Elapsed: time.Since(began), Refusal: peersample.ErrOverloaded}, ctx.Err()) {
				return
			}
		}
	}
}

func TestAPollThatFellDueDuringTheFirstResultGetsANewQuery(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, calls, first := newRig(t, func(s *service) { s.users.create = func() user { return overduePolls{} } }), 0, true
		schedule := peersample.PollSchedule{PollRequest: asking(1, ""), Interval: time.Second, NextQuery: func() []byte { calls++; return nil }}
		for _, err := range r.client.Polls(t.Context(), schedule) {
			if check(t, err); !first {
				break
			}
			first = false
			time.Sleep(schedule.Interval * 5 / 4)
		}
		if calls < 2 {
			t.Error("the second poll had the first one's query")
		}
	})
}
