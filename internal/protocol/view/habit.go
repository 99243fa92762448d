package view

import "time"

// A reader that has recovered from a slow spell asks, while it is refused, just as a retrier does. But no retrier has ever
// taken the usual pace while it was served. A user that has done so for settledTime is not taken for one in the next keptTime.

// habitPace is a little under the usual one, so that a round may be lost now and then.
const habitPace = 0.95 * usualAsked

// habit is a user's record of taking the usual pace.
type habit struct {
	// since and paidUntil are of its latest run at that pace.
	since, paidUntil time.Duration
	trustedUntil     time.Duration
}

func newHabit(now time.Duration) habit { return habit{since: now, paidUntil: now, trustedUntil: now} }

// take follows a request that is served.
func (h *habit) take(now time.Duration, samples float64) {
	if now > h.paidUntil+leastLag {
		h.since, h.paidUntil = now, now
	} else if now-h.since >= settledTime {
		h.trustedUntil = now + keptTime
	}
	h.paidUntil = min(h.paidUntil+lasting(samples, habitPace), now+mostAhead)
}

// giveBack follows samples that went unused.
func (h *habit) giveBack(samples float64) { h.paidUntil -= lasting(samples, habitPace) }
