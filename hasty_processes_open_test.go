package peersample

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestManyHastyProcessesShutOutAVoterWhoseLastPollHadNoReplies(t *testing.T) {
	amongPuppets(t, 100, func(t *testing.T, p *puppets) {
		var polls sync.WaitGroup
		defer polls.Wait()
		var hasty [40]context.Context
		for i := range hasty {
			hasty[i] = newProcess(t)
		}
		ctx, voter, refused := newProcess(t), p.NewClient(), 0
		_ = pollIn(ctx, voter, MinPollTimeout) // it gets no reply
		for beat := range 100 {
			for i := range 4 * len(hasty) {
				polls.Go(func() { _ = pollIn(hasty[i%len(hasty)], p.NewClient(), MinPollTimeout) })
			}
			if synctest.Wait(); beat%25 == 15 && errors.Is(pollIn(ctx, voter, 300*time.Millisecond), ErrTooManyPolls) {
				refused++
			}
			time.Sleep(10 * time.Millisecond)
		}
		knownbug.Shows(t, "many-hasty-processes", refused > 0, "%d of its 4 polls are refused", refused)
	})
}
