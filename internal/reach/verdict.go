package reach

import (
	"math"
	"time"
)

const (
	// Tries are a proof if they meet the requirement, and a network that has only
	// nearMiss of it would answer so well less often than once in proofOdds.
	nearMiss  = 15.0 / 16
	proofOdds = 1000
	// A proof holds until the answers fall allowance behind what the requirement would bring.
	// That is 0.7% of the draws of 5 minutes, and so 0.1 points of the attackers' share. By luck
	// alone, a node that has lost an eighth of its network falls so far behind once in years.
	allowance = 44
	// A proof is in doubt once this much of that is used.
	doubtfulShortfall = allowance / 4
	// A proof may be near if the tries of hopefulTicks meet the requirement.
	hopefulTicks = 24
)

// verdict is what the tries have last shown.
type verdict uint8

const (
	undecided verdict = iota
	enough
	tooFew
)

// ages are those from which tries are summed for a proof. Open tries can only gain
// answers, so they may prove enough already. But on a slow link they would hide a proof.
var ages = [...]int64{1, patience}

// threshold lies between the whole numbers that do and do not meet a requirement.
func threshold(required float64) float64 { return math.Ceil(required) - 0.5 }

// judge revises the verdict and the estimate.
func (m *Meter) judge(now time.Duration, required float64) {
	m.moveTo(now)
	needed := threshold(required)
	m.settle(needed)
	tooSmall := m.population > 0 && m.population < needed
	behind := m.ofAll
	if m.ofDraws.answers > behind.answers {
		behind = m.ofDraws
	}
	if m.verdict != tooFew && (tooSmall || behind.answers > allowance) {
		m.verdict = tooFew
		m.countFrom(behind.since)
	}
	if m.verdict != enough && !tooSmall {
		m.seekProof(needed)
	}
	m.estimate()
}

// seekProof takes the shortest run of recent tries that is a proof, so that a heal shows in seconds.
func (m *Meter) seekProof(needed float64) {
	for _, age := range ages {
		for first, run := range m.runs(age) {
			if run.proves(needed) {
				m.verdict = enough
				m.countFrom(first)
				return
			}
		}
	}
}

// bearsOut reports whether all the tries since the last discard, taken together, are a proof.
func (m *Meter) bearsOut(required float64) bool {
	for _, age := range ages {
		if m.latest(age, history).proves(threshold(required)) {
			return true
		}
	}
	return false
}

// hopeful reports whether the latest tries meet the requirement, proof or not.
func (m *Meter) hopeful(required float64) bool {
	for _, age := range ages {
		if m.latest(age, hopefulTicks).live() >= threshold(required) {
			return true
		}
	}
	return false
}

// doubtful reports whether the answers have begun to fall behind.
func (m *Meter) doubtful() bool { return m.ofAll.answers > doubtfulShortfall }

// proves uses Chernoff's bound on luck. Unlike a count of standard errors, that also
// holds for a handful of answers among many tries, as from a memory that is mostly dead.
func (t tally) proves(needed float64) bool {
	if t.tries == 0 || t.live() < needed {
		return false
	}
	seen, lucky := t.share(), nearMiss*needed/t.population()
	divergence := seen * math.Log(seen/lucky)
	if seen < 1 {
		divergence += (1 - seen) * math.Log((1-seen)/(1-lucky))
	}
	return float64(t.tries)*divergence >= math.Log(proofOdds)
}

// shortfall is the most by which the answers have fallen behind, over any span that ends now
// (Page's cumulative sum). No surplus is saved up, so a good past hides no cut.
type shortfall struct {
	answers float64
	// since is the first tick of that span.
	since int64
}

func (s *shortfall) add(tick int64, missing float64) {
	s.answers += missing
	if s.answers <= 0 {
		*s = shortfall{since: tick + 1}
	}
}

// settle adds the tries that have had their time to the shortfalls.
func (m *Meter) settle(needed float64) {
	for t := max(m.settled+1, m.first()); t <= m.newest-patience; t++ {
		m.settled = t
		r := m.at(t)
		if r.tries == 0 {
			continue
		}
		dueShare := needed / r.population()
		m.ofAll.add(t, float64(r.tries)*(dueShare-r.share()))
		m.ofDraws.add(t, float64(r.draws)*dueShare-float64(r.drawsAnswered))
	}
}

// makeUp takes an answer that has come late off the shortfalls that lacked it.
func (m *Meter) makeUp(try Try) {
	if try.tick >= m.ofAll.since {
		m.ofAll.add(m.settled, -1)
	}
	if try.draw && try.tick >= m.ofDraws.since {
		m.ofDraws.add(m.settled, -1)
	}
}

// countFrom leaves out the tries before a tick, and clears the shortfalls.
func (m *Meter) countFrom(tick int64) {
	m.oldest = tick
	m.ofAll = shortfall{since: max(tick, m.settled+1)}
	m.ofDraws = m.ofAll
}
