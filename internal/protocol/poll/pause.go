package poll

import (
	"bytes"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// A queue of the node's own and a slow path look alike, until the node stops sending. So after a high reading it holds
// its replies for a moment, which loses none, and pings the same witnesses three times:
//
//	before, (replies are held), during, (they are let go), after
//
// If most witnesses find the second ping quicker than the first, a queue has drained. If the third is slow again, the replies have
// filled it. The pings leave well apart from the replies, so this also works on a link that reorders packets.

const (
	// These count from the first ping.
	duringTime, holdTime, afterTime = 5 * GatherTime, 7 * GatherTime, 10 * GatherTime
	// A ping is slower than another from leastDrain on. A delay that falls by more than mostDrain was no queue.
	leastDrain, leastRise, mostDrain = 50 * time.Millisecond, 65 * time.Millisecond, duringTime + 20*time.Millisecond
	// Some modems queue for many seconds, so the pings have pausePatience. The gap between pauses that find nothing doubles, up to longestPauseGap.
	pausePatience, longestPauseGap = 30 * time.Second, 8 * time.Second
	// The usual round trip rises by routeDrift with each of those.
	routeDrift = margin / 4
	// mostLetters replies are more than the quotas let in during a pause.
	mostLetters = 8192
	// A cut leaves cutShare of what the link has delivered. Packets that a full queue has dropped seem delivered too. So
	// if it has dropped pings, and for each earlier cut that has not helped, the cut leaves blindShare of that, up to mostBlind times.
	cutShare, blindShare = 0.93, 0.75
)

type pause struct {
	witnesses             []prefix.Host
	before, during, after *volley
	held                  []letter
	// After a pause that has found room, the next admits owed replies of so many bytes beyond the limit. Spare is what is left of those.
	spare    float64
	released bool
	// stall is the longest that the node has gone without a step, of which the last was at stepped.
	stall, stepped time.Duration
}

type letter struct {
	from, to prefix.Host
	packet   []byte
}

func (p *pause) holds() bool { return p != nil && !p.released }

// hold keeps a reply, if this is the time to.
func (p *pause) hold(from, to prefix.Host, packet []byte) (kept bool) {
	if kept = p.holds() && len(p.held) < mostLetters; kept {
		p.held = append(p.held, letter{from, to, bytes.Clone(packet)})
	}
	return kept
}

// due returns when the pause next needs a step.
func (p *pause) due() time.Duration {
	switch {
	case p == nil || p.after != nil:
		return Never
	case p.during == nil:
		return p.before.sent + duringTime
	case !p.released:
		return p.during.sent + holdTime - duringTime
	}
	return p.during.sent + afterTime - duringTime
}

func (c *Core) beginPause(now time.Duration) {
	if u := &c.uplink; u.pause == nil && now >= u.gauge.pauseAt {
		witnesses := c.config.Witnesses(Witnesses)
		if v := c.sendVolley(now, witnesses, pausePatience); v != nil {
			u.pause = &pause{witnesses: witnesses, before: v, stepped: now}
			if u.gauge.roomy && u.lacking(now) {
				u.pause.spare = u.bytesIn(2 * sureTime)
			}
		}
	}
}

func (c *Core) advancePause(now time.Duration) {
	u, p := &c.uplink, c.uplink.pause
	if p == nil {
		return
	}
	switch p.stall, p.stepped = max(p.stall, now-p.stepped), now; {
	case p.after != nil:
		// It is over once a later ping has overtaken its last. If many are missing, the delay may just have fallen, so they get more time.
		answers, waited := min(p.before.answers, p.after.answers), now-p.after.sent-min(pausePatience, p.during.median())
		if answers == Witnesses || u.gauge.heard > p.after.sent && (answers > majority || p.during.answers < majority) || waited > time.Second {
			u.pause = nil
			if u.conclude(now, p) {
				c.beginPause(now)
			}
		}
	case now < p.due():
	case p.during == nil:
		p.during = c.sendVolley(now, p.witnesses, pausePatience)
	case !p.released:
		for _, l := range p.held {
			c.config.Outbox.Send(l.from, l.to, l.packet)
		}
		p.held, p.released = nil, true
	default:
		p.after = c.sendVolley(now, p.witnesses, pausePatience)
		u.gauge.began = now
	}
}

// outcome counts the witnesses that have seen a queue drain as fast as nothing but a pause makes it, seen one fill, and seen both.
func (p *pause) outcome() (drained, filled, both int) {
	for i, during := range p.during.took {
		if during == Never {
			continue
		}
		fell, rose := p.before.took[i]-during, p.after.took[i]-during >= leastRise
		drains := fell >= leastDrain && fell <= mostDrain+p.stall
		if drains && fell >= duringTime*2/3 {
			drained++
		}
		if rose {
			filled++
		}
		if rose && (drains || p.before.took[i] == Never) {
			both++
		}
	}
	return drained, filled, both
}

// delivered returns the rate at which the bytes between the first pings and the last have passed the link.
func (p *pause) delivered() float64 {
	span, gaps := p.after.sent-p.before.sent, []time.Duration{}
	for i, after := range p.after.took {
		if before := p.before.took[i]; max(before, after) != Never {
			gaps = append(gaps, after-before)
		}
	}
	// The mean is of the middle ones, so that no few can move it.
	if slices.Sort(gaps); len(gaps) >= majority {
		middle := gaps[len(gaps)/2-2 : len(gaps)/2+2]
		span += min(max((middle[0]+middle[1]+middle[2]+middle[3])/4, 0), span)
	}
	return (p.after.after - p.before.after) / span.Seconds()
}

// conclude cuts the rate, or lets it grow.
func (u *uplink) conclude(now time.Duration, p *pause) (again bool) {
	g := &u.gauge
	drained, filled, both := p.outcome()
	queue := max(min(p.during.median(), pausePatience)+duringTime-g.usual, 0)
	wasRoomy := g.roomy
	g.roomy = false
	switch credible := queue >= p.stall-GatherTime && (!u.short(now) || p.before.median() > g.usual+margin); {
	case credible && (both >= majority || filled >= majority && u.cuts > 0):
		u.cut(now, p, queue)
	case credible && drained >= majority && !u.firm: // a pulse has made the queue
		u.fall(now, max(u.rate/2, firstRate))
		u.limitedUntil = now + limitTime
	default:
		g.roomy = max(drained, filled) < Witnesses/3 && p.during.answers >= majority
		if g.roomy && !u.limited(now) {
			g.learn(p.during, routeDrift)
		} else if g.roomy && u.lacking(now) {
			if !wasRoomy {
				return true
			}
			u.limitedUntil, u.backlog, u.owed = now, 0, 0
		}
		if g.pauseAt, g.pauseGap = now+g.pauseGap, min(2*g.pauseGap, longestPauseGap); u.holding(now) {
			g.pauseGap = alertGap
		}
	}
	return false
}

// cut limits all replies to less than the link has delivered, once the queue has had time to drain.
func (u *uplink) cut(now time.Duration, p *pause, queue time.Duration) {
	rate := p.delivered()
	// The queue has gone on growing since.
	queue += min(max(time.Duration((u.sent-p.before.after)/rate*float64(time.Second))-(now-p.before.sent), 0), queue)
	owing := u.short(now) || !u.limited(now) && queue > time.Second
	for _, v := range []*volley{p.before, p.after} {
		if v.answers < Witnesses/3 {
			rate *= blindShare
		}
	}
	if rate *= cutShare; u.firm {
		rate = min(rate, u.rate)
	}
	// A flood is cut back at once to about the size of the rest.
	owed := (p.after.afterOwed - p.before.afterOwed) / (p.after.sent - p.before.sent).Seconds()
	u.fall(now, max(min(rate, max(2*owed, firstRate)), leastRate))
	u.grown = 0
	if u.backlog += u.bytesIn(queue); owing {
		u.owed += u.bytesIn(queue)
	}
	u.drainedAt = now + queue
	u.kept, u.cuts, u.limitedUntil, u.firm = leastRate, u.cuts+1, now+limitTime, true
	u.gauge.pauseAt, u.gauge.pauseGap = now+queue+alertGap, alertGap
}
