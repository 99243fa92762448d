package reach

import (
	"math"
	"time"
)

const (
	// Tries fall short once they lack allowance answers, over any span. That is 0.8% of the usual draws of 5 minutes, and so a tenth
	// of a point on the attackers' share. A pressed node may lack more, by the root of its draws, which costs the same part of its margin.
	allowance = 48
	// They also do once a network that ought to go on would answer so badly less often than once in some odds. Those are long, since
	// each of 50,000 nodes tests every run of its latest tries four times a second. The loss of an eighth leaves 1.09 floors, and must press none.
	floorSpared, floorOdds = 1.08, 1e9
	lineOdds               = 1e6
	// But for fallTime after a node has come under its floor, it has yet to show anything. That test is seldom made, so it can be keener.
	fallTime             = 10 * time.Second
	fallSpared, fallOdds = 1.025, 1e4
	// A small memory may have no dead at all. So that a moment's silence does not stop it, such a run must lack fewestLacked answers.
	fewestLacked = 8
	// A shortfall begins with bad luck, so a count of it begins leadTicks earlier.
	leadTicks = 2
)

// shortfall is how many answers the tries from the tick since on have lacked.
type shortfall struct {
	answers float64
	since   int64
}

// add keeps Page's cumulative sum, of the tries up to a tick. No surplus is saved up, so a good past hides no cut.
func (s *shortfall) add(lacked float64, tick int64) {
	if s.answers += lacked; s.answers <= 0 {
		*s = shortfall{since: tick + 1}
	}
}

// bar is what tries are held to. They fall short if they lack over mayLack answers, or if they
// show under least prefixes and a network with spared times that would answer so badly less often than once in odds.
type bar struct{ least, mayLack, spared, odds float64 }

// finding is the count of live prefixes that has fallen short, from the tick first on.
type finding struct {
	first int64
	live  float64
	// ofMemory is set if that is all that the memory holds.
	ofMemory bool
}

// judge presses a node that falls short of its floor, and stops one that falls short of its line.
func (g *Gate) judge() {
	m, floor, line := &g.Meter, g.Needed(), g.lineWith(g.need.drawn)
	m.settle(floor, line)
	if !g.Pressed() {
		b := bar{floor, allowance, floorSpared, floorOdds}
		if g.wary {
			b.mayLack = waryAllowance
		}
		found, short := m.findShortfall(m.behindFloor, b)
		if !short {
			return
		}
		if !g.Open() || line >= floor || g.afterCut && !found.ofMemory && g.startedInVain((line+floor)/2) {
			m.stop(found)
			return
		}
		m.verdict, m.oldest, g.falling = pressed, max(m.oldest, found.first), g.advanced+fallTime
	}
	m.behindFloor = shortfall{since: m.settled + 1}
	b := bar{g.lineWith(1), allowance, 1, lineOdds}
	if !g.wary {
		// Draws that are held back cut the allowance too, or a few good seconds would pay for a minute of reused seats.
		b.mayLack *= math.Sqrt(max(g.laps().draws()*g.need.drawn/usualDraws, 1))
	}
	if g.advanced < g.falling {
		b.spared, b.odds = fallSpared, fallOdds
	}
	behind := m.behindLine
	if m.seatsBehind.answers > behind.answers {
		behind = m.seatsBehind
	}
	if found, short := m.findShortfall(behind, b); short {
		m.stop(found)
	}
}

// startedInVain reports whether the tries of a spell that is still short fail to show so many prefixes. The node has then been cut
// again as it started, and its callers have no earlier samples to make up for those that it would deal while it finds out.
func (g *Gate) startedInVain(hoped float64) bool {
	age := int64(hopeAge)
	if g.Meter.patience == slowPatience {
		age = slowPatience
	}
	run := g.Meter.since(g.began, age)
	return g.Meter.answers-g.opened < shortSpell && run.live()-math.Sqrt(run.variance()) < hoped
}

// settle adds the tries that have had their time to the shortfalls.
func (m *Meter) settle(floor, line float64) {
	for t := max(m.settled+1, m.first()); t <= m.newest-m.patience; t++ {
		m.settled = t
		m.behindFloor.add(m.at(t).lacks(floor), t)
		m.behindLine.add(m.at(t).lacks(line), t)
		m.seatsBehind.add(m.at(t).plus(*m.soundedAt(t), -1).lacks(line), t)
	}
}

// forgive takes an answer that has come after its try was settled off the shortfalls that have counted it as lacking.
func (m *Meter) forgive(try Try) {
	for _, s := range []*shortfall{&m.behindFloor, &m.behindLine, &m.seatsBehind} {
		if s.since <= try.tick && (s != &m.seatsBehind || !try.sounding) {
			s.add(-1, m.settled)
		}
	}
}

// findShortfall goes by the shortest run of recent tries that is strong enough, so that a deep cut shows in seconds.
func (m *Meter) findShortfall(behind shortfall, b bar) (found finding, short bool) {
	if m.population > 0 && m.population < b.least {
		// A small memory forgets the lost before the tries show it. Those from before the loss would inflate the count.
		return finding{max(m.first(), behind.since-leadTicks), m.population, true}, true
	}
	if m.verdict == tooFew {
		return finding{}, false
	}
	found = finding{first: behind.since, live: math.Floor(b.least)}
	for first, run := range m.runs(m.patience) {
		if run.disproves(b) {
			return finding{first: first, live: run.live()}, true
		}
		if first >= behind.since {
			// A shortfall may have built up over more tries than are kept.
			found.live = min(run.live(), math.Floor(b.least))
		}
	}
	return found, behind.answers > b.mayLack
}

// stop accepts a shortfall. A memory that is still too small says nothing against the tries so far.
func (m *Meter) stop(found finding) {
	if m.verdict.serves() || !found.ofMemory {
		m.decide(tooFew, found.first)
	}
	m.verdict, m.short = tooFew, found.live
}

func (t tally) disproves(b bar) bool {
	// A memory with little to spare would otherwise be expected never to miss.
	halfOfSpare := (b.least + t.population()) / 2
	return t.lacks(b.least) >= fewestLacked && t.surprise(min(b.spared*b.least, halfOfSpare)) >= math.Log(b.odds)
}

// lacks returns how many more answers so many live prefixes would have given.
func (t tally) lacks(needed float64) float64 {
	if t.tries == 0 {
		return 0
	}
	return float64(t.tries) * (needed/t.population() - t.share())
}
