package reach

// The estimate is for the stated reach and the census, and guides learning and the vote on the
// node's address. The verdict does not use it.
const (
	// fewestTries are the fewest that say anything.
	fewestTries = 20
	// It rests on leastTries to mostTries: as few as bring its standard error down to steadyError.
	leastTries, mostTries = 160, 560
	steadyError           = 0.016
	// Fewer tries lower it only as if they had grantedAnswers more.
	grantedAnswers = 5
)

// Live returns the estimated number of live prefixes. The estimate lags, but those
// that the memory has dropped meanwhile are known to be out of reach.
func (m *Meter) Live() float64 { return min(m.live, m.population) }

// Share returns the share of the remembered prefixes that answer, or 1 if that is not known.
func (m *Meter) Share() float64 {
	if m.sampled == 0 {
		return 1
	}
	return m.live / m.sampled
}

// estimate goes by the settled tries. Open ones can only gain answers, so they count if they already raise it.
func (m *Meter) estimate() {
	settled, open := m.steady(m.patience), m.steady(usualAnswer)
	var needed float32 = fewestTries
	if settled.tries >= fewestTries {
		m.adopt(settled)
		// The higher of two runs is too high, unless the second is long, or twice as long as the first.
		needed = min(leastTries, 2*settled.tries)
	}
	if open.tries >= needed && open.live() > m.live {
		m.adopt(open)
	}
}

// completeFirstEstimate is called at a proof, after which the estimate stands until the new
// view. One that rests on a few open tries alone is too low to stand, so it takes in the rest.
func (m *Meter) completeFirstEstimate() {
	if m.steady(m.patience).tries < fewestTries {
		m.estimate()
	}
}

// adopt allows for the bad luck in a short run, since one that ends a proof was picked for being the worst.
func (m *Meter) adopt(run tally) {
	live, tries := run.live(), float64(run.tries)
	if tries < leastTries {
		granted := (live*tries + grantedAnswers*run.population()) / (tries + grantedAnswers)
		live = max(live, min(m.live, granted))
	}
	m.live, m.sampled = live, run.population()
}

// steady sums enough of the latest tries that are at least age ticks old.
func (m *Meter) steady(age int64) (run tally) {
	for _, run = range m.runs(age) {
		share := run.share()
		precise := 1-share <= steadyError*steadyError*share*float64(run.tries)
		if run.tries >= mostTries || run.tries >= leastTries && precise {
			break
		}
	}
	return run
}
