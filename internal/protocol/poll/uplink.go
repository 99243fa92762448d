package poll

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/limit"
)

// Replies are most of what a voter sends, and a full uplink makes them late. Then every caller asks
// again, which keeps the link full, and the sampler's handshakes are lost with the rest. So a node
// whose link is full answers no repeats, and finds the rate of replies that the link carries.
//
// An attacker would like honest nodes to hold back their votes. It can repeat its own queries as it likes,
// so the proof of a full link is that most of the sampler's draws are late, and most draws are not its own.
// Repeats show a growing queue much sooner. They count only after such a proof, and while no draw is quick.

const (
	// A draw is late after a peer's longest rest and the longest round trip together. One in
	// four is quick, unless the node's packets wait in a queue.
	lateDraw, quickDraw = 1100 * time.Millisecond, 300 * time.Millisecond
	// quickTime has two of the sampler's steps.
	quickTime = 1500 * time.Millisecond
	// A link is full when late draws lead the others by provingLead. Attackers with 15% of
	// the draws bring that about once in months.
	provingLead = 10
	// warningLead does for a slight cut, on a link that has proved full before.
	warningLead = 4
	// suspectTime is how long after a proof a link is watched.
	suspectTime = 5 * time.Minute

	// reviewEvery is how often the rate changes.
	reviewEvery = 500 * time.Millisecond
	// A proof leaves deepCut of the replies, and repeats leave slightCut, down to leastRate a
	// second. A cut shows after cutTime.
	deepCut, slightCut = 0.25, 0.6
	leastRate          = 4
	cutTime            = 1500 * time.Millisecond
	// With fastGrowth at each review, the deepest cut is over in 20 s. But a full link shows only seconds
	// later, so from nearShare of the rate that last filled it, up to that rate, the growth is slow.
	fastGrowth, slowGrowth = 1.15, 1.03
	nearShare              = 0.6
	// burstTime lets the queries of two gatherings be answered at once.
	burstTime = 2 * GatherTime

	// If draws are late even without replies, the link is just slow, and holding back only loses
	// votes. The node then leaves it alone for firstExcuse, and for twice as long each time after.
	firstExcuse, longestExcuse = time.Minute, 32 * time.Minute
)

// uplink decides how many replies the node's link can carry.
type uplink struct {
	// rate is how many a second may be sent, or zero for all.
	rate   float64
	bucket limit.Bucket
	// raised says that the rate has grown since the last cut, and ceiling is the last one that it grew to before a cut.
	raised  bool
	ceiling float64
	// reviewed is when the rate was last looked at, and cut when it was last lowered.
	reviewed, cut time.Duration
	// Since the last review, so many queries were served, refused for the rate, and asked again after they were served.
	served, refused, echoes int
	// echoing says that at the last review many had been asked again.
	echoing bool

	// lead is that of late draws over the others, and never negative. A late one counts if it began after since.
	lead  int
	since time.Duration
	// quick is when the last quick draw came.
	quick        time.Duration
	suspectUntil time.Duration
	// excusedUntil is until when no cut is made, and excuse how long that lasts the next time.
	excusedUntil, excuse time.Duration
}

func newUplink(now time.Duration) uplink {
	return uplink{reviewed: now, cut: now - cutTime, since: now, quick: now, suspectUntil: now, excusedUntil: now}
}

// NoteDraw tells when the challenge of one of the sampler's draws was first sent, and how long its answer took.
func (c *Core) NoteDraw(now, began, took time.Duration) {
	u := &c.uplink
	u.noteStall(now)
	switch {
	case took <= lateDraw:
		u.lead = max(u.lead-1, 0)
	case began > u.since:
		u.lead++
	}
	if took < quickDraw {
		u.quick = now
	}
}

// LinkStrained reports whether draws are coming late, or replies are held back.
func (c *Core) LinkStrained() bool { return c.uplink.lead >= warningLead || c.uplink.rate > 0 }

// ExcuseDraws says that the draws so far, the open ones too, are no sign of a full link.
func (c *Core) ExcuseDraws(now time.Duration) {
	c.uplink.lead, c.uplink.since = 0, max(c.uplink.since, now)
}

// noteStall excuses the open draws if the node itself has stood still, which makes them all late.
func (u *uplink) noteStall(now time.Duration) {
	if now-u.reviewed > 2*reviewEvery {
		u.since = now
	}
}

// NoteMiss tells of a draw that began at a time, and that nobody answered. That is all that a very full
// link leaves of the draws. But peers also leave, so it counts only while callers miss their replies too.
func (c *Core) NoteMiss(now, began time.Duration) {
	if c.uplink.echoing {
		c.NoteDraw(now, began, Never)
	}
}

// suspect reports whether the link has lately been found full.
func (u *uplink) suspect(now time.Duration) bool { return now < u.suspectUntil }

// hasRoom reports whether a reply may be sent, and hasSpare whether another may after it.
func (u *uplink) hasRoom(now time.Duration) bool  { return u.rate == 0 || u.bucket.Has(now) }
func (u *uplink) hasSpare(now time.Duration) bool { return u.hasRoom(now - GatherTime/2) }

func (u *uplink) spend(now time.Duration) {
	u.served++
	u.bucket.Spend(now)
}

// review sets the rate, and reports whether the link has just proved full.
func (u *uplink) review(now time.Duration) (full bool) {
	if now-u.reviewed < reviewEvery {
		return false
	}
	u.noteStall(now)
	full = u.lead >= provingLead
	if full {
		u.noteProof(now)
	}
	u.echoing = u.echoes > u.served/4
	queued := u.suspect(now) && (u.lead >= warningLead || u.echoing && now-u.quick > quickTime)
	switch sinceCut := now - u.cut; {
	case now < u.excusedUntil:
	case full && u.rate == leastRate:
		u.excusedUntil, u.excuse = now+u.excuse, min(2*u.excuse, longestExcuse)
		u.setRate(now, 0)
	case full:
		u.lower(now, deepCut)
	case queued && sinceCut >= cutTime && u.rate != leastRate:
		u.lower(now, slightCut)
	case u.rate == 0 || sinceCut < cutTime || queued || u.echoing && now-u.quick > reviewEvery:
	default:
		u.raise(now)
	}
	u.reviewed, u.served, u.refused, u.echoes = now, 0, 0, 0
	return full
}

func (u *uplink) noteProof(now time.Duration) {
	if !u.suspect(now) {
		u.excuse = firstExcuse
	}
	u.lead, u.suspectUntil = 0, now+suspectTime
}

// lower leaves a share of what was served since the last review.
func (u *uplink) lower(now time.Duration, share float64) {
	if u.raised {
		u.ceiling = u.rate
	}
	// Draws tell of the new rate once the queue has had time to shrink.
	u.cut, u.since, u.raised = now, now+reviewEvery, false
	u.setRate(now, max(share*float64(u.served)/(now-u.reviewed).Seconds(), leastRate))
}

func (u *uplink) raise(now time.Duration) {
	u.raised = true
	switch {
	case u.refused == 0:
		u.setRate(now, 0)
	case u.rate > nearShare*u.ceiling && u.rate < u.ceiling:
		u.setRate(now, u.rate*slowGrowth)
	default:
		u.setRate(now, u.rate*fastGrowth)
	}
}

func (u *uplink) setRate(now time.Duration, rate float64) {
	u.rate, u.bucket = rate, limit.Bucket{}
	if rate > 0 {
		u.bucket = limit.NewBucket(now, rate, 1+int(rate*burstTime.Seconds()))
	}
}
