package reach

import (
	"math"
	"time"
)

// verdict is what the tries have last shown, and the gate's one state. Nothing that a caller does changes it.
//
//	undecided, tooFew -> enough, pressed   a proof of the floor, or of the line
//	enough -> pressed                      a shortfall from the floor
//	pressed -> enough                      the count is clearly over the floor again: see need.go
//	enough, pressed -> tooFew              a shortfall from the line
//	any -> undecided                       a stall, or a fresh memory
type verdict uint8

const (
	undecided verdict = iota
	tooFew
	enough
	// A pressed node serves under its floor: see line.go.
	pressed
)

func (v verdict) serves() bool { return v >= enough }

// No number of tries tells a reach just over a mark from one just under it. So tries are tested against the depths
// that we promise, which lie some points to either side, and between those either verdict will do.
const (
	// The loss of an eighth must press no node, and that of 24% must stop none. Churn hides a little more.
	unpressedShare, borneShare = 0.864, 0.752
	// No node may start under unfairShare, where attackers are due 14.3%, nor under nearMiss of its mark.
	unfairShare, nearMiss = 0.7, 15.0 / 16

	// Each of 50,000 nodes tests all runs of its tries. So a shortfall must be a change that chance gives once in changeOdds tries,
	// and that a network at those depths gives after one in borneOdds changes. They give a proof once in lineOdds or floorOdds tries.
	// A wrong proof of the floor only takes a node that could be pressed for one that need not be.
	changeOdds, borneOdds, lineOdds, floorOdds = 1e10, 1e6, 1e9, 3e7
	// The run must also lie on its own side of the mark: by 2.5 standard errors for a shortfall, and by one for a proof of the line.
	shortfallSurprise, lineSurprise = 2.5 * 2.5 / 2, 1.0 / 2
	// A small memory may have no dead at all. So that a moment's silence does not stop it, a shortfall lacks at least fewestLacked answers.
	fewestLacked = 8

	// The draws for seats may lack allowance answers, over any span. That is 0.8% of the usual draws of 5 minutes, and so a tenth
	// of a point on the attackers' share. A pressed node may lack more, by the root of its draws, which costs the same part of its margin.
	allowance = 48
	// Just under the line, luck would give a proof every few minutes, and short spells of serving are less fair.
	// So after a stop there, its tries must first gain mostOwed answers on the line.
	mostOwed = 1.5 * allowance
)

// A mark is a count of live prefixes that tries are held to. A network that has borne must not fall short of it.
// A node is taken to be used to no more than most, so a moment's silence is no change.
type mark struct{ count, borne, most float64 }

func (g *Gate) floor() mark {
	// A memory with little to spare would otherwise be expected never to miss.
	borne := min(g.Needed()*unpressedShare/FloorShare, (g.Needed()+g.Meter.population)/2)
	return mark{g.Needed(), borne, borne}
}

// line returns the mark under which a node does not serve.
func (g *Gate) line() mark {
	line := g.lineWith(1)
	if !g.Pressed() && (!g.Open() || g.lineWith(g.need.drawn) >= g.Needed()) {
		return g.floor()
	}
	population, borne := g.Meter.population, max(line, borneShare*g.Size.known())
	if g.advanced < g.hampered {
		// To rule out the loss of 24% takes more tries than such a node can make in time. So any change that lies clearly
		// under the line stops it. By the time that its tries have settled, a small memory has shrunk, so it goes by theirs.
		borne = g.Needed() * unpressedShare / FloorShare
		if tried := g.Meter.latest(g.Meter.patience, changeTicks).population(); tried > population {
			population = tried
		}
	}
	halfway := (line + population) / 2
	return mark{line, min(borne, halfway), min(g.Needed()*unpressedShare/FloorShare, halfway)}
}

// threshold lies between the whole numbers that do and do not meet a requirement.
func threshold(required float64) float64 { return math.Ceil(required) - 0.5 }

// finding is the count of live prefixes that has fallen short, from the tick first on.
type finding struct {
	first int64
	live  float64
	// ofMemory is set if that is all that the memory holds.
	ofMemory bool
}

// judge stops a node that falls short of its line, and presses one that falls short of its floor.
func (g *Gate) judge() {
	m, floor, line := &g.Meter, g.floor(), g.line()
	m.settle(floor.count, g.lineWith(g.need.drawn))
	if g.Pressed() {
		m.behindFloor = account{since: m.settled + 1}
	}
	behind, mayLack := m.behindFloor, float64(allowance)
	if g.Pressed() || line != floor {
		behind = m.behindLine
	}
	if line != floor && !g.onProbation() {
		// Draws that are held back cut the allowance too, or a few good seconds would pay for a minute of reused seats.
		mayLack *= math.Sqrt(max(UsualPace*g.need.drawn/usualDraws, 1))
	}
	found, short := m.findShortfall(line, behind, mayLack)
	stops := short
	if !short && m.verdict == enough && line != floor {
		found, short = m.findShortfall(floor, m.behindFloor, allowance)
		stops = g.onProbation() && !found.ofMemory && found.live < (line.count+floor.count)/2
	}
	if !short {
		return
	}
	if before := m.latest(m.newest-found.first+1, changeTicks); m.verdict == enough && before.live() >= ampleFloors*floor.count && !found.ofMemory {
		m.keptBefore = found.first
	}
	if stops {
		g.stop(found)
	} else {
		m.verdict, m.oldest = pressed, max(m.oldest, found.first)
	}
}

func (g *Gate) stop(found finding) {
	m := &g.Meter
	if g.Open() {
		g.wary = g.advanced < g.began+shortSpell
	}
	if g.Pressed() && found.live >= unfairShare*g.Size.known() {
		m.owed = mostOwed
	}
	// A memory that is still too small says nothing against the tries so far.
	if g.Open() || !found.ofMemory {
		m.decide(tooFew, found.first)
	}
	m.verdict, m.short = tooFew, found.live
}

// findShortfall goes by the shortest run of settled tries that is strong enough, so that a deep cut shows in seconds.
func (m *Meter) findShortfall(k mark, behind account, mayLack float64) (found finding, short bool) {
	if m.population > 0 && m.population < k.count {
		// A small memory forgets the lost before the tries show it. Those from before the loss would inflate the count.
		return finding{max(m.first(), m.newest-m.patience-lateTicks), m.population, true}, true
	}
	if m.verdict == tooFew {
		return finding{}, false
	}
	found = finding{first: behind.since, live: math.Floor(k.count)}
	// Open tries can only gain answers. If they have already made up for a run, it was a moment's fault, which the account bounds.
	all, open := m.latest(m.patience, history), m.latest(usualAnswer, m.patience-usualAnswer)
	for first, run := range m.runs(m.patience) {
		if run.live() < k.count && run.plus(open, 1).live() < k.count && run.lacks(k.count) >= fewestLacked && run.surprise(k.count) >= shortfallSurprise && k.ruledOut(run, all.plus(run, -1)) >= 1 {
			return finding{first: first, live: run.live()}, true
		}
		if first >= behind.since {
			// An account may have built up over more tries than are kept.
			found.live = min(run.live(), math.Floor(k.count))
		}
	}
	return found, behind.answers > mayLack
}

// ruledOut returns the part of the odds for a shortfall that a run has, after some tries before it.
func (k mark) ruledOut(run, before tally) float64 {
	usual := k.usual(before)
	return min(run.surprise(usual)/math.Log(changeOdds/float64(run.tries)), run.surprise(min(usual, k.borne))/math.Log(borneOdds))
}

// usual returns the count that a node is used to. One that serves near its mark would soon stop by chance if it took more.
func (k mark) usual(before tally) float64 {
	if before.live() < k.most {
		return max(before.live(), k.count)
	}
	return k.most
}

// goal is what a proof must show: that `needed` prefixes are live. It must rule out that only `unfair` are.
type goal struct {
	needed, unfair, odds, surprise float64
	gives                          verdict
}

// seekStart looks for a proof of the floor, or else of the line.
func (g *Gate) seekStart(stock Stock) (found bool) {
	floor, line, size := g.Needed(), g.neededToStart(), g.Size.known()
	return g.Meter.seekProof(goal{needed: floor, unfair: nearMiss * floor, odds: floorOdds, gives: enough}, stock) ||
		g.Close() && g.Meter.owed <= 0 && g.Meter.seekProof(goal{line, max(nearMiss*line, unfairShare*size), lineOdds, lineSurprise, pressed}, stock)
}

func (t tally) proves(c goal) bool {
	return t.live() >= c.needed && t.rarity(c.unfair) >= math.Log(c.odds) && max(t.surprise(c.needed), 0) >= c.surprise
}

// observe begins a step.
func (m *Meter) observe(now time.Duration, population float64, slow bool) {
	m.moveTo(now)
	m.population, m.patience = population, patience
	if slow {
		m.patience = slowPatience
	}
}

// decide sets the verdict, and leaves out the tries from before those that showed it.
func (m *Meter) decide(v verdict, first int64) {
	m.verdict, m.oldest, m.judged = v, first, m.newest-m.patience
	m.behindFloor = account{since: max(first, m.settled+1)}
	if m.behindLine = m.behindFloor; v.serves() {
		m.owed = 0
	}
}

// account is how many answers the draws for seats have lacked, from the tick since on.
type account struct {
	answers float64
	since   int64
}

// add keeps Page's cumulative sum, of the draws up to a tick. No surplus is saved up, so a good past hides no cut.
func (a *account) add(lacked float64, tick int64) {
	if a.answers += lacked; a.answers <= 0 {
		*a = account{since: tick + 1}
	}
}

// settle enters the draws that can get no more answers. Soundings are left out, or they would mask a cut that hides only the seats.
func (m *Meter) settle(floor, line float64) {
	for t := max(m.settled+1, m.first()); t <= m.newest-m.patience-lateTicks; t++ {
		draws := m.at(t).plus(*m.soundedAt(t), -1)
		m.settled = t
		m.behindFloor.add(draws.lacks(floor), t)
		m.behindLine.add(draws.lacks(line), t)
		if m.owed > 0 {
			m.owed = min(m.owed+m.at(t).lacks(line), mostOwed)
		}
	}
}
