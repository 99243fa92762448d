package peersample

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestManyHastyClientsUseUpAnothersReserve(t *testing.T) {
	amongPuppets(t, 100, func(t *testing.T, p *puppets) {
		ask := func(c *Client, timeout time.Duration) error {
			_, err := c.Poll(t.Context(), PollRequest{Request: Request{Count: 20}, Timeout: timeout})
			return err
		}
		var polls sync.WaitGroup
		startHasty := func() {
			for range 16 {
				hasty := p.NewClient()
				for range 10 {
					polls.Go(func() { _ = ask(hasty, MinPollTimeout) })
				}
			}
		}
		startHasty() // these are given up, and leave no room
		polls.Wait()
		startHasty() // these draw on the reserves
		defer polls.Wait()
		synctest.Wait()
		err := ask(p.NewClient(), 250*time.Millisecond)
		knownbug.Shows(t, "reserves-used-up", errors.Is(err, ErrTooManyPolls), "the other client's error is %v", err)
	})
}
