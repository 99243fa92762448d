package reach

import (
	"math"
	"time"
)

// More draws can fill a node's own link, or its router's table. Its prompt answers then collapse, as they do in a cut,
// and view/choke.go tells the two apart. A node that has choked makes only the usual draws, and so is held to its floor.

const (
	// Prompt answers have collapsed if CollapsedShare of the earlier ones would give so few less often than once in collapseOdds.
	CollapsedShare, collapseOdds = 0.85, 100
	// A link that has just come back passes its witnesses too, so later tries must rule that out, by goesOnOdds.
	goesOnOdds = 1e4
	// Some repeats still get through, which in a cut none does. So the part of the answers that is late rises by moreLate.
	moreLate = 0.05
	// A full link makes up to two thirds of the answers late, and only a slow one over mostlyLate.
	mostlyLate = 0.8
	// The earlier ones are those from BeforeFrom to BeforeTo ago. Routers keep a flow for longer, and a collapse shows sooner.
	BeforeFrom, BeforeTo = 15 * time.Second, 5 * time.Second
	// A node that counts under hopeless of its floor is in a cut, whatever its router does.
	hopeless = 0.75
	// An answer is prompt if the first host gives it within PromptTime, and without a repeat. At promptAge ticks, it has been checked too.
	PromptTime, promptAge = 1750 * time.Millisecond, 9
	// latestTicks have the tries of two rests.
	latestTicks = 6
)

// WasPrompt records that of a try's answer.
func (m *Meter) WasPrompt(try Try) {
	if m.counts(try) {
		m.enter(try, tally{prompt: try.population})
	}
}

// Collapse has the prompt answers from before one.
type Collapse struct {
	before tally
	// WasLate says that nearly all answers were late even then. The prompt ones then say little of the link.
	WasLate bool
}

// Collapsed reports whether the latest tries have had far fewer prompt answers than those of a node that was not yet hopeless.
func (g *Gate) Collapsed() (c Collapse, collapsed bool) {
	m := &g.Meter
	before := m.between(BeforeFrom, BeforeTo)
	c = Collapse{before.promptly(), before.late() > mostlyLate}
	shows := func(ticks int64) bool {
		all := m.latest(promptAge, ticks)
		run := all.promptly()
		least := CollapsedShare * c.due(run)
		return all.late() > before.late()+moreLate && run.live() < least && run.surprise(least) >= math.Log(collapseOdds)
	}
	return c, before.live() >= hopeless*g.Needed() && (shows(latestTicks) || shows(recentTicks))
}

// between sums the tries from one time ago to another, whether or not they still count.
func (m *Meter) between(from, to time.Duration) (sum tally) {
	for age := to; age < from; age += tick {
		sum = sum.plus(*m.at(m.newest - int64(age/tick)), 1)
	}
	return sum
}

// Before takes the tries from one time ago to another, within the last minute, for those before a collapse.
func (g *Gate) Before(from, to time.Duration) Collapse {
	return Collapse{before: g.Meter.between(from, to).promptly()}
}

// FallenTo reports whether the tries of the latest span prove a collapse, and have under a share of the earlier prompt answers.
func (g *Gate) FallenTo(c Collapse, share float64, span time.Duration) bool {
	run := g.Meter.between(span, promptAge*tick).promptly()
	due := c.due(run)
	return run.live() < share*due && run.surprise(CollapsedShare*due) >= math.Log(goesOnOdds)
}

// LosesAnswers reports whether a collapse shows even with the late answers.
func (g *Gate) LosesAnswers(c Collapse) bool {
	run := g.Meter.latest(promptAge, recentTicks)
	return run.live() < CollapsedShare*c.due(run)
}

// Left returns the prompt answers as a part of those before a collapse, and whether the tries up to some time ago prove that it goes on.
func (g *Gate) Left(c Collapse, ago time.Duration) (left float64, goesOn bool) {
	age := int64(ago / tick)
	latest, recent := g.Meter.latest(age, latestTicks).promptly(), g.Meter.latest(age, recentTicks).promptly()
	left = max(latest.live()/c.due(latest), recent.live()/c.due(recent))
	return left, left < CollapsedShare && latest.surprise(c.due(latest)) >= math.Log(goesOnOdds)
}

// due is the count that some tries should give. Ghosts lower only the share that answers, and a new map only the count.
func (c Collapse) due(run tally) float64 {
	return min(c.before.live(), c.before.share()*run.population())
}

// late is the part of the answers that were not prompt.
func (t tally) late() float32 { return 1 - t.prompt/t.answered }

// promptly takes the other answers for silence.
func (t tally) promptly() tally { return tally{tries: t.tries, tried: t.tried, answered: t.prompt} }

// Choke holds the node to its usual draws for a time.
func (g *Gate) Choke(lasts time.Duration) {
	if g.chokedUntil = g.advanced + lasts; lasts > 0 {
		// It may now draw its soundings' prefixes, which must not count twice in a proof.
		g.Meter.barred = max(g.Meter.barred, g.Meter.lastSounded)
		// If the router is still small, its soundings are to show that before it serves.
		g.learning, g.hasChoked = g.chokedUntil+joinTime*3/4, true
	} else {
		g.learning = min(g.learning, g.advanced+joinTime)
	}
}

// Choked reports whether it is so held.
func (g *Gate) Choked() bool { return g.advanced < g.chokedUntil }
