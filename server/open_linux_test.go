package server

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/test/bubble"
)

// stalling is a user whose polls say in TooSoon how many were stated to be open. One with a query waits until it is let go.
type stalling struct {
	user
	began, letGo chan struct{}
}

func (s stalling) Poll(ctx context.Context, request peersample.PollRequest) (peersample.PollResult, error) {
	result, err := s.user.Poll(ctx, request)
	if result.TooSoon = request.Open; len(request.Query) > 0 {
		s.began <- struct{}{}
		<-s.letGo
	}
	return result, err
}

// The node has handed the first result over, and the server or the client may yet drop it.
func TestAPollIsOpenUntilItsCallerHasTheResult(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began, letGo := make(chan struct{}), make(chan struct{})
		r := newRig(t, func(s *service) {
			create := s.users.create
			s.users.create = func() user { return stalling{create(), began, letGo} }
		})
		wantOpen := func(c *client.Client, want int) {
			t.Helper()
			if result, err := c.Poll(t.Context(), asking(20, "")); err != nil || result.TooSoon != want {
				t.Errorf("%d polls are open, want %d: %v", result.TooSoon, want, err)
			}
		}
		address, move := r.farAway(t, "unix", 0)
		first, other := newClient(t, address), newClient(t, "unix:"+r.path)
		other.Name = first.Name
		var call sync.WaitGroup
		call.Go(func() { _, _ = first.Poll(t.Context(), asking(20, "wait")) })
		<-began
		wantOpen(other, 1)
		// Its result is now on its way for a second.
		move(2 * time.Second)
		close(letGo)
		time.Sleep(100 * time.Millisecond)
		move(0)
		wantOpen(first, 1)
		call.Wait()
		wantOpen(first, 0)
	})
}
