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
	// Tries disprove it if they fall short of the requirement, and a network with bearable of it would answer
	// so badly less often than once in disproofOdds. The loss of an eighth leaves 1.09, and must stop
	// none of 50,000 nodes that each test four times a second.
	bearable     = 1.08
	disproofOdds = 1e9
	// A proof also lapses when the draws fall allowance answers behind the requirement. That is
	// 0.8% of the draws of 5 minutes, and so a tenth of a point on the attackers' share.
	allowance = 48
	// recentTicks of tries are few enough to show a change early, and too few to prove a small one.
	recentTicks = 12
	// A shortfall begins with bad luck, so a count of it begins leadTicks earlier.
	leadTicks = 2
)

// verdict is what the tries have last shown, and the gate's one state:
//
//	undecided, tooFew -> enough, pressed   a proof (seekStart)
//	enough -> pressed                      a shortfall that more draws can make up for (judge)
//	pressed -> enough                      the count is back over the requirement (aim)
//	enough, pressed -> tooFew              any other shortfall (judge)
//	any -> undecided                       a stall, or a fresh memory
//
// Nothing that a caller does is among the causes, and a stop leaves no ban behind.
type verdict uint8

const (
	undecided verdict = iota
	tooFew
	enough
	// A pressed node serves under its requirement, with more draws: see need.go.
	pressed
)

func (v verdict) serves() bool { return v >= enough }

// threshold lies between the whole numbers that do and do not meet a requirement.
func threshold(required float64) float64 { return math.Ceil(required) - 0.5 }

// bar is what tries are held to. They fall short if they lack over mayLack answers, or if fewest or more show
// under least prefixes and a network with bearable times that would answer so badly less often than once in odds.
type bar struct{ least, bearable, odds, mayLack, fewest float64 }

// claim is what tries must prove: so many prefixes, and that a network with ruledOut would seldom answer
// so well. Doubt is the least surprise that they must be in one with just those needed.
type claim struct {
	needed, ruledOut, doubt float64
	gives                   verdict
}

// finding is the count of live prefixes that has fallen short, from the tick first on.
type finding struct {
	first int64
	live  float64
	// ofMemory is set if that is all that the memory holds.
	ofMemory bool
}

// observe begins a step.
func (m *Meter) observe(now time.Duration, population float64, slow bool) {
	m.moveTo(now)
	m.population, m.patience = population, patience
	if slow {
		m.patience = slowPatience
	}
}

// findShortfall goes by the shortest run of recent tries that is strong enough, so that a deep cut shows in seconds.
func (m *Meter) findShortfall(b bar) (found finding, short bool) {
	if m.population > 0 && m.population < b.least {
		// A small memory forgets the lost before the tries show it. Those from before the loss would inflate the count.
		return finding{max(m.first(), m.shortSince-leadTicks), m.population, true}, true
	}
	if m.verdict == tooFew {
		return finding{}, false
	}
	found = finding{first: m.shortSince, live: math.Floor(b.least)}
	for first, run := range m.runs(m.patience) {
		if run.disproves(b) {
			return finding{first: first, live: run.live()}, true
		}
		if first >= m.shortSince {
			// A shortfall may have built up over more tries than are kept.
			found.live = min(run.live(), math.Floor(b.least))
		}
	}
	return found, max(m.shortfall, m.lapShortfall) > b.mayLack
}

// stop accepts a shortfall. A memory that is still too small says nothing against the tries so far.
func (m *Meter) stop(found finding) {
	if m.verdict.serves() || !found.ofMemory {
		m.decide(tooFew, found.first)
	}
	m.verdict, m.short = tooFew, found.live
}

// decide sets the verdict, and leaves out the tries from before those that showed it.
func (m *Meter) decide(v verdict, first int64) {
	m.verdict, m.oldest, m.judged = v, first, m.settled
	m.shortfall, m.lapShortfall, m.shortSince = 0, 0, max(first, m.settled+1)
}

func (t tally) proves(c claim) bool {
	return t.live() >= c.needed && t.surprise(c.ruledOut) >= math.Log(proofOdds) && max(t.surprise(c.needed), 0) >= c.doubt
}

func (t tally) disproves(b bar) bool {
	// A memory with little to spare would otherwise be expected never to miss.
	halfOfSpare := (b.least + t.population()) / 2
	return float64(t.tries) >= b.fewest && t.live() < b.least && t.surprise(min(b.bearable*b.least, halfOfSpare)) >= math.Log(b.odds)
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

// settle adds the draws that have had their time to the shortfall.
func (m *Meter) settle(needed float64) {
	for t := max(m.settled+1, m.first()); t <= m.newest-m.patience; t++ {
		m.settled = t
		if r := m.at(t); r.tries > 0 {
			m.fallBehind(r.lacks(needed))
		}
		if m.verdict != pressed {
			m.lapShortfall = 0
		} else if r := m.at(t).plus(*m.soundedAt(t), -1); r.tries > 0 {
			m.lapShortfall = max(m.lapShortfall+r.lacks(needed), 0)
		}
	}
}

// lacks returns how many more answers so many live prefixes would have given.
func (t tally) lacks(needed float64) float64 {
	return float64(t.tries) * (needed/t.population() - t.share())
}

// fallBehind keeps Page's cumulative sum. No surplus is saved up, so a good past hides no cut.
func (m *Meter) fallBehind(answers float64) {
	m.shortfall += answers
	if m.shortfall <= 0 {
		m.shortfall, m.shortSince = 0, m.settled+1
	}
}
