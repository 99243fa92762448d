package reach

import (
	"math"
	"time"
)

const (
	// Tries prove that there are enough if they meet the requirement, and a network with
	// only nearMiss of it would answer so well less often than once in proofOdds.
	nearMiss  = 15.0 / 16
	proofOdds = 1e3
	// They disprove it if they do not, and a network with bearable of it would answer so badly less
	// often than once in disproofOdds. The loss of an eighth leaves 1.09, and must stop
	// none of 50,000 nodes that each test four times a second.
	bearable     = 1.08
	disproofOdds = 1e9
	// A proof also lapses when the draws fall allowance answers behind the requirement. That is
	// 0.8% of the draws of 5 minutes, and so a tenth of a point on the attackers' share.
	allowance = 48
	// recentTicks of tries are few enough to show a change early, and too few to prove a small one.
	recentTicks = 12
)

// verdict is what the tries have last shown.
type verdict uint8

const (
	undecided verdict = iota
	enough
	tooFew
)

// proofAges are those from which tries are summed for a proof. Open tries can only gain
// answers, so they may prove enough already. But on a slow link they would hide a proof.
func (m *Meter) proofAges() [2]int64 { return [...]int64{usualAnswer, m.patience} }

// threshold lies between the whole numbers that do and do not meet a requirement.
func threshold(required float64) float64 { return math.Ceil(required) - 0.5 }

// judge revises the verdict. The shortest run of recent tries
// that is strong enough decides, so that a deep cut or a heal shows in seconds.
func (m *Meter) judge(now time.Duration, required float64, slow bool) {
	m.moveTo(now)
	m.patience = patience
	if slow {
		m.patience = slowPatience
	}
	needed := threshold(required)
	m.settle(needed)
	switch {
	case m.population > 0 && m.population < needed:
		m.verdict = tooFew
	case m.verdict == enough:
		m.seekDisproof(needed)
	case m.verdict == tooFew:
		m.seekProof(needed)
	default:
		m.seekDisproof(needed)
		m.seekProof(needed)
	}
}

func (m *Meter) seekProof(needed float64) {
	for _, age := range m.proofAges() {
		for first, run := range m.runs(age) {
			if run.proves(needed) {
				m.completeFirstEstimate()
				m.decide(enough, first)
				return
			}
		}
	}
}

func (m *Meter) seekDisproof(needed float64) {
	for first, run := range m.runs(m.patience) {
		if run.disproves(needed) {
			m.decide(tooFew, first)
			return
		}
	}
	if m.shortfall > allowance {
		m.decide(tooFew, m.shortSince)
	}
}

// decide sets the verdict, and leaves out the tries from before those that showed it.
func (m *Meter) decide(v verdict, first int64) {
	m.verdict, m.oldest = v, first
	m.shortfall, m.shortSince = 0, max(first, m.settled+1)
}

// bearsOut reports whether all the tries since the last discard, taken together,
// are a proof, and were made over at least a span of time.
func (m *Meter) bearsOut(required float64, span time.Duration) bool {
	for _, age := range m.proofAges() {
		spanned := time.Duration(m.newest-age-m.oldest) * tick
		if spanned >= span && m.latest(age, history).proves(threshold(required)) {
			return true
		}
	}
	return false
}

// seemsEnough reports whether the memory would meet the requirement if it answered like the
// recent tries, open or settled. That is no proof, but it does not lag behind a memory that grows.
func (m *Meter) seemsEnough(required float64) bool {
	for _, age := range m.proofAges() {
		if m.latest(age, recentTicks).share()*m.population >= threshold(required) {
			return true
		}
	}
	return false
}

func (t tally) proves(needed float64) bool {
	return t.live() >= needed && t.surprise(nearMiss*needed) >= math.Log(proofOdds)
}

func (t tally) disproves(needed float64) bool {
	// A memory with little to spare would otherwise be expected never to miss.
	halfOfSpare := (needed + t.population()) / 2
	return t.live() < needed && t.surprise(min(bearable*needed, halfOfSpare)) >= math.Log(disproofOdds)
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
		if r := m.at(t); r.draws > 0 {
			due := float64(r.draws) * needed / r.population()
			m.fallBehind(due - float64(r.drawsAnswered))
		}
	}
}

// fallBehind keeps Page's cumulative sum. No surplus is saved up, so a good past hides no cut.
func (m *Meter) fallBehind(answers float64) {
	m.shortfall += answers
	if m.shortfall <= 0 {
		m.shortfall, m.shortSince = 0, m.settled+1
	}
}
