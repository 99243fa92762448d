package peersample

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestShortPollsOfOneClientLeaveRoomForAnother(t *testing.T) {
	for name, c := range map[string]struct {
		// Each 10 ms the hasty client starts so many polls, and waits so long for them.
		polls             int
		timeout, patience time.Duration
		othersTimeout     time.Duration
	}{
		"they time out":      {120, MinPollTimeout, time.Second, 300 * time.Millisecond},
		"they are cancelled": {30, DefaultPollTimeout, time.Millisecond, DefaultPollTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			amongPuppets(t, 100, func(t *testing.T, p *puppets) {
				ask := func(ctx context.Context, c *Client, timeout time.Duration) error {
					_, err := c.Poll(ctx, PollRequest{Request: Request{Count: 20}, Timeout: timeout})
					return err
				}
				hasty, other := p.NewClient(), p.NewClient()
				var refused atomic.Int64
				var others sync.WaitGroup
				for beat := range 100 {
					ctx, cancel := context.WithTimeout(t.Context(), c.patience)
					var polls sync.WaitGroup
					for range c.polls {
						polls.Go(func() {
							if errors.Is(ask(ctx, hasty, c.timeout), ErrTooManyPolls) {
								refused.Add(1)
							}
						})
					}
					polls.Wait()
					cancel()
					if beat%10 == 0 {
						others.Go(func() {
							if err := ask(t.Context(), other, c.othersTimeout); err != nil {
								t.Errorf("the other client's poll at beat %d: %v", beat, err)
							}
						})
					}
					time.Sleep(10 * time.Millisecond)
				}
				others.Wait()
				if refused.Load() == 0 {
					t.Error("nothing holds the hasty client back")
				}
			})
		})
	}
}
