package reach

import "math"

// tally sums tries. But for their number, each weighs the size of the memory that it was made from.
// Early has the answers that came within usualAnswer, and so before any repeat. With a fifth field the compiler would not keep it in registers.
type tally struct{ tries, tried, answered, early float32 }

func (t tally) plus(u tally, times float32) tally {
	return tally{t.tries + times*u.tries, t.tried + times*u.tried, t.answered + times*u.answered, t.early + times*u.early}
}

// live is NaN if there are no tries, so that it is neither over nor under anything.
func (t tally) live() float64 { return float64(t.answered / t.tries) }

// variance is that of live.
func (t tally) variance() float64 {
	return max(t.live()*(t.population()-t.live()), 0) / float64(t.tries)
}

// population is the mean size of the memory.
func (t tally) population() float64 { return float64(t.tried / t.tries) }

// share is the part of the tries that were answered.
func (t tally) share() float64 { return float64(t.answered / t.tried) }

// lacks returns how many more answers so many live prefixes would have given.
func (t tally) lacks(live float64) float64 {
	if t.tries == 0 {
		return 0
	}
	return float64(t.tries) * (live/t.population() - t.share())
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

// rarity is the logarithm of how many tries it takes until so many live prefixes give such a run. Short runs have more chances.
func (t tally) rarity(live float64) float64 { return t.surprise(live) + math.Log(float64(t.tries)) }

func (t tally) liesUnder(live, surprise float64) bool {
	return t.live() < live && t.surprise(live) >= surprise
}

// divergence is one outcome's term of the Kullback-Leibler divergence.
func divergence(seen, expected float64) float64 {
	if seen <= 0 {
		return 0
	}
	return seen * math.Log(seen/expected)
}
