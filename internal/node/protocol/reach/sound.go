package reach

import (
	"math"
	"time"
)

// The usual draws can take a minute to show what a few seconds of many more tries would. So a node that is in doubt
// makes those. They are called soundings, and are only counted: to seat their winners would hand the view to attackers sooner.
//
// A node that serves is in doubt when its open tries are on the way to a shortfall, and one that refuses while they may be on the way
// to a proof. All nodes are in doubt together, so one budget of packets pays for every sounding.

const (
	// Over minutes a node may send mostPackets a second, or half as many among up to fewPrefixes. Its budget holds those of savedSeconds.
	mostPackets, fewPrefixes, savedSeconds = 200, 2500, 45
	// A node that refuses earns refusingEarns of them, and pays for its draws too. One that serves earns only servingEarns a second.
	refusingEarns, servingEarns = 0.45, 4
	// A sounding takes about soundingCost packets. None is made of the last keptForDraws, which a first view needs.
	soundingCost, keptForDraws = 1.6, 200

	// A node makes soundingsPerSecond, three times as many once a start is likely, and up to mostUrgent times as many as a shortfall becomes so.
	soundingsPerSecond, mostUrgent = 80, 6
	// They fall due once in soundingBeat, since a flood makes steps too short for even one.
	soundingBeat = 50 * time.Millisecond
	// Among the dead a node that serves makes up to mostSpeedup times as many, for the same part of its budget.
	mostSpeedup = 4
	// Doubt begins with a run that chance gives once in leastOdds tries. That rises to
	// changeOdds as the budget is spent, so chance never uses up the soundings that a cut would need.
	leastOdds = 3e3
	// Hope begins with a rise that it gives once in riseOdds, which is a quarter of an hour at a node that refuses.
	riseOdds = 1e4
	// It makes spareSoundings times as many as would settle it on average. But a few tries say little of how many
	// that takes, so it makes only mostGrowth times those before it has seen their answers.
	spareSoundings, mostGrowth = 1.25, 8
	// No more soundings are made than would show a count of nearest times the line.
	nearest = 0.975
	// A change is sought among the latest changeTicks. The tries before those show what the node has been used to.
	changeTicks = 80
	// At earlyAge ticks a try has any early answer, which foretells the rest.
	earlyAge = 6
	// A tick that has lacked silentLack answers and has had none is silent.
	silentLack = 3
	// Doubt ends when the tries lie 1.5 standard errors over the line, and hope when they lie 2 under it.
	clearSurprise, vainSurprise = 1.5 * 1.5 / 2, 2.0 * 2.0 / 2
	// For a minute after its lists a node still finds its last few percent, which the tries so far lack. So hope then ends only 3 under it.
	vainSoonAfterLists = 3.0 * 3.0 / 2
	// A node with hope makes hastyTries in half a minute.
	hastyTries = 1500
	// A full link makes over fullLate of the answers late, which attackers are too few to do. Soundings are then not tried for soundingBreak.
	fullLate, soundingBreak = 0.25, 30 * time.Second
)

func (g *Gate) mostPackets() float64 {
	if g.Size.known() <= fewPrefixes {
		return mostPackets / 2
	}
	return mostPackets
}

func (g *Gate) budget() float64 { return savedSeconds * g.mostPackets() }

// Spend takes the challenges that the node has sent off its budget: those of soundings, and those of draws.
func (g *Gate) Spend(sounded, drawn int) {
	if g.Open() {
		g.spent += float64(sounded) / g.soundingSpeedup()
	} else {
		g.spent = min(g.spent+float64(sounded+drawn), g.budget()+keptForDraws)
	}
}

func (g *Gate) planSoundings(elapsed time.Duration) {
	earns, speedup, urgency, wanted := refusingEarns*g.mostPackets(), 1.0, 0.0, math.Inf(1)
	if g.Open() {
		speedup = g.soundingSpeedup()
		earns = servingEarns / speedup
		if urgency, wanted = g.doubt(); g.advanced > g.shown+agingTime {
			wanted = math.Inf(1)
		}
	} else {
		urgency = g.hope()
	}
	g.close = !g.Open() && urgency > 0
	if g.Open() && g.advanced < g.full {
		// A link that they have filled may still have room for fewer.
		urgency = min(urgency, 0.5)
	}
	g.spent, g.soundings = max(0, g.spent-earns*elapsed.Seconds()), 0
	if !g.Choked() && g.advanced >= g.calm {
		seconds := min(g.advanced.Truncate(soundingBeat)-(g.advanced-elapsed).Truncate(soundingBeat), time.Second).Seconds()
		g.soundings = int(max(min(speedup*urgency*soundingsPerSecond*seconds, speedup*(g.budget()-keptForDraws-g.spent)/soundingCost, wanted), 0))
	}
}

// fall returns the latest run of open and settled tries that is rarest for a count that it is under,
// and by how much that is rarer than least. It returns no run if none is. Their early answers foretell the rest.
func (m *Meter) fall(count, least float64) (rarest tally, beyond float64) {
	late := float32(1)
	if settled := m.latest(m.patience, history); settled.early > 0 && m.patience == patience {
		late = settled.answered / settled.early
	}
	var run tally
	for first := m.newest - m.toldAge(); first > m.newest-changeTicks && first >= m.first(); first-- {
		// Utter silence is a link's hiccup, which soundings would magnify, or a cut that shows without them.
		if t := *m.at(first); t.answered > 0 || t.lacks(count) < silentLack {
			t.answered = min(max(t.answered, late*t.early), t.tried)
			if run = run.plus(t, 1); run.lacks(count) > 1 && run.rarity(count)-least > beyond {
				rarest, beyond = run, run.rarity(count)-least
			}
		}
	}
	return rarest, beyond
}

// toldAge is that at which tries foretell their answers. On a slow link they have to settle.
func (m *Meter) toldAge() int64 {
	if m.patience == slowPatience {
		return slowPatience
	}
	return earlyAge
}

// doubt returns how urgent soundings are at a node that serves, and how many would make a shortfall
// of the tries since a change. Unless those are clearly over a mark, it takes them for a sixteenth under it at least.
func (g *Gate) doubt() (urgency, wanted float64) {
	m, marks := &g.Meter, []mark{g.line(), g.floor()}
	if g.Pressed() {
		marks = marks[:1]
	}
	least := math.Log(leastOdds) + math.Log(changeOdds/leastOdds)*math.Pow(g.spent/g.budget(), 2)
	before, top := m.latest(changeTicks, history), marks[len(marks)-1]
	if top.most = top.borne; before.tries > 0 {
		// Any fall from what it is used to counts, unless attackers can cause it alone.
		top.most = min(g.Needed()*(1-attackerShare)/FloorShare, (top.count+m.population)/2)
	}
	run, beyond := m.fall(top.usual(before), least)
	for i, k := range marks {
		likely := min(run.live()+math.Sqrt(run.variance()), nearMiss*k.count)
		switch under := run.live() < k.count; {
		case under && i == 0:
			likely = max(likely, min(run.live(), nearest*k.count))
		case !under && (i > 0 || !(run.surprise(k.count) < clearSurprise)):
			continue
		}
		// A typical run's odds grow with its tries.
		const tries = 500
		typical := tally{tries: tries, tried: float32(tries * run.population()), answered: float32(tries * likely)}
		wanted = max(wanted, spareSoundings*tries/k.ruledOut(typical, before))
	}
	if run.live() < marks[0].borne {
		urgency = min(1+2*beyond, mostUrgent)
	}
	return max(urgency, 1), min(wanted, mostGrowth*float64(run.tries)) - float64(run.tries+m.latest(0, m.toldAge()).tries)
}

// Close reports whether a node that refuses may lack only tries for a start under its floor.
func (g *Gate) Close() bool { return g.close }

// present sums the settled tries of the last minute, or those since a rise. So it plays no part how long a fault has lasted, or how often it has come.
func (m *Meter) present() (run tally) {
	all, rarest := m.latest(m.patience, history), math.Log(riseOdds)
	run = all
	for _, since := range m.runs(m.patience) {
		if since.live() <= all.live() || since.tries < hopeTries {
			continue
		}
		if rarity := since.rarity(all.live()) + all.plus(since, -1).surprise(all.live()); rarity > rarest {
			run, rarest = since, rarity
		}
	}
	// A memory that is being learnt rises too slowly to show so, and may have had most of the tries.
	if since := m.since(m.learnt, m.patience); since.tries >= leastTries && since.tries < run.tries {
		return since
	}
	return run
}

// hope returns how urgent soundings are at a node that refuses, or zero.
func (g *Gate) hope() (urgency float64) {
	m, line := &g.Meter, g.neededToStart()
	if line >= g.Needed() || line > m.population {
		return 0
	}
	run, vain := m.present(), vainSurprise
	if m.learnt > m.first() && run.tries >= leastTries {
		vain = vainSoonAfterLists
	}
	// Soundings can fill a router, so none are made if haste alone is about to prove the floor.
	suffices := func(t tally) bool {
		return min(t.live(), m.population) >= g.Needed() && t.plus(t, hastyTries/t.tries-1).rarity(nearMiss*g.Needed()) >= math.Log(floorOdds)
	}
	switch {
	case run.tries < hopeTries || run.liesUnder(line, vain) || suffices(run) || suffices(m.last(2*hopeTries, hopeAge)):
		return 0
	case run.live() < line:
		return 1
	}
	return 3
}

// ClearlyLacks reports whether the present tries, or those since a time, leave no hope of a start soon.
func (g *Gate) ClearlyLacks(since time.Duration) bool {
	m, line := &g.Meter, g.neededToStart()
	return m.present().liesUnder(line, sureDoubt) || m.since(int64(since/tick), m.patience).liesUnder(line, sureDoubt)
}

// soundingSpeedup is how many tries say as much as one does in a memory without the dead. The variance of a
// count goes by the odds against an answer, which are then a quarter for a network at its floor.
func (g *Gate) soundingSpeedup() float64 {
	return min(max(4*(g.Meter.population/g.Needed()-1), 1), mostSpeedup)
}

// Soundings returns how many are to be made at this step.
func (g *Gate) Soundings() int { return g.soundings }

// Hamper is for a link or a host that has no room for soundings. For a while the node then stops on fewer tries.
func (g *Gate) Hamper() { g.hampered = g.advanced + soundingBreak }

// CallOffSoundings is for a link that may be full. It makes none at this step, and takes back those that
// are open, answered or not: their silence may be their own doing. The draws for seats count as ever.
func (g *Gate) CallOffSoundings() (wereOpen bool) {
	m := &g.Meter
	// The last answers to any burst are the late ones, so that sign goes by when the tries were made too.
	if open := m.latest(earlyAge, patience-earlyAge); open.early > (1-fullLate)*open.answered {
		return false
	}
	g.soundings = 0
	g.Hamper()
	for t := max(m.newest-m.patience+1, m.first()); t <= m.newest; t++ {
		if sounded := m.soundedAt(t); sounded.tries > 0 {
			*m.at(t), *sounded = m.at(t).plus(*sounded, -1), tally{}
			g.calm, g.full, m.withdrawn, wereOpen = g.advanced+soundingBreak, g.advanced+Window, m.newest, true
		}
	}
	return wereOpen
}
