package reach

import (
	"slices"
	"time"
)

const (
	// Attackers are found first, and a floor that has gone stale is met while most of the network is
	// unknown. So the tries of a proof must come from a memory of at least upToDate of its present size.
	upToDate = 0.9
	// A memory that seems to hold ampleFloors of live prefixes is nearly sure to give a proof from one view's draws.
	ampleFloors = 1.1
	// With its dead, a memory may hold fittingTimes the network.
	fittingTimes = 1.2
)

// Stock says which draws a proof must span, since its winners are the first view.
type Stock struct {
	// Draws are enough to deal from while the rest are made.
	Draws int
	// Keeps is how long after its draw a winner is still in the view. No draw from before From may be part of the proof.
	Keeps, From time.Duration
	// Least is the smallest memory that they may be from.
	Least float64
}

// seekProof decides on the shortest run of recent tries that is a proof, and fills the stock.
// Open tries can only gain answers, so they may prove enough already. But the youngest hide a proof,
// and the slower the link, the more of them do. So it leaves out ever more.
func (m *Meter) seekProof(c goal, stock Stock) (found bool) {
	ages := []int64{usualAnswer, 2 * usualAnswer, 3 * usualAnswer, 4 * usualAnswer, m.patience}
	return m.population >= c.needed && slices.ContainsFunc(ages, func(age int64) bool { return m.proveAt(age, c, stock) })
}

// proveAt looks for the proof among the tries that are at least age ticks old.
func (m *Meter) proveAt(age int64, c goal, stock Stock) (found bool) {
	// A good past must not make up for a cut that has just begun.
	if m.last(hopeTries, max(age, hopeAge)).live() < c.needed {
		return false
	}
	// The very latest tries count toward the stock unseen, but not those whose winners have left the view.
	keeps := int64(stock.Keeps / tick)
	draws, kept := m.draws(m.newest-min(age, hopeAge)+1), m.draws(m.newest-keeps+1)
	usable := m.usable(c.needed, stock)
	for first, run := range m.runs(age) {
		if first < usable {
			break
		}
		if draws += m.at(first).tries - m.soundedAt(first).tries; m.newest-first >= keeps {
			// Waiting would add no more, so all the open tries count. A slow link has too few without them.
			draws = kept
		}
		if draws >= float32(stock.Draws) && run.proves(c) {
			m.decide(c.gives, first)
			return true
		}
	}
	return false
}

// usable returns the first tick that a proof of so many prefixes may include.
func (m *Meter) usable(needed float64, stock Stock) int64 {
	first := max(m.first(), m.barred+1)
	for t := m.newest; t >= first; t-- {
		if time.Duration(t)*tick < stock.From || m.at(t).population() < max(needed, upToDate*m.population, stock.Least) {
			return t + 1
		}
	}
	return first
}

// KeptBefore returns when the latest cut began, if the draws before it were ample. Their winners may stay for the next view.
func (g *Gate) KeptBefore() time.Duration { return time.Duration(g.Meter.keptBefore) * tick }

// Usable returns from when on draws may be part of a proof.
func (g *Gate) Usable(stock Stock) time.Duration {
	return time.Duration(g.Meter.usable(g.Needed(), stock)) * tick
}

// Ample reports whether the node has such a hope. Like Hopeful, it sets only the rate of draws.
func (g *Gate) Ample() bool { return g.Meter.seemsEnough(ampleFloors * g.Needed()) }

// Sized reports whether the node knows a size, or a peer has stated one. That takes a network which has run for a minute.
func (g *Gate) Sized() bool {
	return g.Size.Usual() > 0 || slices.ContainsFunc(g.Meter.statements.draws[:], func(s statement) bool { return s.size > 0 })
}

// FloorFits reports whether the memory is about as large as the floor implies, or smaller. Settled draws from it can show that the rest is dead.
func (g *Gate) FloorFits() bool {
	m, share := &g.Meter, 1.0
	if settled := m.last(hopeTries, m.patience); settled.tries >= fewestTries && settled.population() >= upToDate*m.population {
		share = settled.share()
	}
	return share*m.population <= fittingTimes*g.Size.Whole()
}

// Shown returns the latest time such that the tries from the proof's first until then have had so long, and their answers so
// far show an ample count, or else have had a second longer and show the required one. It returns the proof's start if none do.
func (g *Gate) Shown(age time.Duration) time.Duration {
	m := &g.Meter
	var run tally
	until := m.first()
	for t := until; t <= m.newest-int64(age/tick); t++ {
		run = run.plus(*m.at(t), 1)
		if run.live() >= ampleFloors*g.Needed() || run.live() >= g.Needed() && t <= m.newest-int64((age+time.Second)/tick) {
			until = t + 1
		}
	}
	return time.Duration(until) * tick
}
