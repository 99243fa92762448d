package poll

import "time"

// A link that reorders packets before its queue brings a trial's last two volleys together, and so looks fast. If pings then
// stay overdue, the node makes untimed trials. Their second volley leaves well before the replies, and shows only whether
// the pause has drained a queue. Each that has takes a fifth off the limit, as in TCP, and the limit then creeps up again.

const (
	// Untimed trials begin when pings have been overdue for untimedSpell. They pause for untimedPause, and the second volley leads by untimedLead.
	untimedSpell, untimedPause, untimedLead = 5 * time.Second, 2 * trialTime, 3 * GatherTime
	// Each cut leaves untimedShare of the limit. The first, which takes two trials in a row, leaves firstUntimedShare of the replies.
	untimedShare, firstUntimedShare = 0.8, 0.5
)

// wantsUntimed reports whether the next trial is to be one.
func (u *uplink) wantsUntimed(now time.Duration) bool {
	if u.limited(now) {
		return u.untimed && u.gauge.high
	}
	u.untimed = false
	return u.overdue.lead >= untimedSpell
}

// concludeUntimed cuts the limit, unless the trial began before the last cut.
func (u *uplink) concludeUntimed(now time.Duration, t *trial) {
	again, rate := u.filled(now), untimedShare*u.rate
	if !t.drained() || t.before.sent < u.fell {
		u.retrial = min(2*u.retrial, longestRetrial)
		return
	}
	if u.drainedAt, u.retrial = now, alertPause; !u.limited(now) {
		if !again {
			return
		}
		rate = firstUntimedShare * t.admitted / untimedPause.Seconds()
	}
	queue := min(t.ahead.median(), MaxTimeout)
	u.limit(now, max(rate, leastRate))
	u.untimed, u.liftable, u.proven = true, now+riseTime, u.rate
	u.backlog, u.tried = u.rate*queue.Seconds(), now+queue
}
