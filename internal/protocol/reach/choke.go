package reach

import "time"

// More tries can fill a node's own link, or its router's table. Its answers then fall, as they do in a cut. But some repeats
// still get through, which in a cut none does. So a node has choked if it falls short just after making more tries, and many
// answers have begun to need a repeat. It then makes only the usual draws, and so is held to its floor.

const (
	// The signs must come within chokeSigns of the last such tries.
	chokeSigns = 10 * time.Second
	// They say nothing on a slow link, where over mostlyFar of about farAnswers take longer than is usual.
	mostlyFar, farAnswers = 2.0 / 3, 64
	// A table stays full for minutes, and most shortfalls are brief. So for routerTime such a node stops at its floor.
	// But a link may only have been down, and routers are replaced. So once it has refused for firstHold, it tries to prove
	// its line. Each time that it chokes again makes that wait four times as long, up to longestHold. Serving pressed for clearTime clears it.
	routerTime, clearTime  = time.Hour, time.Minute
	firstHold, longestHold = 40 * time.Second, 400 * time.Second
)

type choke struct {
	// hold is zero unless the node has choked, which it last did at filled. It is held until until.
	hold, filled, until time.Duration
	// strained is until when the signs count, and unpressed the last step at which it was so.
	strained, unpressed time.Duration
	// far is the share of the latest answers that were slow without any strain.
	far float64
}

func (g *Gate) noteSpeed(try Try) {
	if c := &g.choke; g.advanced >= c.strained && try.population > 0 {
		if c.far -= c.far / farAnswers; g.Meter.newest-try.tick >= usualAnswer {
			c.far += 1.0 / farAnswers
		}
	}
}

// SetRepeating says whether many answers need a repeat. It reports whether the node's own tries may be the cause.
func (g *Gate) SetRepeating(repeating bool) (ownDoing bool) {
	c, now := &g.choke, g.advanced
	if g.Pressed() || g.soundings > 0 || g.hopeful && !g.Open() {
		c.strained = now + chokeSigns
	}
	if !g.Pressed() {
		c.unpressed = now
	}
	ownDoing = repeating && now < c.strained && c.far < mostlyFar
	switch {
	case ownDoing && g.cutOff && !g.hopeful && !g.Choked():
		c.hold, c.filled = min(max(4*c.hold, firstHold), longestHold), now
		// It may now draw its soundings' prefixes, which must not count twice in a proof.
		c.until, g.Meter.barred = now+c.hold, g.Meter.newest
	case now-c.filled >= routerTime || now-c.unpressed >= clearTime:
		c.hold = 0
	case g.Meter.verdict == enough:
		c.until = now + c.hold
	}
	return ownDoing
}

// hasRoom reports whether a node may start under its floor. One that has choked must first have made a pressed one's tries for a while.
func (g *Gate) hasRoom() bool {
	return g.choke.hold == 0 || float64(g.Meter.latest(hopeAge, int64(firstHold/tick)).tries) >= firstHold.Seconds()*g.laps().draws()/2
}

// Choked reports whether the node is held to its usual draws.
func (g *Gate) Choked() bool { return g.advanced < g.choke.until }
