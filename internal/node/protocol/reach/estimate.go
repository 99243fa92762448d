package reach

import "time"

// The estimate is for the stated reach and the census, and guides the rate of draws, learning and
// the vote on the node's address. The verdict does not use it.
const (
	// fewestTries are the fewest that say anything.
	fewestTries = 15
	// It rests on leastTries to mostTries: as few as bring its standard error down to steadyError.
	leastTries, mostTries = 160, 560
	steadyError           = 0.016
	// A node that refuses draws slowly, so it goes back only longestLag ticks.
	longestLag = int64(40 * time.Second / tick)
	// Fewer tries lower it only as if they had grantedAnswers more.
	grantedAnswers = 5
	// hopeTries tell an even split from its heal, and are wrong about once in 500.
	// At hopeAge ticks they have their answers even from peers that rest.
	hopeTries, hopeAge = 32, 5
	// At secondHostAge they have them even if a prefix's first host is dead.
	secondHostAge = 8
)

// Live returns the estimated number of live prefixes. The estimate lags, but those
// that the memory has dropped meanwhile are known to be out of reach.
func (m *Meter) Live() float64 { return min(m.live, m.population) }

// Stated is Live without its lag behind a cut. It is for people and callers, and too noisy to steer by.
func (m *Meter) Stated() float64 { return max(m.Live()-m.lag, 0) }

// Short returns the latest count of live prefixes that was under the requirement. That is
// why a node refuses, even if the estimate has since risen and only the proof is lacking.
func (m *Meter) Short() float64 { return m.short }

// Share returns the share of the remembered prefixes that answer, or 1 if that is not known.
func (m *Meter) Share() float64 {
	if m.sampled == 0 {
		return 1
	}
	return m.live / m.sampled
}

// estimate goes by the settled tries. Open ones can only gain answers, so they count if they already raise it.
func (m *Meter) estimate(needed, line float64) {
	settled, open := m.steady(m.patience), m.steady(usualAnswer)
	var least float32 = fewestTries
	// After a sprint none is settled, and many of the youngest have yet to be answered.
	for _, age := range []int64{hopeAge, secondHostAge} {
		if older := m.steady(age); settled.tries < fewestTries && older.tries >= fewestTries && older.live() > open.live() {
			open = older
		}
	}
	if settled.tries >= fewestTries {
		m.adopt(settled, line)
		// The higher of two runs is too high, unless the second is long, or twice as long as the first.
		least = min(leastTries, 2*settled.tries)
	}
	if open.tries >= least && open.live() > m.live {
		m.adopt(open, line)
	}
	if m.sampled > 0 && m.Live() < needed {
		m.short = m.Live()
	}
	// Just after a cut few tries are settled, and some of those are from before it. The ones that
	// were open at the verdict say more: they are all later, and were not picked for their luck.
	age := m.patience
	if age == patience {
		age = hopeAge
	}
	fresh := m.latest(age, m.newest-age-m.judged)
	if m.lag = 0; m.verdict == tooFew && settled.tries < leastTries && fresh.tries >= fewestTries {
		m.short = min(m.short, fresh.live())
		m.lag = max(m.Live()-fresh.granted(), 0)
	}
}

// seemsEnough reports whether the memory would meet the requirement if it answered like the
// latest tries. That is no proof, but it lags neither behind a heal nor behind a memory that grows.
func (m *Meter) seemsEnough(needed float64) bool {
	share := 1.0
	if open := m.last(hopeTries, hopeAge); open.tries > 0 {
		share = open.share()
	}
	// On a slow link only settled tries have their answers, and among ghosts a few say nothing.
	if settled := m.last(hopeTries, m.patience); settled.tries > 0 {
		share = max(share, settled.share())
	}
	return share*m.population >= needed || m.Live() >= needed
}

// last sums the latest tries that are at least age ticks old, until there are so many.
func (m *Meter) last(tries float32, age int64) (run tally) {
	for _, run = range m.runs(age) {
		if run.tries >= tries {
			break
		}
	}
	return run
}

// adopt allows for the bad luck in a short run, since one that ends a proof was picked for being the worst.
// So was one that has pressed the node. It may be a moment's lost answers, and has shown no count under the line.
func (m *Meter) adopt(run tally, line float64) {
	live := run.live()
	if run.tries < leastTries {
		least := run.granted()
		if m.verdict.serves() {
			least = max(least, line)
		}
		live = max(live, min(m.live, least))
	}
	m.live, m.sampled = live, run.population()
}

// granted is live as if there were grantedAnswers more.
func (t tally) granted() float64 {
	tries := float64(t.tries)
	return (t.live()*tries + grantedAnswers*t.population()) / (tries + grantedAnswers)
}

// steady sums enough of the latest tries that are at least age ticks old.
func (m *Meter) steady(age int64) (run tally) {
	for first, sum := range m.runs(age) {
		run = sum
		share := run.share()
		precise := 1-share <= steadyError*steadyError*share*float64(run.tries)
		lags := !m.verdict.serves() && m.newest-age-first >= longestLag
		if lags || run.tries >= mostTries || run.tries >= leastTries && precise {
			break
		}
	}
	return run
}
