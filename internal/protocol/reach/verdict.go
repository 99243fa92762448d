package reach

import (
	"math"
	"time"
)

const (
	// Tries prove that there are enough if they meet the requirement, and a network with
	// only nearMiss of it would answer so well less often than once in proofOdds. The odds are
	// long because a node that refuses tests every run of its latest tries, at every step.
	nearMiss  = 15.0 / 16
	proofOdds = 1e5
	// There is less room under the line, so its proof must also lie lineDoubt over it, which is one standard error.
	lineDoubt = 1.0 / 2
	// Just under the line, luck would still give a proof every few minutes, and short spells are less fair. So a node that refuses goes on
	// counting the answers that it lacks, up to mostOwed, and must make up all but mayOwe. A deep cut says nothing of that, and clears them.
	mostOwed, mayOwe = 2 * allowance, allowance / 2
	clearingDoubt    = 2.0 * 2.0 / 2
	// A node that has filled its router or link must also show that it has room for a pressed one's draws, by roomPart as many tries in roomTime.
	roomPart, roomTime = 0.75, 30 * time.Second
	// recentTicks of tries are few enough to show a change early, and too few to prove a small one.
	recentTicks = 12
)

// verdict is what the tries have last shown, and the gate's one state:
//
//	undecided, tooFew -> enough, pressed   a proof (seekStart)
//	enough -> pressed                      a shortfall from the floor (judge)
//	pressed -> enough                      the count is back over the requirement (aim)
//	enough, pressed -> tooFew              a shortfall from the line (judge)
//	any -> undecided                       a stall, or a fresh memory
//
// Nothing that a caller does is among the causes.
type verdict uint8

const (
	undecided verdict = iota
	tooFew
	enough
	// A pressed node serves under its requirement, in laps: see line.go.
	pressed
)

func (v verdict) serves() bool { return v >= enough }

// threshold lies between the whole numbers that do and do not meet a requirement.
func threshold(required float64) float64 { return math.Ceil(required) - 0.5 }

// claim is what tries must prove: so many prefixes. Doubt is the least surprise that they must be in a network with just those.
type claim struct {
	needed, doubt float64
	gives         verdict
}

// observe begins a step.
func (m *Meter) observe(now time.Duration, population float64, slow bool) {
	m.moveTo(now)
	m.population, m.patience = population, patience
	if slow {
		m.patience = slowPatience
	}
}

// seekStart looks for a proof of the floor, or else of the line.
func (g *Gate) seekStart(stock Stock) (found bool) {
	m, floor, line := &g.Meter, g.Needed(), g.lineWith(g.need.drawn)
	m.behindLine.answers = min(m.behindLine.answers, mostOwed)
	if line > m.population || m.latest(m.patience, hopeTicks).liesUnder(nearMiss*line, clearingDoubt) {
		m.behindLine.answers = 0
	}
	hasRoom := !g.hasChoked || float64(m.latest(hopeAge, int64(roomTime/tick)).tries) >= roomPart*roomTime.Seconds()*g.laps().draws()
	return m.seekProof(claim{floor, 0, enough}, stock) ||
		g.close && hasRoom && m.behindLine.answers <= mayOwe && m.seekProof(claim{line, lineDoubt, pressed}, stock)
}

// decide sets the verdict, and leaves out the tries from before those that showed it.
func (m *Meter) decide(v verdict, first int64) {
	m.verdict, m.oldest, m.judged = v, first, m.settled
	none := shortfall{since: max(first, m.settled+1)}
	if m.behindFloor, m.seatsBehind = none, none; v != tooFew {
		m.behindLine = none
	}
}

func (t tally) proves(c claim) bool {
	return t.live() >= c.needed && t.surprise(nearMiss*c.needed) >= math.Log(proofOdds) && max(t.surprise(c.needed), 0) >= c.doubt
}

// surprise is the logarithm of the odds against these tries, or any further out, if so many
// prefixes were live. It is Chernoff's bound. Unlike a count of standard errors, that also
// holds for a handful of answers among many tries, as from a memory that is mostly dead.
func (t tally) surprise(live float64) float64 {
	seen, expected := t.share(), live/t.population()
	if expected >= 1 {
		return math.Inf(1)
	}
	return float64(t.tries) * (divergence(seen, expected) + divergence(1-seen, 1-expected))
}

// divergence is one outcome's term of the Kullback-Leibler divergence.
func divergence(seen, expected float64) float64 {
	if seen <= 0 {
		return 0
	}
	return seen * math.Log(seen/expected)
}
