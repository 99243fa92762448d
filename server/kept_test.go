package server

import (
	"context"
	"iter"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/bubble"
	"github.com/tessellate/peersample/test/harness"
)

// watchedUser is a real one, which shows whether its results are still in memory.
type watchedUser struct {
	user
	results chan weak.Pointer[peersample.Vote]
}

func (u watchedUser) Polls(ctx context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		u.user.Polls(ctx, schedule)(func(event peersample.PollEvent, err error) bool {
			if event.Votes != nil {
				u.results <- weak.Make(&event.Votes[0])
			}
			return yield(event, err)
		})
	}
}

// Such a result can have a megabyte, and a daemon 72 streams.
func TestASlowStreamKeepsNoLargeResult(t *testing.T) {
	for name, busy := range map[string]time.Duration{"a prompt reader": 0, "a busy reader": 10 * time.Second} {
		bubble.Run(t, name, func(t *testing.T) {
			node, results := harness.NewVoters(harness.NewNetwork(t), time.Millisecond).Nodes[0], make(chan weak.Pointer[peersample.Vote], 1)
			r := newRig(t, func(s *service) { s.users.create = func() user { return watchedUser{node.NewClient(), results} } })
			go func() {
				for range r.client.Polls(t.Context(), peersample.PollSchedule{PollRequest: asking(peersample.MaxCount, ""), Interval: time.Minute}) {
					time.Sleep(busy)
				}
			}()
			result := <-results
			time.Sleep(5 * time.Second)
			if runtime.GC(); result.Value() != nil {
				t.Error("the daemon has kept the result")
			}
		})
	}
}
