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
// so the evidence for a full link is that most of the sampler's draws are late, and most draws are not its own.
// Only while that evidence is fresh do repeats count too. They show a growing queue much sooner.

const (
	// lateHandshake is over a peer's longest rest and the longest round trip together.
	lateHandshake = 1100 * time.Millisecond
	// reviewEvery is how often the rate changes. A cut needs cutTime to show.
	reviewEvery = 500 * time.Millisecond
	cutTime     = 3 * reviewEvery
	// leastDraws are the fewest that are judged together.
	leastDraws = 10
	// evidenceTime is how long late draws stay fresh as evidence.
	evidenceTime = 20 * time.Second

	// A cut leaves cutShare of the replies, down to leastRate a second.
	cutShare  = 0.6
	leastRate = 4
	// The rate grows slowly for probeTime after a cut, and then fast, so that the deepest cut is over in 20 s.
	probeTime              = 8 * time.Second
	slowGrowth, fastGrowth = 1.03, 1.25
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
	// reviewed is when the rate was last looked at, and cut when it was last lowered.
	reviewed, cut time.Duration
	// Since the last review, so many queries were served, refused for the rate, and asked again after they were served.
	served, refused, echoes int

	// draws and lateDraws count those since the last verdict, which was given at judged.
	draws, lateDraws int
	judged           time.Duration
	// full is that verdict, and suspectUntil is until when the latest such one is fresh.
	full         bool
	suspectUntil time.Duration
	// excusedUntil is until when no cut is made, and excuse how long that lasts the next time.
	excusedUntil, excuse time.Duration
}

func newUplink(now time.Duration) uplink {
	return uplink{reviewed: now, cut: now - probeTime, judged: now, suspectUntil: now, excusedUntil: now, excuse: firstExcuse}
}

// NoteDraw tells how long the handshake of one of the sampler's draws took.
func (c *Core) NoteDraw(took time.Duration) {
	c.uplink.draws++
	if took > lateHandshake {
		c.uplink.lateDraws++
	}
}

// suspect reports whether the link has lately been found full.
func (u *uplink) suspect(now time.Duration) bool { return now < u.suspectUntil }

// hasRoom reports whether a reply may be sent, and hasSpare whether several may.
func (u *uplink) hasRoom(now time.Duration) bool  { return u.rate == 0 || u.bucket.Has(now) }
func (u *uplink) hasSpare(now time.Duration) bool { return u.hasRoom(now - GatherTime/2) }

func (u *uplink) spend(now time.Duration) {
	u.served++
	u.bucket.Spend(now)
}

func (u *uplink) review(now time.Duration) {
	if now-u.reviewed < reviewEvery {
		return
	}
	u.judgeDraws(now)
	servedRate := float64(u.served) / (now - u.reviewed).Seconds()
	echoing := u.suspect(now) && u.echoes > u.served/3+1
	switch {
	case now < u.excusedUntil:
	case u.full || echoing:
		u.lower(now, servedRate)
	case u.rate == 0:
	case now-u.cut < probeTime:
		u.setRate(now, u.rate*slowGrowth)
	case u.refused > 0:
		u.setRate(now, u.rate*fastGrowth)
	default:
		u.setRate(now, 0)
	}
	u.reviewed, u.served, u.refused, u.echoes = now, 0, 0, 0
}

func (u *uplink) judgeDraws(now time.Duration) {
	if u.draws < leastDraws || now-u.judged < cutTime {
		return
	}
	u.full = u.lateDraws > u.draws/2+1
	if u.full {
		u.suspectUntil = now + evidenceTime
	}
	if u.lateDraws <= u.draws/10 {
		u.excusedUntil, u.excuse = now, firstExcuse
	}
	u.judged, u.draws, u.lateDraws = now, 0, 0
}

func (u *uplink) lower(now time.Duration, servedRate float64) {
	switch {
	case now-u.cut < cutTime:
	case u.rate == leastRate && u.full:
		u.excusedUntil, u.excuse = now+u.excuse, min(2*u.excuse, longestExcuse)
		u.setRate(now, 0)
	default:
		u.cut = now
		u.setRate(now, max(cutShare*servedRate, leastRate))
	}
}

func (u *uplink) setRate(now time.Duration, rate float64) {
	u.rate, u.bucket = rate, limit.Bucket{}
	if rate > 0 {
		u.bucket = limit.NewBucket(now, rate, 1+int(rate*burstTime.Seconds()))
	}
}
