package poll

import "time"

// A timing errs in two ways. One that meets a jump of the delay is too low, so the limit falls far only after two that agree. And a
// shaper saves up during the pause, and lets part of the burst through at once. So the limit rises only by steps, until a queue stands.

const (
	// The node uses safeShare of what it has timed, and at least leastRate bytes a second. Before any trial it trusts the link with firstRate.
	safeShare, leastRate, firstRate = 0.95, 4000, 40_000
	// A timing over fallShare of the limit moves it by timingWeight of the way. Two lower ones agree within a factor of agreement.
	fallShare, timingWeight, agreement = 0.85, 0.25, 1.5
	// A step up is at most the square of the share of riseTime that has passed since the limit fell.
	riseTime = 3 * time.Minute
	// A limit lasts for limitTime after a timing. A single timing waits confirmTime for a second.
	limitTime, confirmTime = time.Minute, 15 * time.Second
	// Bursts begin at firstBurst bytes. They grow by burstGrowth until they take burstTime, and an overflow leaves burstCut.
	firstBurst, burstGrowth, burstTime, burstCut = 8000, 1.125, 160 * time.Millisecond, 0.5
	// A limited link that seems to have room is tried with what it would carry in roomTime.
	roomTime = 400 * time.Millisecond
	// One that passes has seemed over liftGain times as fast as its limit. If a timing then shows less, a shaper had saved up.
	liftGain = 3.5
)

// capacity is what trials have shown that the link carries.
type capacity struct {
	// rate is in bytes a second. It limits the replies until limitedUntil, and otherwise is only the load that calls for a trial.
	// That goes by the last trial alone. If it stayed at its highest, pulses under it could fill a link that has shrunk, and never be timed.
	rate               float64
	limitedUntil, fell time.Duration
	// proven is its highest since the last limit. Only a load beyond that is shed on overdue pings.
	proven float64
	// unconfirmed is a timing that waits for a second, or zero, and timed is when it was taken.
	unconfirmed float64
	timed       time.Duration
	// A limit that is back soon after it was lifted is a shaper's. It is not lifted again before liftable.
	lifted, liftable time.Duration
	former           float64
	// burst is how many bytes to time next. With roomy, they may go beyond the limit.
	burst float64
	roomy bool
}

func newCapacity(now time.Duration) capacity {
	return capacity{rate: firstRate, proven: firstRate, limitedUntil: now, lifted: now - confirmTime, liftable: now - limitTime, burst: firstBurst}
}

func (c *capacity) limited(now time.Duration) bool { return now < c.limitedUntil }

// weigh takes a trial, and reports whether it told anything. Only a link that the node has lately filled comes to be limited.
func (c *capacity) weigh(now time.Duration, t *trial, filled bool) (told bool) {
	took, agreed := t.behind.behind(t.ahead)
	least := max(leastTiming, t.blur+GatherTime/4) // a stall parts answers by its own length
	c.roomy = false
	switch told = agreed && (took >= least || took > -least && !t.overflowed()); {
	case !told:
	case took >= least:
		rate := safeShare * t.sent / took.Seconds()
		if stall := t.blur - GatherTime; c.limited(now) && stall > GatherTime && rate < c.rate {
			rate = min(safeShare*t.sent/(took-stall).Seconds(), c.rate) // what a stall can explain lowers no limit
		}
		c.noteTiming(now, max(rate, leastRate), filled)
		c.burst = min(max(c.burst, burstGrowth*t.sent), rate*max(burstTime, 2*least).Seconds())
	case c.limited(now):
		c.burst = max(c.burst, 1.5*c.rate*least.Seconds())
		c.noteRoom(now, t, safeShare*t.sent/max(least, took+t.blur).Seconds())
	default:
		rate := safeShare * t.sent / least.Seconds()
		if c.rate = max(firstRate, rate); rate > c.unconfirmed {
			c.unconfirmed = 0
		}
		if filled {
			c.burst = min(c.burst, 2*firstBurst) // what suited the link before it shrank would overflow it
		}
		c.burst = max(c.burst, t.sent*2*least.Seconds()/max(took, least/3).Seconds())
	}
	if t.beyond && (agreed && took >= least || t.overflowed()) {
		// Such a burst has cost votes. But the first may have met the end of a congestion.
		if now-c.liftable < limitTime {
			c.liftable = max(c.liftable, now+limitTime)
		} else {
			c.liftable = now + calmPause
		}
	}
	if t.overflowed() {
		c.burst = min(c.burst, burstCut*t.sent)
		if !c.limited(now) && now-c.lifted < confirmTime && t.drained() {
			c.limit(now, c.former)
		}
	}
	return told
}

// noteTiming takes the rate at which a burst has passed.
func (c *capacity) noteTiming(now time.Duration, rate float64, filled bool) {
	limited, higher := c.limited(now), max(rate, c.unconfirmed)
	switch {
	case limited && rate > fallShare*c.rate:
		c.approach(now, rate)
	case !limited && now-c.lifted < confirmTime && rate < liftGain*c.former:
		c.limit(now, c.former)
	case (limited || filled) && now-c.timed < confirmTime && higher < agreement*min(rate, c.unconfirmed):
		c.limit(now, higher)
	case limited:
		c.unconfirmed, c.timed = rate, now
	default:
		c.rate, c.unconfirmed, c.timed = max(firstRate, rate), rate, now
	}
}

// noteRoom takes a trial of a limited link whose burst was too quick to time, and a rate that it had at least.
func (c *capacity) noteRoom(now time.Duration, t *trial, rate float64) {
	switch {
	case rate <= c.rate:
	case now < c.liftable:
		c.approach(now, rate)
	case t.beyond && t.sent >= c.rate*(burstTime+t.blur).Seconds():
		c.former, c.limitedUntil, c.lifted = c.rate, now, now
		c.burst = c.rate * burstTime.Seconds()
	default:
		c.roomy, c.burst = true, c.rate*roomTime.Seconds()
	}
}

func (c *capacity) limit(now time.Duration, rate float64) {
	c.rate, c.unconfirmed, c.limitedUntil, c.fell = rate, 0, now+limitTime, now
	if now-c.lifted < confirmTime {
		c.liftable = now + riseTime
	}
}

func (c *capacity) approach(now time.Duration, rate float64) {
	passed := float64(now-c.fell) / float64(riseTime)
	c.rate += min(timingWeight*(rate-c.rate), passed*passed*c.rate)
	c.unconfirmed, c.limitedUntil = 0, now+limitTime
}
