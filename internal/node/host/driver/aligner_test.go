package driver

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// steadyClient is a clock.Sleeper in virtual time, with a client that asks for a
// round at a fixed period.
type steadyClient struct {
	aligner           aligner
	now, next, period time.Duration
	woken             bool
}

func (c *steadyClient) Wake() { c.woken = true }
func (c *steadyClient) Stop() {}

func (c *steadyClient) Sleep(d time.Duration) bool {
	end := c.now + d
	for c.woken = false; c.next <= end && !c.woken; c.next += c.period {
		c.now = max(c.now, c.next)
		c.aligner.noteRound(c.now)
	}
	if !c.woken {
		c.now = end
	}
	return true
}

func TestStepsFollowRoundsAndKeepTheirPace(t *testing.T) {
	const ms = time.Millisecond
	for _, period := range []time.Duration{ms, 25 * ms, 240 * ms, 250 * ms, 260 * ms, 300 * ms, time.Second, time.Hour} {
		for phase := ms; phase < core.Step; phase += 31 * ms {
			c := &steadyClient{next: phase, period: period}
			c.aligner.sleeper, c.aligner.follows = c, true
			for step := range 40 {
				began := c.now
				c.aligner.sleep(began, began, core.Step)
				if gap := c.now - began; gap < core.Step*7/8 || gap > core.Step*17/16 {
					t.Fatalf("rounds every %v from %v: step %d came after %v", period, phase, step, gap)
				}
				if step >= 20 && period == core.Step && !c.aligner.afterRound {
					t.Fatalf("rounds from %v: step %d still has a wake-up of its own", phase, step)
				}
			}
		}
	}
}
