package driver

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/limit"
)

// A step sends all its packets at once, and a policer drops the end of such a burst, however low the
// mean rate. So a node that loses many packets spaces them out. That takes wake-ups, which others save.

const (
	// Up to sendBurst packets then leave at once, and sendRate a second, which is a third more
	// than the busiest honest voter needs. Policers of 1,000 a second in bursts of 20 are common.
	sendBurst, sendRate = 16, 800
	// mostHeld is the end of the sampler's largest usual burst. Any more leave at once, so that a node
	// with more to send than sendRate is not held to it, and no packet waits for over 80 ms.
	mostHeld = 64
	// spacingTime is how long a loss keeps a voter's spaced, since it is awake anyway. Behind a policer it costs one burst each time.
	spacingTime = time.Minute
)

// spacing says when the loop's packets may leave.
type spacing struct {
	until core.Instant
	sends limit.Bucket
}

func newSpacing(now core.Instant) spacing {
	return spacing{until: now, sends: limit.NewBucket(now, sendRate, sendBurst)}
}

// space starts or prolongs the spacing. The caller holds mu.
func (l *loop) space(now core.Instant) {
	hold := l.longest
	if l.voting.active {
		hold = spacingTime
	}
	// What was lost for want of spacing says nothing of how much the link carries.
	if l.polls != nil && now >= l.spacing.until {
		l.polls.ExcuseDraws(now)
	}
	l.spacing.until = max(l.spacing.until, now+hold)
}

// allowance returns how many of the waiting packets to send now.
func (s *spacing) allowance(now core.Instant, waiting int) (count int) {
	if now >= s.until {
		return waiting
	}
	for count < waiting && s.sends.Take(now) {
		count++
	}
	return max(count, waiting-mostHeld)
}

// shorten returns how long the loop may pause while it holds so many packets.
func (*spacing) shorten(pause time.Duration, held int) time.Duration {
	if held == 0 {
		return pause
	}
	return min(pause, time.Duration(min(held+1, sendBurst))*time.Second/sendRate)
}
