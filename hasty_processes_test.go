package peersample

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// hastyCrowd is so many processes. Each starts a poll of count at each gap, through a new client, and gives it up at once.
type hastyCrowd struct {
	processes, count int
	gap              time.Duration
}

// run polls until ctx ends.
func (c hastyCrowd) run(ctx context.Context, p *puppets) {
	var polls sync.WaitGroup
	defer polls.Wait()
	processes := make([]context.Context, c.processes)
	for i := range processes {
		processes[i] = newProcess(p.t)
	}
	for i := 0; ctx.Err() == nil; i++ {
		polls.Go(func() {
			request := PollRequest{Request: Request{Count: c.count}, Timeout: MinPollTimeout}
			_, _ = p.NewClient().Poll(processes[i%c.processes], request)
		})
		time.Sleep(c.gap / time.Duration(c.processes))
	}
}

func TestManyHastyProcessesLeaveRoomForAVoterWhoseLastPollHadNoReplies(t *testing.T) {
	const ms, span = time.Millisecond, 3 * time.Second
	for _, crowd := range []hastyCrowd{{40, 20, 2500 * time.Microsecond}, {10, 20, 10 * ms}, {80, 20, 100 * ms}, {20, 1000, 100 * ms}} {
		t.Run(fmt.Sprintf("%d that ask %d every %v", crowd.processes, crowd.count, crowd.gap), func(t *testing.T) {
			amongPuppets(t, 100, func(t *testing.T, p *puppets) {
				ctx, voter := newProcess(t), p.NewClient()
				_ = pollIn(ctx, voter, MinPollTimeout) // it gets no reply, now or later
				p.background(func(ctx context.Context) { crowd.run(ctx, p) })
				time.Sleep(time.Second + time.Nanosecond) // at first the crowd's processes are newcomers
				for range span / DefaultInterval {
					began := time.Now()
					synctest.Wait()
					if errors.Is(pollIn(ctx, voter, MinPollTimeout), ErrTooManyPolls) {
						t.Error("the voter is refused")
					}
					time.Sleep(DefaultInterval - time.Since(began))
				}
			})
		})
	}
}
