package reach

import "math"

const (
	// A count is doubted once the latest tries would be as few only once in fallOdds, even if fallShare of it had gone.
	fallOdds, fallShare = 1e6, 0.02
	// The fewest that may be live lie fallErrors standard errors under those tries.
	fallErrors = 2
)

// Fallen reports whether the tries of the last 20 s speak against a count, and how few prefixes may then be live.
// It goes by open tries too, so it knows of a loss seconds before their silence does, and is misled by a link that has just slowed.
func (m *Meter) Fallen(count float64) (least float64, fallen bool) {
	run, beyond := m.fall((1-fallShare)*count, math.Log(fallOdds))
	return max(run.live()-fallErrors*math.Sqrt(run.variance()), 0), beyond > 0
}

// Left is Short for people and callers. Just after a cut that is the lower of two short runs, so this counts all the tries since.
func (m *Meter) Left(needed float64) float64 {
	// A memory that has become too small shows a cut, but not when it came.
	if m.verdict != tooFew || m.population < needed || m.since(m.oldest, m.patience).tries >= leastTries {
		return m.short
	}
	// The youngest can only gain answers, so they count if they already raise it.
	told, all := m.since(m.oldest, m.toldAge()), m.since(m.oldest, usualAnswer)
	if live := min(max(told.live(), all.live()), m.population); live < needed {
		return live
	}
	return m.short
}
