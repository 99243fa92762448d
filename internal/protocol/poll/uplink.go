package poll

import (
	"math"
	"math/bits"
	"time"

	"github.com/tessellate/peersample/internal/protocol/limit"
)

// Replies are most of what a voter sends, and a full uplink makes them late. Then every caller asks
// again, which keeps the link full, and the sampler's handshakes are lost with the rest. So a node
// whose link a trial has proved full finds the rate of replies that it carries, by the delay that its gauge shows.
// Without that proof a delay is somebody else's doing, and holding back would only cost votes.
//
// An attacker would like honest nodes to hold back their votes. So only a trial takes room from
// queries within their quotas. What callers do can bring the next reading forward, but never makes it high.

const (
	// A link is strained while one of the last keptReadings was high.
	keptReadings = 5
	// After futileCuts in a row the delay is taken for distance, if readings still come back in time for a vote.
	// After settledReadings high ones that prove nothing it is no news.
	futileCuts, settledReadings = 16, 32
	// A high reading is followed by at most trialsInARow, which is as many as a proof takes.
	trialsInARow = 2
	// A trial overfills a link that is full. So such a link gets the next after half of the time for which it has been
	// full, from shortRetrial to longRetrial, or after shortRetrial if doubtfulCuts in a row have not helped or the last left a doubt.
	shortRetrial, longRetrial, doubtfulCuts = 4 * time.Second, 30 * time.Second, 5
	// The last drainingCuts have no trial, so that its queue is not taken for distance.
	drainingCuts = 7
	// A node that nobody has asked for quietTime fills no link, and its own may be down. It takes no readings.
	quietTime = 500 * time.Millisecond
	// A voter that takes no step for stallTime has stood still, as on a busy machine. That delay is not the link's.
	stallTime = 4 * GatherTime

	// Readings are taken once in calmPause, or in alertPause while there is cause to. Near a known ceiling
	// steadyPause does, which leaves a thin link more room.
	calmPause, steadyPause, alertPause = 4 * time.Second, time.Second, 500 * time.Millisecond
	// An echo is an answered query that comes again. AlertEchoes are a cause if they are echoShare
	// of the replies, and so are alertReplies.
	alertEchoes, echoShare, alertReplies = 8, 0.125, 400
	// Echoes alone can tip over a link that is nearly full. So for tenderTime after a cut they get only
	// echoShare of the replies, and mostEchoes at once.
	tenderTime, mostEchoes = 5 * time.Minute, 16

	// A high reading leaves deepCut of the replies, down to leastRate a second. Where the node's
	// own growth has brought it about, the first leaves slightCut, and the second, or one with losses, clearCut.
	slightCut, clearCut, deepCut, leastRate = 0.9, 0.7, 0.5, 4
	// A clear one raises the rate by usualGrowth, or by mostGrowth while most honest queries are refused.
	// That undoes the deepest cut in five seconds.
	usualGrowth, mostGrowth = 0.45, 0.9
	// It is queuedGrowth while a reading shows any queue.
	queuedGrowth = 0.1
	// What only queries beyond their quotas need shrinks by yielding whenever a reading has met any queue.
	yielding = 0.2
	// Once a ceiling is known, the rate returns to resumeShare of it. Its growth is leastGrowth
	// at safeShare, and more the farther it is from there.
	resumeShare, safeShare, leastGrowth = 0.85, 0.95, 0.02

	// The replies of burstTime may leave at once, since voters often ask on one beat. Queries beyond
	// their quotas may take only those of spareTime.
	burstTime, spareTime = 250 * time.Millisecond, 2 * GatherTime
)

// uplink decides how many replies the node's link can carry.
type uplink struct {
	gauge gauge
	trial trial
	// highs has a bit for each of the last readings, the latest lowest, which is set if it was high.
	highs uint32
	// cuts counts those of them in a row that have cut the rate.
	cuts int
	// asked is when a query last came, and watched when the node last took a step.
	asked, watched time.Duration

	// rate is how many replies a second may be sent, or zero for all.
	rate   float64
	bucket limit.Bucket
	// heldSince is when the link was proved full.
	heldSince time.Duration
	// cleared is the rate before the last clear reading. Ceiling is that when the rate last grew to fill the link, or zero.
	cleared, ceiling float64
	// Until tenderUntil an echo needs one of credit, which other replies earn.
	tenderUntil time.Duration
	credit      float64

	// span is the time since the last reading ended, and before the one that ended then.
	span, before span
}

// span counts queries: those served, those refused for the rate, those of them that were within their quotas, and echoes. It counts trials too.
type span struct {
	since                           time.Duration
	served, refused, needed, echoes int
	trials                          int
}

func newUplink(now time.Duration) uplink {
	return uplink{gauge: gauge{began: now - calmPause, heard: now, learned: now}, trial: trial{began: now - scoreTime, heard: now}, asked: now - quietTime, watched: now, tenderUntil: now, span: span{since: now}}
}

// LinkStrained reports whether a reading has lately been high, or replies are held back.
func (c *Core) LinkStrained() bool { return c.uplink.strained() }

func (u *uplink) strained() bool   { return u.recentHighs() > 0 || u.holding() }
func (u *uplink) holding() bool    { return u.rate > 0 }
func (u *uplink) recentHighs() int { return bits.OnesCount32(u.highs % (1 << keptReadings)) }
func (u *uplink) highsInARow() int { return bits.TrailingZeros32(^u.highs) }

// short reports whether queries within their quotas have just been refused.
func (u *uplink) short() bool { return u.span.needed+u.before.needed > 0 }

// suffices reports whether the rate has lately had room for all queries.
func (u *uplink) suffices() bool { return u.span.refused+u.before.refused == 0 }

// admits reports whether there is room for the reply to a query with this claim. A trial goes beyond the rate.
func (u *uplink) admits(now time.Duration, of claim) bool {
	if of != sure {
		now -= burstTime - spareTime
	}
	if !u.holding() || u.trial.admits() || u.bucket.Has(now) {
		return true
	}
	u.span.refused++
	if of == sure {
		u.span.needed++
	}
	return false
}

// takesEcho reports whether a query may be answered once more.
func (u *uplink) takesEcho(now time.Duration) bool { return now >= u.tenderUntil || u.credit >= 1 }

func (u *uplink) spend(now time.Duration, echo bool) {
	u.span.served++
	u.trial.served++
	u.bucket.Take(now)
	if echo {
		u.credit = max(u.credit-1, 0)
	} else {
		u.credit = min(u.credit+echoShare, mostEchoes)
	}
}

// underWay reports whether a reply that is so old can't have reached its caller before the caller asked again.
// On a link that is quick and clear the doubt goes to the caller.
func (u *uplink) underWay(now, servedAt time.Duration) bool {
	took, high := u.gauge.latest.took, u.highsInARow() > 0
	if high && !u.gauge.dropped {
		// The reading may never be complete, and many callers are farther than its quickest peers.
		took = max(took, u.gauge.longest()+margin)
	}
	age := now - servedAt
	if u.trial.delayed(servedAt) {
		high, age = true, age-trialTime
	}
	return (high || took > slowReading) && age < took
}

// watchUplink takes readings while the node is asked, and sets the rate by them.
func (c *Core) watchUplink(now time.Duration) {
	u := &c.uplink
	if gap := now - u.watched; gap >= stallTime {
		u.gauge.noteStall(gap)
		u.trial.noteStall(&c.config)
		c.pulses.noteStall(&c.config)
	}
	u.watched = now
	u.trial.advance(now, &c.config)
	c.pulses.advance(now, &c.config)
	if quiet := now - u.asked; quiet >= quietTime {
		u.gauge.open, u.highs, u.cuts = nil, 0, 0
		if quiet >= calmPause {
			u.release()
		}
		return
	}
	u.weighTrial(now)
	u.gauge.heard = max(u.gauge.heard, u.trial.heard)
	if high, done := u.gauge.finish(now); done {
		if high {
			u.noteHigh(now)
			c.pulses.watch(now)
		} else {
			u.noteClear(now)
		}
		u.before, u.span = u.span, span{since: now}
	}
	switch {
	case u.gauge.open != nil, now-max(u.gauge.began, u.trial.began) < u.pause(now), c.config.Witnesses == nil:
	case u.holding() && u.trial.began > u.heldSince && now-u.trial.began < verdictTime:
		// A reading would meet the queue that the trial has left.
	case u.wantsTrial(now):
		// It takes the place of a reading, which it would disturb.
		u.trial.begin(now)
		u.span.trials++
	default:
		u.gauge.begin(now, &c.config)
	}
}

func (u *uplink) pause(now time.Duration) time.Duration {
	switch served := u.span.served; {
	case served >= alertReplies:
		return alertPause
	case u.highsInARow() == settledReadings && !u.holding() && u.trial.score <= 0:
		return calmPause
	case u.ceiling > 0 && u.highsInARow() == 0 && math.Abs(u.growth()) < usualGrowth/4:
		return steadyPause
	case u.strained(), float64(u.span.echoes) >= max(alertEchoes, echoShare*float64(served)):
		return alertPause
	}
	return calmPause
}

// wantsTrial reports whether it is time to find out what has made readings high, or whether the link is still full.
func (u *uplink) wantsTrial(now time.Duration) bool {
	switch since := now - u.trial.began; {
	case u.cuts >= futileCuts-drainingCuts:
		return false
	case u.cuts >= doubtfulCuts, u.holding() && u.trial.leftDoubt():
		return since >= shortRetrial
	case u.holding():
		pause := min(max(shortRetrial, (now-u.heldSince)/2), longRetrial)
		return since >= pause && u.short() && u.highsInARow() == 0
	default:
		// A link that completes no reading may have been too full for the last trial to tell.
		starved := now-u.gauge.latest.began > shortRetrial
		return (since >= u.trial.pause() || starved && since >= verdictTime) && u.highsInARow() > 0 && u.span.trials < trialsInARow
	}
}

// weighTrial holds back exactly while the link is proved full. For the first cut, the next reading would be too late for the sampler.
func (u *uplink) weighTrial(now time.Duration) {
	wasFull := u.trial.full
	switch u.trial.judge(now); {
	case u.trial.full == wasFull:
	case wasFull:
		u.release()
	default:
		u.gauge.unlearn()
		served := float64(u.before.served+u.span.served) / (now - u.before.since).Seconds()
		u.bucket, u.heldSince = limit.NewBucket(now, leastRate, 0), now
		u.setRate(max(deepCut*served, leastRate))
	}
}

func (u *uplink) noteHigh(now time.Duration) {
	if u.highs = u.highs<<1 | 1; u.holding() {
		u.noteFull(now)
	}
}

// noteFull takes a high reading of a link that is proved full.
func (u *uplink) noteFull(now time.Duration) {
	u.cuts++
	share, tender := deepCut, tenderTime
	switch {
	case u.cuts >= futileCuts && now-u.gauge.latest.began < MaxTimeout:
		u.gauge.accept()
		u.gauge.far = true
		u.ceiling = 0
		return
	case u.gauge.down(now):
		// A link that is down says nothing of what the link carries.
		u.ceiling, tender = 0, 0
	case now-u.trial.began < 2*verdictTime && u.trial.began > u.heldSince:
		// Nor does the queue that a trial has left.
	case u.highsInARow() == 1 && u.gauge.dropped:
		u.ceiling, share = safeShare*u.cleared, clearCut
	case u.highsInARow() == 2 && u.ceiling > 0 && u.gauge.dropped:
		u.ceiling, share = resumeShare*min(u.ceiling, u.cleared), clearCut
	case u.highs&0b111 == 0b001:
		// A lone one that is only late may have met a burst of the node's own, and lowers no ceiling.
		u.ceiling, share = max(u.cleared, u.ceiling), slightCut
	case u.highsInARow() == 1:
		u.ceiling, share = u.cleared, slightCut
	case u.highsInARow() == 2 && u.ceiling > 0:
		u.ceiling, share = u.cleared, clearCut
	}
	u.tenderUntil = now + tender
	u.setRate(max(share*u.used(now), leastRate))
}

func (u *uplink) noteClear(now time.Duration) {
	u.gauge.learn(now, u.strained())
	u.highs, u.cuts = u.highs<<1, 0
	switch {
	case !u.holding():
	case u.suffices():
		if u.gauge.queue() <= margin/2 {
			u.release()
		}
	default:
		u.cleared = max(u.used(now), resumeShare*u.ceiling)
		if resumes := u.highs&2 != 0; resumes && u.rate < resumeShare*u.ceiling {
			u.setRate(resumeShare * u.ceiling)
		} else {
			u.setRate(max(u.rate*(1+u.growth()), leastRate))
		}
		// A deep queue shows so late that the rate would grow to twice what fits.
		if most := u.trial.carried; u.ceiling == 0 && most > 0 && u.rate > resumeShare*most {
			u.ceiling = most
			u.setRate(max(resumeShare*most, leastRate))
		}
	}
}

// growth is slow near the ceiling, since a full link shows only a second later.
func (u *uplink) growth() float64 {
	growth := usualGrowth
	if u.ceiling > 0 {
		distance := math.Log(u.rate / (safeShare * u.ceiling))
		growth = min(leastGrowth+distance*distance, growth)
	}
	switch queue := u.gauge.queue(); {
	case !u.short() && queue > shortMargin:
		// Only callers beyond their quotas want more. They get no room that makes the others wait.
		return -yielding
	case !u.short():
		return growth * 2 / 3
	case u.ceiling > 0 && queue > margin/2:
		return leastGrowth
	case queue > margin/2:
		return queuedGrowth
	case u.ceiling == 0 && u.span.needed > u.span.served:
		return mostGrowth
	}
	return growth
}

// used returns how many replies a second the node has sent since the last reading.
func (u *uplink) used(now time.Duration) float64 {
	served := float64(u.span.served) / (now - u.span.since).Seconds()
	if u.holding() && (u.span.refused > 0 || served > u.rate) {
		return u.rate
	}
	return served
}

func (u *uplink) setRate(rate float64) {
	u.rate = rate
	u.bucket.SetRate(rate, 2+int(rate*burstTime.Seconds()))
}

func (u *uplink) release() {
	u.rate, u.ceiling, u.cuts, u.bucket = 0, 0, 0, limit.Bucket{}
	u.trial.acquit()
}
