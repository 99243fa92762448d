package poll

import "time"

// A queue for each flow reorders packets that leave together. A trial's pings then get to the modem side
// by side, and a full link looks fast. So a node whose votes stay late in spite of its trials makes slow ones:
//
//	before    middle    ahead    a burst    behind    the rest
//
// These leave 217 ms or more apart, and replies are gathered throughout.
// While a queue stands, the last two volleys leave it as far apart as the link takes over all that was sent between them.

const (
	// Pings must have been late for lagTime, in outOfOrder trials or more. The time doubles with each run of slow trials that sets no limit.
	lagTime, longestLagTime, outOfOrder = 3 * time.Second, 10 * time.Minute, 3
	// A run has up to slowRun, since each makes votes late by itself.
	slowRun = 4
	// After inOrder timings in a row, the usual trials are believed again.
	inOrder = 4
	// The first trial beyond a limit may meet the end of a swing, so the second follows after doubtTime.
	doubtTime = 10 * time.Second
	// On a swamped link the node's other packets take most of what a pause frees. So that lasts as long as a ping, up to longestPause.
	longestPause = 9 * trialTime
	// The burst is slowBurst of the replies so far, for which the pause has made room. A longer pause does not add to it.
	// The node uses slowShare of so rough a timing.
	slowBurst, slowShare = 0.15, 0.85
)

// lag says when a trial is to be slow.
type lag struct {
	// Trials have been late since a time, and the last was weighed at noted.
	since, noted, patience time.Duration
	// Of the usual ones, the last so many were late and timed nothing, or timed the link.
	quick, timings int
	// due is what is left of a run.
	due int
	// swampedUntil is confirmTime after a trial last found a link without a limit so.
	swampedUntil time.Duration
}

func (l *lag) swamped(now time.Duration) bool { return now < l.swampedUntil }

func (l *lag) restart(now time.Duration) { l.since, l.quick, l.due = now, 0, 0 }

// hurries reports whether the next trial should come soon.
func (l *lag) hurries() bool { return l.due > 0 || l.quick > 0 && l.patience <= 2*lagTime }

// noteLag takes each trial that has been weighed.
func (u *uplink) noteLag(now time.Duration, t *trial) {
	l := &u.lag
	if u.fell == now || now-l.noted > 2*longestRetrial {
		*l = lag{since: now, patience: lagTime, timings: l.timings, swampedUntil: now}
	}
	if !u.limited(now) && t.swampedAfter() != Never {
		l.swampedUntil = now + confirmTime
	}
	took, _ := t.behind.behind(t.ahead)
	switch l.noted = now; {
	case t.slow:
		if by, agreed := t.before.behind(t.ahead); agreed && by < leastTiming && !l.swamped(now) {
			l.restart(now) // it is distance, or another program's queue
		}
	case u.futile && (l.quick == 0 && !l.swamped(now) || t.drained()):
	case !u.futile && took >= leastTiming:
		l.quick, l.timings = 0, l.timings+1
		u.disordered = u.disordered && l.timings < inOrder
	default:
		if l.quick, l.timings = l.quick+1, 0; l.quick >= outOfOrder && now-l.since >= l.patience {
			l.restart(now)
			l.due, l.patience = slowRun, min(2*l.patience, longestLagTime)
		}
	}
	if t.before.median() <= overdueTime {
		l.restart(now)
	}
}

// slowDown makes a new trial a slow one, if one is due, or if a limit that only those can renew is about to lapse.
// A delay that swings in step with them can pass for a queue, so such a limit is also tried as soon as pings are prompt.
func (u *uplink) slowDown(now time.Duration, t *trial) {
	pause, share := 2*trialTime, slowBurst
	switch limited := u.limited(now); {
	case u.lag.due > 0:
		if u.lag.due, t.beyond = u.lag.due-1, false; !limited {
			pause += trialTime // repeats leave little of the link to drain the queue
			if u.lag.swamped(now) {
				long := min(max(u.gauge.latest, pause), longestPause)
				pause, share, t.least = long, share*pause.Seconds()/long.Seconds(), firstBurst
			}
		}
	case u.disordered && limited && (u.limitedUntil-now < confirmTime || u.doubtful && !u.gauge.high) && len(u.trials) == 0:
		t.planned, t.beyond = u.rate*roomTime.Seconds(), true
	default:
		return
	}
	t.slow, t.share, t.ends, u.released = true, share, now+pause/2, now+pause+3*trialTime
}

// proceed takes a slow trial's next step, and reports whether it was the last.
func (t *trial) proceed(now time.Duration, config *Config) (done bool) {
	switch t.steps++; t.steps {
	case 1:
		t.middle, t.ends = sendVolley(now, config, t.witnesses, trialPatience), 2*t.ends-t.before.sent
		return false
	case 2:
		t.ahead, t.between = sendVolley(now, config, t.witnesses, trialPatience), 0
	case 3:
		if t.beyond {
			t.between = 0 // no queue stands, so that has left
		} else {
			t.planned = max(t.share*t.admitted, t.least)
		}
		t.burst = t.release(config, t.planned)
		t.between += t.burst
	case 4:
		t.behind, t.sent = sendVolley(now, config, t.witnesses, trialPatience), t.between
	default:
		return true
	}
	t.ends = now + trialTime
	return false
}

// drainedSteadily tells a queue from a delay that has fallen at once.
func (t *trial) drainedSteadily() bool {
	overflowed := t.middle.answers-t.before.answers >= Witnesses/3
	return (overflowed || t.middle.gained(t.before, leastTiming/2)) && t.ahead.gained(t.middle, leastTiming)
}

// burstShows reports whether the burst has slowed the delay's fall by about as much as the timing implies.
// Another program's queue drains all the same, and the timing then says only how much the node chose to send.
func (t *trial) burstShows(later, took time.Duration) bool {
	fell, _ := t.middle.behind(t.ahead)
	cost := later.Seconds() + (took-later).Seconds()*fell.Seconds()/(t.ahead.sent-t.middle.sent).Seconds()
	implied := took.Seconds() * t.burst / t.sent
	return cost > max(implied/2, leastTiming.Seconds()) && cost < agreement*implied+scatter.Seconds()
}

// weighSlow takes a slow trial, and reports whether it told anything.
func (c *capacity) weighSlow(now time.Duration, t *trial) (told bool) {
	later, agreed := t.behind.behind(t.ahead)
	took := later + t.behind.sent - t.ahead.sent
	if t.beyond {
		took -= trialTime
	}
	if !agreed || took < leastTiming || !t.beyond && (!t.drainedSteadily() || !t.burstShows(later, took)) {
		c.unconfirmed = 0
		return false
	}
	switch rate := max(slowShare*t.sent/took.Seconds(), leastRate); {
	case t.before.sent < c.fell:
	case t.beyond && later >= leastTiming && rate < agreement*c.rate:
		if c.limitedUntil = now + limitTime; c.doubtful {
			c.limitedUntil, c.doubtful = now+confirmTime+doubtTime, false
		}
	case t.beyond:
		c.limitedUntil = now
	case c.limited(now):
		c.limit(now, max(min(rate, safeShare*c.rate), fallShare*c.rate, leastRate))
	default:
		c.lifted = now - confirmTime // it takes two of these, even to bring a limit back
		c.noteTiming(now, rate, true)
		c.doubtful = true
	}
	c.disordered = c.limited(now)
	return true
}
