package peersample

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestShortPollsOfOneClientLeaveRoomForAnother(t *testing.T) {
	amongPuppets(t, 100, func(t *testing.T, p *puppets) {
		ask := func(c *Client, timeout time.Duration) error {
			_, err := c.Poll(t.Context(), PollRequest{Request: Request{Count: 20}, Timeout: timeout})
			return err
		}
		hasty, other := p.NewClient(), p.NewClient()
		if err := ask(other, 300*time.Millisecond); err != nil {
			t.Fatal(err)
		}
		var polls sync.WaitGroup
		for range 120 {
			polls.Go(func() { _ = ask(hasty, MinPollTimeout) })
		}
		polls.Wait()
		err := ask(other, 300*time.Millisecond)
		knownbug.Shows(t, "short-polls-lockout", errors.Is(err, ErrTooManyPolls), "the other client's error is %v", err)
	})
}
