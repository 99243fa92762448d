package reach

import (
	"math"
	"time"
)

// More tries can fill a node's own link, or its router's table. Its answers then fall, as they do in a cut. But some repeats
// still get through, which in a cut none does. So a node has choked if many tries in a row have too few answers, and
// many of those are late. It then makes only the usual draws, and so is held to its floor.

const (
	// The signs are sought among the tries of recentTicks that have had repeatTicks for their repeats, if there are strainedTries.
	repeatTicks, strainedTries = 10, 100
	// The late share of the answers must be fullShare over its usual.
	fullShare = 0.2
	// That says nothing on a slow link, where over mostFar of about farAnswers are nearly late anyway.
	// Those take minutes, or a link that the node has filled would pass for a slow one.
	mostFar, farAnswers = 0.4, 4096
	// Attackers can seem to fill a link only in a cut that leaves under deepShare. In any other they give such signs once in chokeOdds
	// looks, and a node looks at every step.
	chokeOdds = 1e5
	// A table stays full for flowTime, and most shortfalls are brief. So for routerTime such a node stops at its floor.
	// But a link may only have been down, and routers are replaced. So once it has refused for firstHold, it tries to prove
	// its line. Each time that it chokes again makes that wait four times as long, up to longestHold. Serving pressed for clearTime clears it.
	flowTime, routerTime, clearTime = 100 * time.Second, time.Hour, time.Minute
	firstHold, longestHold          = 35 * time.Second, 400 * time.Second
)

type choke struct {
	// hold is zero unless the node has choked, which it last did at filled. It is held until until.
	hold, filled, until time.Duration
	// unpressed is the last step at which it was so.
	unpressed time.Duration
	// far is the share of so many answers that were nearly late without any strain.
	far, answers float64
	// strained is set while it makes many tries, and overloaded if their answers are late.
	strained, overloaded bool
}

func (g *Gate) noteSpeed(try Try) {
	if c := &g.choke; !c.strained && try.population > 0 {
		c.answers = min(c.answers+1, farAnswers)
		if c.far -= c.far / c.answers; g.Meter.newest-try.tick >= usualAnswer {
			c.far += 1 / c.answers
		}
	}
}

func (g *Gate) watchLink() {
	c, now, run := &g.choke, g.advanced, g.Meter.latest(repeatTicks, recentTicks)
	c.strained = g.Meter.latest(0, repeatTicks+recentTicks).tries >= 2*strainedTries
	c.overloaded = run.tries >= strainedTries && float64(run.early/run.answered) < 1-fullShare-c.far && c.far < mostFar
	// Attackers can be late at will, and chance must not make up what they lack. Only in a deep cut can a choke be taken back.
	early := tally{tries: run.tries * float32(run.share()), tried: run.answered, answered: run.early}
	proven := c.overloaded && (run.liesUnder(deepShare*g.Size.known(), shortfallSurprise) || early.liesUnder(run.population()*(1-attackerShare/deepShare), math.Log(chokeOdds)))
	if !g.Pressed() {
		c.unpressed = now
	}
	switch {
	case proven && g.cutOff && run.live() < g.lineWith(1) && !g.Choked():
		c.hold, c.filled = min(max(4*c.hold, firstHold), longestHold), now
		// It may now draw its soundings' prefixes, which must not count twice in a proof.
		c.until, g.Meter.barred = now+c.hold, g.Meter.newest
	case g.Choked() && now < c.filled+firstHold && g.stillCut():
		c.hold, c.until = 0, now
	case now-c.filled >= routerTime || now-c.unpressed >= clearTime:
		c.hold = 0
	case g.Meter.verdict == enough && now >= g.began+probation: // a lucky proof of the floor lasts less
		c.until = now + c.hold
	}
}

// stillCut reports whether the few tries since a choke have failed as the many did. The late answers were then the attackers', in a deep cut.
func (g *Gate) stillCut() bool {
	run := g.Meter.since(int64(g.choke.filled/tick)+1, g.Meter.patience)
	return run.tries >= strainedTries && run.tries <= 2*strainedTries && run.liesUnder(deepShare*g.Size.known(), lineSurprise)
}

// Overloaded reports whether the node's own tries may be crowding its challenges out.
func (g *Gate) Overloaded() bool { return g.choke.overloaded }

// Choked reports whether the node is held to its usual draws.
func (g *Gate) Choked() bool { return g.advanced < g.choke.until }

// Crowded reports whether its router may still be full, and so pass no more new flows than the usual draws need.
func (g *Gate) Crowded() bool { return g.choke.hold > 0 && g.advanced < g.choke.filled+flowTime }
