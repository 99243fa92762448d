package poll

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
)

// Replies are most of what a voter sends, and a full uplink makes them late. Then every caller asks again,
// which keeps the link full, and the sampler's handshakes are lost with the rest. So the node counts
// all that it sends into a queue of its own reckoning, which empties at the link's rate. It answers a query
// within its quotas while that queue is under 250 ms, and any other while it is under 93 ms, so a flood is dropped first.
//
// The operator can state the rate (stated.go). Otherwise the node finds it in three steps:
//
//  1. Pings to random peers show that the link may be full (gauge.go). That alone holds nothing back, unless
//     the node has sent far more than the link is known to carry, and the pings are overdue.
//  2. A trial times a burst of replies, and shows whether the queue was the node's own (trial.go).
//  3. If it was, and two timings agree, the node limits itself to 95% of that rate (capacity.go). It then repeats
//     the trial at least every 4 s. The limit rises only by steps, and only for queries within their
//     quotas. It ends when a trial beyond it meets no queue, or after a minute in which it is not needed.
//
// An attacker would like honest nodes to hold back their votes. But neither delay nor loss lowers
// the rate, and what callers do can only bring a trial forward.

const (
	// A query within its quotas is answered up to a queue of sureTime, since voters often ask on one beat. Others and echoes have spareTime.
	sureTime, spareTime = 250 * time.Millisecond, 3 * GatherTime
	// The queue is at most longestQueue, unless trials find a longer one.
	longestQueue = 300 * time.Millisecond
	// A node that nobody has asked for quietTime fills no link, and its own may be down. It sends no pings.
	quietTime = 500 * time.Millisecond
	// A sign of a full link counts for strainTime, and a refusal of a query within its quotas for shortTime.
	strainTime, shortTime = 2500 * time.Millisecond, time.Second
	// The wait between trials that bring no news doubles, up to longestRetrial.
	longestRetrial = 2 * calmPause
	// On a link that is limited, or has room but has dropped part of a burst, a trial ends once it has
	// its burst, after briefTrial or more. A short queue would drop the rest.
	briefTrial = 120 * time.Millisecond
	// The trials' pings take at most pingShare of a limited link. On a very thin one the sampler needs the rest.
	pingShare = 1.0 / 6
	// Pings are overdue when they take overdueTime more than is usual. No vote then makes the default timeout.
	overdueTime = 700 * time.Millisecond
)

// uplink decides how many replies the node's link can carry.
type uplink struct {
	capacity
	// stated is the rate that the operator has given, in bytes a second, or zero.
	stated  float64
	gauge   gauge
	overdue overdueWatch

	// backlog is how many bytes were in the queue at a time, and unchecked how many would have been without the replies.
	backlog, unchecked float64
	counted            time.Duration
	// courtesies is the same for the share that those are sure of, and answers for the Answers on a limited link. Callers counts who has had courtesies.
	courtesies, answers float64
	callers             limit.Quotas[uint8]
	// unheard is the queue, however long, of the replies since the last reading that was not high.
	unheard float64
	// replySize is the mean, since a reply is counted before it is made. Sampled is what the sampler had sent by the last step.
	replySize float64
	sampled   uint64
	// carried is how much of what it has sent since is counted already.
	carried float64
	// These say when the node last took a step, was asked, found the queue too long for a query, and for one within its quotas.
	stepped, asked, fullAt, shortAt time.Duration

	// gathering is the trial in its pause, or nil, and trials are those that wait for answers.
	gathering *trial
	trials    []*trial
	// The last began at tried, and was to send at released. The next waits for retrial.
	tried, released, retrial time.Duration
	// loaded says that a load beyond the rate began it.
	loaded bool
	// drainedAt is when one last found a queue of the node's own.
	drainedAt time.Duration
	// Of the last: delay is what it took beyond the usual, standing says that its pause drained only part of that, and futile that it timed nothing.
	delay            time.Duration
	standing, futile bool
}

func newUplink(now time.Duration, hash keyed.Hash) uplink {
	past := now - limitTime
	return uplink{
		capacity: newCapacity(now),
		callers:  limit.NewQuotas[uint8](courtesyBits, hash),
		overdue:  overdueWatch{judged: now},
		gauge:    gauge{began: past, highAt: past, read: past, heard: past, usual: longestUsual},
		counted:  now, stepped: now, asked: past, fullAt: past, shortAt: past, tried: past, released: past, drainedAt: past, retrial: alertPause,
	}
}

// LinkStrained reports whether the node's own packets fill its link.
func (c *Core) LinkStrained() bool { return c.VotesLackRoom() || c.uplink.holding(c.uplink.stepped) }

// VotesLackRoom reports whether that costs queries within their quotas. So a flood beyond the quotas does not keep it set.
func (c *Core) VotesLackRoom() bool {
	u := &c.uplink
	return u.short(u.stepped) || u.gauge.high && u.filled(u.stepped)
}

func (u *uplink) holding(now time.Duration) bool { return u.limited(now) && now-u.fullAt < strainTime }
func (u *uplink) filled(now time.Duration) bool  { return now-u.drainedAt < strainTime }
func (u *uplink) short(now time.Duration) bool   { return now-u.shortAt < shortTime }

// queue returns how long a packet would wait.
func (u *uplink) queue(now time.Duration) time.Duration {
	if u.followStated(now); !u.limited(now) {
		u.trim()
	}
	u.courtesies = max(u.courtesies-u.courtesyRate(now)*(now-u.counted).Seconds(), 0)
	left := u.rate * (now - u.counted).Seconds()
	u.unheard, u.answers = max(u.unheard-left*u.proven/u.rate, 0), max(u.answers-answersShare*left, 0)
	u.backlog, u.unchecked, u.counted = max(u.backlog-left, 0), max(u.unchecked-left*u.uncheckedShare(now), 0), now
	return time.Duration(u.backlog / u.rate * float64(time.Second))
}

// uncheckedShare returns how much of the rate the packets that are not replies may be counted as taking. If they
// could take it all while readings find no queue, no reply would be left to show that the link has gained room.
func (u *uplink) uncheckedShare(now time.Duration) float64 {
	if u.stated > 0 || now-u.gauge.highAt < longestRetrial {
		return 1
	}
	return 0.75
}

func (u *uplink) trim() { u.backlog = min(u.backlog, u.rate*longestQueue.Seconds()) }

// linkAdmits reports whether there is room for the reply to a query.
func (c *Core) linkAdmits(now time.Duration, of priority, echo bool) bool {
	u, owed := &c.uplink, of == sure && !echo
	queue := u.queue(now)
	limited := u.limited(now)
	if !limited && u.overdrawn() {
		t := u.gathering
		return t.wantsReplies()
	}
	if queue < spareTime || queue < sureTime && (owed || !limited) {
		return true
	}
	if limited && owed {
		u.shortAt = now
	}
	if limited && echo {
		return false // echoes alone can tip over a link that is nearly full
	}
	// The trial begins at once, so that queries which come in pulses make its burst.
	u.fullAt = now
	c.considerTrial(now, limited || now-u.gauge.highAt < limitTime)
	return !limited || u.lacksBurst(now, queue)
}

// lacksBurst reports whether a trial needs another reply. After a short pulse it would have too few to time, and the limit would lapse.
func (u *uplink) lacksBurst(now, queue time.Duration) bool {
	t, lapsing := u.gathering, u.limitedUntil-now < limitTime/2
	return t.wantsReplies() && (t.beyond || lapsing && queue < sureTime && t.admitted < 2*u.rate*leastTiming.Seconds())
}

// overdrawn reports whether the node has sent much more than it trusts its link with, and its pings have stopped coming back.
// A timing would come through the queue that is filling, and too late for the sampler.
func (u *uplink) overdrawn() bool {
	return u.gauge.high && u.unheard > u.proven*overdueTime.Seconds() && slices.ContainsFunc(u.trials, func(t *trial) bool {
		// One volley alone may have been dropped by a short queue.
		return max(t.before.answers, t.ahead.answers) < Witnesses/2 && u.stepped-t.ahead.sent > u.gauge.usual+overdueTime
	})
}

// spend counts a reply that is admitted, and returns when it will leave.
func (u *uplink) spend(now time.Duration, size float64) (leaves time.Duration) {
	u.gauge.replies++
	u.unheard += size
	if u.backlog += size; u.gathering == nil {
		return now
	}
	u.gathering.admitted += size
	return u.released
}

// noteSent takes each packet of the polls.
func (u *uplink) noteSent(size int, reply bool) {
	if bytes := float64(size + headers); reply {
		if u.stated > 0 {
			u.backlog = max(u.backlog+bytes-u.replySize, 0) // it was admitted at the mean size
		}
		u.replySize += (bytes - u.replySize) / 16
	} else {
		u.addUnchecked(bytes)
	}
}

// addUnchecked counts packets that leave whether there is room or not. There may be any number of those, and
// a short queue drops them. So they count only until they alone would fill one. Trials find a longer queue.
func (u *uplink) addUnchecked(bytes float64) {
	longest := sureTime
	if u.stated > 0 {
		longest = statedQueue
	}
	bytes = min(bytes, max(u.rate*longest.Seconds()-u.unchecked, 0))
	u.backlog, u.unchecked = u.backlog+bytes, u.unchecked+bytes
}

// underWay reports whether a reply that left at a time can't have reached its caller before the caller asked again.
// On a clear link the doubt goes to the caller, unless a trial has delayed the reply.
func (u *uplink) underWay(now, left time.Duration) bool {
	g := &u.gauge
	if g.queued(u.limited(now)) {
		return now-left < max(g.latest, g.usual+margin)
	}
	return left == u.released && now-left < g.latest
}

// watchUplink is for each step.
func (c *Core) watchUplink(now time.Duration) {
	u := &c.uplink
	if c.config.Sent == nil {
		return
	}
	packets, bytes := c.config.Sent()
	sampled := bytes + headers*packets
	u.queue(now)
	u.addUnchecked(max(float64(sampled-cmp.Or(u.sampled, sampled))-u.carried, 0))
	u.sampled, u.carried = sampled, 0
	u.callers.Release(now)

	u.advanceTrials(now, &c.config)
	u.overdue.advance(c.steps.readUntil(now))
	if u.stated > 0 {
		u.gauge.usual = longestUsual // without trials it could not follow a route that has become longer
	}
	if wasHigh, open := u.gauge.high, u.gauge.open; u.gauge.finish(c.steps.readUntil(now), u.limited(now)) {
		if c.burstCut = true; !wasHigh && u.holding(now) {
			u.retrial = alertPause
		}
	} else if open != u.gauge.open {
		u.unheard = 0
	}
	if u.stepped = now; now-u.asked >= quietTime {
		return
	}
	c.considerTrial(now, false)
	// A reading would meet the queue that a trial has just left.
	alert := u.stated == 0 && (u.gauge.busy() || now-u.gauge.highAt < strainTime && !u.holding(now))
	if now-u.released >= alertPause && u.gauge.due(now, alert) {
		if witnesses := c.config.Witnesses(Witnesses); witnesses != nil {
			u.read(sendVolley(now, &c.config, witnesses, 0))
		}
	}
}

// read takes a volley for a reading.
func (u *uplink) read(v *volley) {
	u.gauge.begin(v)
	u.overdue.begin(v)
}

// considerTrial begins one if it is time to, after a high reading or for a load beyond the rate.
func (c *Core) considerTrial(now time.Duration, loaded bool) {
	u, wait := &c.uplink, c.uplink.retrial
	switch {
	case u.stated > 0, u.gathering != nil, !loaded && (!u.gauge.high || u.gauge.open != nil):
		return
	case loaded && u.limited(now):
		wait = min(wait, calmPause)
	case loaded && !u.futile:
		wait = alertPause
	}
	if u.limited(now) {
		wait = max(wait, time.Duration(3*volleySize/(pingShare*u.rate)*float64(time.Second)))
	}
	if len(u.trials) > 0 {
		wait = max(wait, min((now-u.trials[0].before.sent)/2, calmPause)) // the link is down, or its queue is deep
	}
	// One that fell between two pulses had little to time, and must not cost the next pulse its trial.
	if now-u.tried < wait && (!loaded || u.loaded || u.limited(now) || now-u.drainedAt >= confirmTime) {
		return
	}
	witnesses := c.config.Witnesses(Witnesses)
	if witnesses == nil {
		return
	}
	if u.tried, u.released, u.loaded = now, now+trialTime, loaded; u.futile && u.standing && !u.limited(now) {
		u.released += trialTime // the last pause has left the queue no room for a burst
	}
	u.gathering = &trial{witnesses: witnesses, before: sendVolley(now, &c.config, witnesses, trialPatience), ends: u.released, known: u.queue(now), planned: u.burst, beyond: u.roomy}
	u.read(u.gathering.before)
}

// advanceTrials ends the pause that is over, and weighs the trials that are. One that a later one has overtaken was lost.
func (u *uplink) advanceTrials(now time.Duration, config *Config) {
	for _, t := range u.trials {
		t.blur = max(t.blur, now-u.stepped)
	}
	brief := u.limited(now) || u.burst < firstBurst && !u.filled(now)
	if t := u.gathering; t != nil && (now >= t.ends || brief && t.admitted >= t.planned && now-u.tried >= briefTrial) {
		t.send(now, config)
		u.endPause(config)
	}
	if i := slices.IndexFunc(u.trials, func(t *trial) bool { return t.over(now) }); i >= 0 {
		u.conclude(now, u.trials[i])
		u.trials = slices.Delete(u.trials, 0, i+1)
	}
	u.trials = slices.DeleteFunc(u.trials, func(t *trial) bool { return now-t.before.sent > trialPatience })
}

// endPause lets the rest of the gathered replies go. The trial then waits for its answers.
func (u *uplink) endPause(config *Config) {
	t := u.gathering
	t.release(config, math.Inf(1))
	t.gathered, u.gathering, u.trials = nil, nil, append(u.trials, t)
}

// conclude sets the rate, the queue and the next trial's time by one that is over.
func (u *uplink) conclude(now time.Duration, t *trial) {
	drained, was, stood := t.drained(), u.capacity, u.standing
	if drained {
		u.drainedAt = now
	}
	if u.filled(now) {
		u.gauge.learn(t.ahead, usualDrift)
	} else {
		u.gauge.learn(t.ahead, routeDrift)
	}
	delay := u.gauge.latest - u.gauge.usual
	u.standing = drained && delay > margin/2
	if drained && delay > t.blur+margin {
		t.blur = 0 // no stall explains that queue, and a rough timing of it is better than none
	}
	u.futile = !u.weigh(now, t, u.filled(now))
	// The limit rises neither for a flood alone, nor by a timing behind a queue, which may have dropped most of the burst.
	if was.limited(now) && u.limited(now) && (now-u.shortAt > limitTime || delay > margin) {
		u.rate = min(u.rate, was.rate)
	}
	if u.proven = max(u.proven, u.rate); u.limited(now) {
		u.proven = u.rate
	}
	if u.backlog *= min(u.rate/was.rate, 1); !drained {
		u.trim()
	}
	// Of two delays the shorter counts, as with timings. Both pauses must have drained some: one alone may have met the end of a swing.
	if queue := min(delay, u.delay); u.standing && stood && queue > margin && u.limited(now) {
		u.addQueue(queue + trialTime - max(t.known-sureTime, 0))
	}
	u.delay, u.retrial = delay, min(2*u.retrial, longestRetrial)
	unsettled := u.roomy || u.timed == now || u.rate > 1.1*was.rate || u.burst > 2*was.burst || t.overflowed() && u.burst > volleySize
	if u.standing || unsettled && (u.limited(now) || u.filled(now)) {
		u.retrial = alertPause
	}
}

// addQueue counts a queue that a trial has found. No reply is sent until that has drained, and later trials do not count it again.
func (u *uplink) addQueue(found time.Duration) {
	found = max(found, 0)
	u.backlog += u.rate * found.Seconds()
	for _, t := range u.trials {
		t.known += found
	}
	if u.gathering != nil {
		u.gathering.known += found
	}
}
