package peersample

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// shareUnderSwings returns the share of its votes that a node gives over a link with room for all,
// whose round trip is longer for a part of each period. Callers wait for far longer than any reply takes.
func shareUnderSwings(p *puppets, added, slow, period time.Duration) float64 {
	p.voteFrom(0)
	p.locked(func() { p.timeout = MaxPollTimeout })
	p.background(func(ctx context.Context) {
		for ctx.Err() == nil {
			p.locked(func() { p.distance = added / 2 })
			time.Sleep(slow)
			p.locked(func() { p.distance = 0 })
			time.Sleep(period - slow)
		}
	})
	time.Sleep(15 * time.Second)
	return p.shareIn(time.Minute)
}

func TestALinkWhoseDelayVariesKeepsItsReplies(t *testing.T) {
	for _, c := range []struct{ added, slow, period time.Duration }{
		{260 * time.Millisecond, 4 * time.Second, 8 * time.Second},
		{300 * time.Millisecond, 5 * time.Second, 20 * time.Second},
		{300 * time.Millisecond, 2 * time.Second, 3 * time.Second},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			amongPuppets(t, 50, func(t *testing.T, p *puppets) {
				if share := shareUnderSwings(p, c.added, c.slow, c.period); share < 0.99 {
					t.Errorf("it gives %.0f%% of its votes", 100*share)
				}
			})
		})
	}
}

func TestALinkWhoseDelayVariesWidelyKeepsItsReplies(t *testing.T) {
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		share := shareUnderSwings(p, 600*time.Millisecond, 2*time.Second, 3*time.Second)
		knownbug.Shows(t, "varying-delay", share < 0.9, "it gives %.0f%% of its votes", 100*share)
	})
}
