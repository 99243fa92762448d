package poll

import (
	"cmp"
	"time"
)

const (
	// Two overflows within provingTime prove that a link is full. Once the node holds back, one does.
	provingTime = 8 * time.Second
	// A proof lasts proofTime. Then the node lets the link overflow once more, or finds that it has room.
	proofTime = 5 * time.Minute
	// It ends graceTime after the node has stopped holding back, or relapseTime if it came within that of the last one's end.
	graceTime, relapseTime = 15 * time.Second, time.Minute
	// A queue of the node's own making comes back at about the same rate each time. So a proof ends
	// if delays begin at rates that differ by futileFactor, or at futileRate.
	futileFactor, futileRate = 2.5, 3 * leastRate
	// The sampler can't wait for a second overflow after a heavy one, which therefore counts for briefTime.
	// Silence may as well be an outage, and never counts for longer.
	briefTime = 2 * alertPause
)

// proof says whether holding back replies is known to help.
type proof struct {
	// overflowed is when the link last did. It counts as full until one of the other two.
	overflowed, until, briefUntil time.Duration
	// relapsed says that the last proof was given up too soon.
	relapsed bool
	// lowest and highest are of the rates at which delays have begun since the overflow, or zero.
	lowest, highest float64
}

func newProof(now time.Duration) proof {
	return proof{overflowed: now - provingTime, until: now - relapseTime, briefUntil: now}
}

func (p *proof) holds(now time.Duration) bool { return now < max(p.until, p.briefUntil) }

// fresh reports whether the link has just overflowed.
func (p *proof) fresh(now time.Duration) bool { return now-p.overflowed < provingTime }

// noteOverflow counts one. Holding says that the node holds back replies.
func (p *proof) noteOverflow(now time.Duration, o overflow, holding bool) {
	if o.heavy {
		p.briefUntil = now + briefTime
	}
	if !o.silent && (holding || p.fresh(now)) {
		if now >= p.until {
			p.relapsed = now-p.until < relapseTime
		}
		p.until = now + proofTime
	}
	p.overflowed, p.lowest, p.highest = now, 0, 0
}

// noteOnset takes the rate at which a high reading has followed a clear one. Just after an overflow that still swings widely.
func (p *proof) noteOnset(now time.Duration, rate float64) {
	if p.fresh(now) {
		return
	}
	p.lowest, p.highest = min(cmp.Or(p.lowest, rate), rate), max(p.highest, rate)
	if rate <= futileRate || p.highest >= futileFactor*p.lowest {
		p.doubt(now)
	}
}

// doubt says that holding back does not help. That ends the proof, unless the link has just overflowed.
func (p *proof) doubt(now time.Duration) {
	if !p.fresh(now) {
		p.until = min(p.until, now)
	}
}

// noteRoom says that the node has stopped holding back.
func (p *proof) noteRoom(now time.Duration) {
	grace := graceTime
	if p.relapsed {
		grace = relapseTime
	}
	p.until = min(p.until, now+grace)
}
