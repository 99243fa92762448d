package reach

import "time"

// More tries can fill a node's own link, or its router's table. Its answers then fall, as they do in a cut. But some repeats
// still get through, which in a cut none does. So a node has choked if it falls short just after making more tries, and many
// answers have begun to need a repeat. It then makes only the usual draws, and so is held to its floor.

const (
	// The signs must come within chokeSigns of the last such tries.
	chokeSigns = 10 * time.Second
	// A table stays full for up to flowTime, and most shortfalls are brief. So for routerTime such a node stops at its floor.
	// But a link may only have been down, and routers are replaced. So once it has refused for firstHold, it tries to prove
	// its line. Each time that it chokes again makes that wait four times as long, up to longestHold. Serving pressed for clearTime clears it.
	flowTime, routerTime, clearTime = 2 * time.Minute, time.Hour, time.Minute
	firstHold, longestHold          = 40 * time.Second, 400 * time.Second
)

type choke struct {
	// hold is zero unless the node has choked, which it last did at filled. It is held until until.
	hold, filled, until time.Duration
	// strained is until when the signs count, and unpressed the last step at which it was so.
	strained, unpressed time.Duration
	// slow is set if answers needed repeats even before the strain.
	slow bool
}

// SetRepeating says whether many answers need a repeat. It reports whether the node's own tries may be the cause.
func (g *Gate) SetRepeating(repeating bool) (ownDoing bool) {
	c, now := &g.choke, g.advanced
	if now >= c.strained {
		c.slow = repeating
	}
	if g.Pressed() || g.soundings > 0 {
		c.strained = now + chokeSigns
	}
	if !g.Pressed() {
		c.unpressed = now
	}
	ownDoing = repeating && !c.slow
	switch {
	case ownDoing && g.cutOff && !g.hopeful && !g.Choked():
		c.hold, c.filled = min(max(4*c.hold, firstHold), longestHold), now
		c.until = now + c.hold
	case now-c.filled >= routerTime || now-c.unpressed >= clearTime:
		c.hold = 0
	case g.Meter.verdict == enough:
		c.until = now + c.hold
	}
	return ownDoing
}

// Choked reports whether the node is held to its usual draws.
func (g *Gate) Choked() bool { return g.advanced < g.choke.until }

// Crowded reports whether its router may still be full, so that a first view must be drawn slowly.
func (g *Gate) Crowded() bool { return g.Choked() && g.advanced < g.choke.filled+flowTime }
