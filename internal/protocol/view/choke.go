package view

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/reach"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// When its prompt answers collapse, a node challenges some peers that answered just before. A cut, a dead link or a
// full host silences as many of those witnesses as of the draws. A full router silences none, since it has their flows.
// They get no seat and are not counted, so a hearing can only make the node draw less.

const (
	// The winners of one standing slot in slotsPerWitness are kept, and a hearing takes leastWitnesses to mostWitnesses.
	slotsPerWitness               = 3
	leastWitnesses, mostWitnesses = 40, 64
	// Attackers may have gone silent since, so leastPresent of them do. But each that is absent may show a cut, and so counts absentWeight times.
	leastPresent, absentWeight = 0.8, 3
	// Whether an answer is prompt depends on how the steps fall. So witnesses are asked throughout
	// callTime, and after hearingTime they are compared with the draws of the same steps.
	callTime, hearingTime = 1500 * time.Millisecond, 3750 * time.Millisecond

	// A table stays full for minutes, and most shortfalls are brief. So for routerTime a node that has choked stops at its floor.
	// But the signs can be chance or a trick, and routers are replaced. So once it has refused for firstHold, it tries to prove
	// a lower reach. Each time that it chokes again makes that wait four times as long, up to longestHold. Serving under its floor for clearTime clears it.
	routerTime, clearTime  = time.Hour, time.Minute
	firstHold, longestHold = 30 * time.Second, 400 * time.Second
	// A full link silences the witnesses too, but has room again at once.
	linkTime = 20 * time.Second
	// On a slow link over mostlyFar of about farAnswers prompt ones take farTime, since they were read after two rests.
	mostlyFar, farAnswers, farTime = 0.5, 128, time.Second
)

// choking is what a node knows of the drops that it may cause itself.
type choking struct {
	// witnesses have lately answered, the oldest first, and hearing is set while they are asked again.
	witnesses []witness
	hearing   *hearing
	// excused is until when its own load may have crowded a challenge out.
	excused time.Duration
	// hold is zero unless the node has filled its router, which it last did at filled. Unpressed is the last step at which it was so.
	hold, filled, unpressed time.Duration
	// far is the share of the latest prompt answers that took farTime.
	far float64
}

type witness struct {
	host prefix.Host
	at   time.Duration
}

type hearing struct {
	collapse       reach.Collapse
	called         []witness
	asked, present int
	began          time.Duration
	stalled        bool
}

func (c *choking) noteWinner(now time.Duration, slot int, host prefix.Host) {
	if !isExtra(slot) && slot%slotsPerWitness == 0 {
		c.witnesses = append(c.witnesses, witness{host, now})
	}
}

// noteTook leaves out the times of haste and need, whose short steps leave a slow link only the attackers' prompt answers.
func (v *View) noteTook(took time.Duration) {
	c := &v.choking
	if v.gate.Pressed() || v.gate.Hopeful() && !v.gate.Open() {
		return
	}
	if c.far -= c.far / farAnswers; took >= farTime {
		c.far += 1.0 / farAnswers
	}
}

func isPrompt(r *exchange.Reply) bool { return !r.Late && r.Took <= reach.PromptTime }

// calling reports whether witnesses are asked at a step.
func (c *choking) calling(now time.Duration) bool {
	return c.hearing != nil && c.hearing.began < now && now <= c.hearing.began+reach.PromptTime
}

// excuses reports whether the silence after a challenge may be the node's own doing.
func (c *choking) excuses(sent time.Duration) bool {
	// Half of the witnesses may have been asked only in this step.
	h := c.hearing
	return sent < c.excused || h != nil && float64(2*h.present) > leastPresent*float64(h.asked)
}

func (v *View) watchForChoking(elapsed float64) {
	c, now := &v.choking, v.x.Now()
	for len(c.witnesses) > 0 && now-c.witnesses[0].at > reach.BeforeFrom {
		c.witnesses = c.witnesses[1:]
	}
	v.renewHold()
	if c.hearing != nil {
		v.hear(c.hearing, elapsed)
	}
	collapse, collapsed := v.gate.Collapsed()
	if !collapsed || v.gate.Choked() {
		return
	}
	// Among few prefixes the draws share flows, and take earlier answers that say nothing of the present.
	if !v.amongFew() {
		c.openHearing(now, collapse)
	}
	// On a slow link, shorter steps alone make prompt answers late. But none is lost there.
	if v.gate.CutOff() && v.x.Repeating() && !collapse.WasLate && (c.far < mostlyFar || v.gate.LosesAnswers(collapse)) {
		v.choke(linkTime)
	}
}

// renewHold keeps a node that has choked to its floor while that is met, so the hold runs from its next stop.
func (v *View) renewHold() {
	c, now := &v.choking, v.x.Now()
	if !v.gate.Pressed() {
		c.unpressed = now
	}
	switch {
	case c.hold == 0:
	case now-c.filled >= routerTime || now-c.unpressed >= clearTime:
		c.hold = 0
	case v.gate.Open() && !v.gate.Pressed():
		v.gate.Choke(c.hold)
		v.sounded.drawing = true
	case v.gate.Close() && v.sounded.drawing:
		// Only new flows show whether the router has room.
		v.sounded = sounded{}
	}
}

func (c *choking) openHearing(now time.Duration, collapse reach.Collapse) {
	n := 0
	for n < min(len(c.witnesses), mostWitnesses) && now-c.witnesses[n].at >= reach.BeforeTo {
		n++
	}
	if n >= leastWitnesses {
		c.hearing, c.witnesses = &hearing{collapse: collapse, called: c.witnesses[:n], began: now}, nil
	}
}

// callWitnesses asks those that are due in a call that lasts so long, and reports whether all have had time to answer.
func (v *View) callWitnesses(h *hearing, lasts time.Duration, elapsed float64) (over bool) {
	h.stalled = h.stalled || elapsed > callTime.Seconds()
	since := v.x.Now() - h.began
	for due := len(h.called) * int(min(since, lasts).Milliseconds()) / int(lasts.Milliseconds()); h.asked < due; h.asked++ {
		v.x.Ask(exchange.Request{Kind: wire.Challenge, To: h.called[h.asked].host, Tries: exchange.Once, Aside: true, Done: func(r *exchange.Reply) {
			if r != nil && r.Flags&wire.NotServing == 0 && isPrompt(r) {
				h.present++
			}
		}})
	}
	return since >= lasts+hearingTime-callTime
}

// hear asks the witnesses that are due, or ends the hearing.
func (v *View) hear(h *hearing, elapsed float64) {
	if !v.callWitnesses(h, callTime, elapsed) {
		return
	}
	v.choking.hearing = nil
	present := float64(h.present) / float64(h.asked)
	// A stall makes answers late, and may have come between the witnesses and the draws.
	if present < leastPresent || h.stalled {
		return
	}
	left, goesOn := v.gate.Left(h.collapse, v.x.Now()-h.began-callTime)
	if c := &v.choking; !goesOn {
		// The link was only down for a moment.
		v.gate.Choke(0)
	} else if left < reach.CollapsedShare*math.Pow(present, absentWeight) {
		c.hold, c.filled = min(max(4*c.hold, firstHold), longestHold), v.x.Now()
		v.choke(c.hold)
		v.sounded.drawing = true
	}
}

func (v *View) choke(lasts time.Duration) {
	v.gate.Choke(lasts)
	v.choking.excused = v.x.Now() + stepLag
}
