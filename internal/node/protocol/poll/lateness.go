package poll

import "time"

// A node that is short of CPU knows it by one sign, which no peer can fake: its steps end late.
// Reading is cheap, so a step reads all that has come, and ends the polls that are due. It answers
// queries only while it has time. The others wait in the inbox, by priority.
//
// So the flood goes first: after a late step only sure queries are answered. A step that is late with
// only those is overloaded, and the node and its callers then poll less often (ration.go). Sure queries are
// dropped only if they still find no time. The sampler's packets are handled as they are read, and never wait.

const (
	// A step is late if it ends lateTime after it was due, or leaves sure queries unanswered.
	lateTime = GatherTime
	// It answers queries as it reads them, and any that are not sure, only in its first WorkTime. So those
	// don't make it late. After its timers it has as long again for the sure ones that wait.
	WorkTime = lateTime / 2
	// workBatch is how many of those are answered between two looks at the clock.
	workBatch = 32
	// A node that kept up, and is then late by freezeTime at a stroke, has stood still. It has catchUpTime for what has piled up.
	freezeTime, catchUpTime = time.Second, time.Second / 2
)

// lateness is how the node keeps up with its steps.
type lateness struct {
	// due is when the step under way should have begun, and began when it did. They are Never between steps.
	due, began time.Duration
	// lavish says that a query which is not sure has been answered since the last step.
	lavish bool
	// late and overloaded say what the last step was. One was last overloaded at overloadedAt, and before that at earlierAt.
	late, overloaded        bool
	overloadedAt, earlierAt time.Duration
	// One was last overloaded by a whole usualGap at behindAt.
	behindAt time.Duration
	// thawedUntil ends the time for catching up.
	thawedUntil time.Duration
}

func newLateness(now time.Duration) lateness {
	return lateness{due: Never, began: Never, overloadedAt: now - calmTime, earlierAt: now - calmTime, behindAt: now - calmTime, thawedUntil: now}
}

// BeginStep says that the node is about to read its packets, and when it meant to.
func (c *Core) BeginStep(now, due time.Duration) { c.steps.due, c.steps.began = min(due, now), now }

// EndStep follows the step's Advance, its Work and its sending.
func (c *Core) EndStep(now time.Duration) {
	a, l := &c.application, &c.steps
	l.late = l.overdue(now) || !a.present(now) && a.inbox.lanes[sure].size > 0
	if l.overloaded = l.late && !l.lavish; l.overloaded && (l.overloadedAt <= l.due || l.newlyLate(now)) {
		l.countOverload(now)
	}
	l.due, l.began, l.lavish = Never, Never, false
	for _, p := range c.open {
		p.depart(now, leaving)
	}
}

// overdue reports whether the step under way is late already.
func (l *lateness) overdue(now time.Duration) bool { return now-min(now, l.due) > lateTime }

// newlyLate is overdue, but leaves out the lateness that has been counted.
func (l *lateness) newlyLate(now time.Duration) bool {
	return l.overdue(now) && now-l.overloadedAt > lateTime
}

func (l *lateness) countOverload(now time.Duration) {
	if l.froze(now) {
		l.thawedUntil = now + catchUpTime
	}
	if now >= l.thawedUntil {
		l.earlierAt = l.overloadedAt
	}
	if l.overloadedAt = now; now-min(now, l.due) > usualGap {
		l.behindAt = now
	}
}

func (l *lateness) froze(now time.Duration) bool {
	return l.due <= now-freezeTime && l.overloadedAt < l.due-time.Second
}

// noteReading counts a step that goes on reading as late once in each lateTime. The votes
// of the polls that begin during a step would otherwise keep it going, and no brake would apply.
func (l *lateness) noteReading(now time.Duration) {
	if !l.lavish && l.newlyLate(now) {
		l.countOverload(now)
	}
}

// lateAgain reports whether the step under way is late, or the last was overloaded, within a second of another.
// One alone is a stall, as any machine has.
func (l *lateness) lateAgain(now time.Duration) bool {
	if now < l.thawedUntil {
		return false
	}
	return l.newlyLate(now) && now < l.overloadedAt+time.Second || (l.overloaded || l.overdue(now)) && now < l.earlierAt+time.Second
}

// readUntil returns a time before which every packet that came has been read, once the step has done its reading. A poll's
// timeout goes by this. If the node has stood still since, it has read only the quickest votes, which are the attackers'.
func (l *lateness) readUntil(now time.Duration) time.Duration { return min(now, l.began) }

// spare reports whether there is time for more than what must be done.
func (l *lateness) spare(now time.Duration) bool { return !l.late && now-l.readUntil(now) < WorkTime }

// Work answers a batch of the queries that found no time as they were read, unless an application takes them.
// It reports whether there may be more.
func (c *Core) Work(now time.Duration) (more bool) {
	a, count := &c.application, 0
	if a.present(now) || a.inbox.waiting() == 0 {
		return false
	}
	c.eachWaiting(now, workBatch, c.steps.spare(now), func(q *keptQuery) {
		a.inbox.forget(q)
		c.replyUnaided(now, q.from, q.local, &q.packet)
		count++
	})
	return count == workBatch
}
