package reach

import (
	"math"
	"time"
)

// The usual draws can take minutes to tell a reach just over the line from one just under it. So a node that is in doubt
// makes more tries, called soundings, which are only counted. To seat their winners would hand the view to attackers sooner.
//
// A node that serves is in doubt while it falls behind, and one that refuses until its tries rule out a start. All nodes
// are in doubt together, so one budget of packets pays for every sounding.

const (
	// The budget holds mostSaved packets. A node that refuses earns packetsPerDraw for each draw that it would make if pressed,
	// and pays for its draws too. One that serves earns only servingEarns a second, so it is soon calm again near its floor.
	mostSaved      = 2600
	packetsPerDraw = 2.2
	servingEarns   = 4
	// A sounding takes about soundingCost packets. None is made of the last keptForDraws, which a first view needs.
	soundingCost, keptForDraws = 2, 200

	soundingsPerSecond = 80
	// They fall due once in soundingBeat, since a flood makes steps too short for even one.
	soundingBeat = 50 * time.Millisecond
	// Among the dead a node that serves makes up to fastestPace times as many, for the same part of its budget.
	fastestPace = 4
	// The shortfall that sets them off rises from the first number to the second as the budget is spent.
	// So chance, among many dead or near the floor, never uses up those that a cut would need.
	leastSuspicion, mostSuspicion = 1.0, 16
	// Beyond urgentLack they come urgency times as fast, since to tell a cut from a loss that can be borne takes many more.
	urgency, urgentLack = 3, 8
	// Tries that are still open count toward that from earlyAge ticks on, but for lateAnswers that may yet come.
	earlyAge, lateAnswers = 6, 2
	// A shortfall that ends within suspicionLasts was only a few late answers.
	suspicionLasts = time.Second
	// A start is ruled out while the tries of hopeTicks lie vainDoubt under the line, which is 1.5 standard errors.
	hopeTicks, vainDoubt = 60, 1.5 * 1.5 / 2
	// A node with hope makes hastyTries in half a minute.
	hastyTries = 1500
	// A full link makes over fullLate of the answers late, which attackers are too few to do. Soundings are then not tried for soundingBreak.
	fullLate, soundingBreak = 0.25, 30 * time.Second
	// soundedTicks outlast every try that is open.
	soundedTicks = 32
)

// Spend takes the challenges that the node has sent off its budget: those of soundings, and those of draws.
func (g *Gate) Spend(sounded, drawn int) {
	if g.Open() {
		g.spent += float64(sounded) / g.soundingPace()
	} else {
		g.spent = min(g.spent+float64(sounded+drawn), mostSaved+keptForDraws)
	}
}

func (g *Gate) planSoundings(elapsed time.Duration) {
	earns, pace, rate := packetsPerDraw*g.laps().draws()*(1-g.Meter.behindLine.answers/mostOwed/3), 1.0, 0.0
	if g.Open() {
		pace = g.soundingPace()
		earns = servingEarns / pace
	}
	g.soundings, g.spent = 0, max(0, g.spent-earns*elapsed.Seconds())
	switch lack := g.likelyLack(); {
	case g.close && g.Meter.Live() >= g.neededToStart():
		rate = 2 * soundingsPerSecond
	case g.close:
		rate = soundingsPerSecond
	case !g.Open() || g.Choked() || lack <= leastSuspicion+(mostSuspicion-leastSuspicion)*g.spent/mostSaved:
		g.calm = max(g.calm, g.advanced)
	case g.foretold():
	case g.advanced < g.full:
		// A link that they have filled may still have room for fewer.
		rate = soundingsPerSecond / 2
	case lack > urgentLack:
		rate = urgency * soundingsPerSecond
	default:
		rate = soundingsPerSecond
	}
	if g.advanced-g.calm >= suspicionLasts {
		seconds := min(g.advanced.Truncate(soundingBeat)-(g.advanced-elapsed).Truncate(soundingBeat), time.Second).Seconds()
		g.soundings = int(pace * max(min(rate*seconds, (mostSaved-keptForDraws-g.spent)/soundingCost), 0))
	}
}

// foretold reports whether the open tries are sure to stop the node, even if attackers have yet to answer theirs.
func (g *Gate) foretold() bool {
	open, line := g.Meter.latest(earlyAge, patience-earlyAge), g.lineWith(1)
	open.answered += open.tries * float32(attackerShare*g.Size.known())
	return g.Meter.patience == patience && open.liesUnder(line, math.Log(fallOdds))
}

// Close reports whether a node that refuses may lack only tries for a start under its floor.
func (g *Gate) Close() bool { return g.close }

// isClose rests only on the latest tries, so it plays no part how long a fault has lasted, or how often it has come.
func (g *Gate) isClose() bool {
	m, line := &g.Meter, g.neededToStart()
	if g.Open() || line >= g.Needed() || line > m.population {
		return false
	}
	run := m.latest(m.patience, hopeTicks)
	// Soundings can fill a router, so none are made if haste alone is about to prove the floor.
	suffices := func(t tally) bool {
		return t.live() >= g.Needed() && t.surprise(nearMiss*g.Needed())/float64(t.tries)*hastyTries >= math.Log(proofOdds)
	}
	return run.tries >= hopeTries && !run.liesUnder(line, vainDoubt) && !suffices(run) && !suffices(m.last(2*hopeTries, hopeAge))
}

// ClearlyLacks reports whether the settled tries since a time leave no hope of a start soon.
func (g *Gate) ClearlyLacks(since time.Duration) bool {
	m := &g.Meter
	return m.behindLine.answers > allowance || m.since(int64(since/tick), m.patience).liesUnder(g.neededToStart(), sureDoubt)
}

func (t tally) liesUnder(needed, doubt float64) bool {
	return t.live() < needed && t.surprise(needed) >= doubt
}

// likelyLack is the shortfall that the open tries foretell. It only sets soundings off, so it need not wait until it is sure.
// A pressed node has so many open that their late answers would always seem one.
func (g *Gate) likelyLack() float64 {
	m := &g.Meter
	if g.Pressed() {
		return m.behindLine.answers
	}
	var open tally
	for t := max(m.newest-patience+1, m.first()); t <= m.newest-earlyAge; t++ {
		// Utter silence is a link's hiccup, which soundings would magnify, or a cut that shows without them.
		if m.at(t).answered > 0 {
			open = open.plus(*m.at(t), 1)
		}
	}
	if open.tries == 0 || m.patience != patience {
		return m.behindFloor.answers
	}
	return m.behindFloor.answers + max(open.lacks(g.Needed())-lateAnswers, 0)
}

// soundingPace is how many tries say as much as one does in a memory without the dead. The variance of a
// count goes by the odds against an answer, which are then a quarter for a network at its floor.
func (g *Gate) soundingPace() float64 {
	return min(max(4*(g.Meter.population/g.Needed()-1), 1), fastestPace)
}

// Soundings returns how many are to be made at this step.
func (g *Gate) Soundings() int { return g.soundings }

// CallOffSoundings is for a link that may be full. It makes none at this step, and takes back those that
// are open, answered or not: their silence may be their own doing. The draws for seats count as ever.
func (g *Gate) CallOffSoundings() (wereOpen bool) {
	m := &g.Meter
	// The last answers to any burst are the late ones, so that sign goes by when the tries were made too.
	if m.latest(earlyAge, patience-earlyAge).late() < fullLate {
		return false
	}
	g.soundings, g.calm = 0, max(g.calm, g.advanced)
	for t := max(m.settled+1, m.first()); t <= m.newest; t++ {
		if sounded := m.soundedAt(t); sounded.tries > 0 {
			*m.at(t), *sounded = m.at(t).plus(*sounded, -1), tally{}
			g.calm, g.full, m.withdrawn, wereOpen = g.advanced+soundingBreak, g.advanced+window, m.newest, true
		}
	}
	return wereOpen
}

func (m *Meter) soundedAt(tick int64) *tally { return &m.sounded[tick&(soundedTicks-1)] }
