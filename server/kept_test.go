package server

import (
	"context"
	"errors"
	"iter"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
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
	for name, c := range map[string]struct {
		busy         time.Duration
		count, reply int
	}{
		"a prompt reader": {0, peersample.MaxCount, 1},
		"a busy reader":   {10 * time.Second, peersample.MaxCount, 1},
		"long replies":    {10 * time.Second, 100, peersample.MaxPollBytes},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			voters, results := harness.NewVoters(harness.NewNetwork(t), time.Millisecond).Nodes, make(chan weak.Pointer[peersample.Vote], 1)
			node := voters[0]
			for _, voter := range voters {
				harness.SetReply(t, voter.Node, strings.Repeat("v", c.reply), time.Hour)
			}
			r := newRig(t, func(s *service) { s.users.create = func() user { return watchedUser{node.NewClient(), results} } })
			go func() {
				events := r.client.Polls(t.Context(), peersample.PollSchedule{PollRequest: asking(c.count, ""), Interval: time.Minute})
				_ = readWhile(events, func() bool { time.Sleep(c.busy); return true }) // until the test ends
			}()
			result := <-results
			time.Sleep(5 * time.Second)
			if runtime.GC(); result.Value() != nil {
				t.Error("the daemon has kept the result")
			}
		})
	}
}

// With no room for replies, results must not pile up. Each can have a megabyte.
func TestResultsThatWaitToBeSentKeepTheirPollsPlacesAndExpire(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, func(s *service) { s.rooms.large.size = 0 })
		var waited atomic.Int32
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() {
				began := time.Now()
				_, err := r.client.Poll(t.Context(), asking(peersample.MaxCount, ""))
				if errors.Is(err, peersample.ErrExpired) && time.Since(began) < 2*time.Second {
					waited.Add(1)
				} else if !errors.Is(err, peersample.ErrTooManyPolls) {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if callers.Wait(); waited.Load() == 0 || waited.Load() > maxPolled/peersample.MaxCount {
			t.Errorf("%d results have waited at once", waited.Load())
		}
	})
}
