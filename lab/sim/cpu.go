package sim

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

const (
	unlimited = math.MaxInt
	// packetCost is what a node short of processor time is charged for reading a
	// packet, the signatures and replies that follow included.
	packetCost = 20 * time.Microsecond
	// longestWait is the most that such a node waits between steps.
	longestWait = time.Second
	// Such a node runs for its share of each slice, as in the testbed.
	slice = 100 * time.Millisecond
)

// cpu is how much processor time a process gets. The zero cpu has all it needs.
type cpu struct {
	paused bool
	// share is the part of the time that it gets if that is limited, and else zero.
	share float64
	// ran is the time of its last step while limited.
	ran time.Duration
	// since is when share was set.
	since time.Duration
}

func (c *cpu) throttle(now time.Duration, share float64) {
	c.share, c.ran, c.since = share, now, now
	if share >= 1 {
		c.share = 0
	}
}

// runsAt returns the first moment from t on at which the process is running,
// unless it is paused.
func (c *cpu) runsAt(t time.Duration) time.Duration {
	t = max(t, c.since)
	if into := (t - c.since) % slice; c.share > 0 && float64(into) > c.share*float64(slice) {
		return t - into + slice
	}
	return t
}

// budget returns how many packets the process may read in the step at now, or
// zero if it misses the step.
func (c *cpu) budget(now time.Duration) int {
	switch {
	case c.paused:
		c.ran = now
		return 0
	case c.share == 0:
		return unlimited
	}
	waited := now - c.ran
	earned := time.Duration(float64(waited) * c.share)
	if earned < core.Step && waited < longestWait {
		return 0
	}
	c.ran = now
	return max(1, int(earned/packetCost))
}
