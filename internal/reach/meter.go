package reach

import (
	"iter"
	"math"
	"time"
)

const (
	// Tries are tallied for each tick, and history ticks are kept.
	tick    = 250 * time.Millisecond
	history = 256
	// patience is the age in ticks at which an unanswered try counts as failed.
	patience = 16
	// minTries is the fewest tries that say anything.
	minTries = 20
	// The verdict rises at riseSigmas over the threshold and falls at fallSigmas under
	// it. 50,000 nodes test four times a second, and short runs stray furthest, so both
	// take a margin over the root of the tries more. That for rising can be the smaller,
	// since the draws of a new view must then bear it out.
	riseSigmas, riseMargin = 2, 10
	fallSigmas, fallMargin = 1.5, 22
	// Those need leastAnswers, or a memory of mostly dead hosts would do so by luck.
	leastAnswers = 60
	// There is doubt when doubtTicks of tries come within doubtMargin of the threshold.
	doubtTicks  = 12
	doubtMargin = 1.1
	// The estimate rests on leastTries to mostTries: as few as bring its standard error down to steadyError.
	leastTries, mostTries = 160, 560
	steadyError           = 0.016
	// It lags, so peers have just left if the latest tries are under suddenFall of it.
	suddenFall = 0.85
)

type verdict uint8

const (
	undecided verdict = iota
	enough
	tooFew
)

// count is a number of prefixes, and how many of them are IPv6.
type count struct{ all, ipv6 float64 }

// tally sums tries. Each try weighs the number of prefixes that it was drawn from.
type tally struct{ tries, tried, answered, answered6 float32 }

// live is NaN if there are no tries, so that it is neither over nor under anything.
func (t *tally) live() float64 { return float64(t.answered / t.tries) }

func (t *tally) count() count { return count{t.live(), float64(t.answered6 / t.tries)} }

// side says whether the estimate is significantly over or under a threshold.
func (t *tally) side(threshold float64) verdict {
	root := math.Sqrt(float64(t.tries))
	switch z := (t.live() - threshold) * root / math.Sqrt(threshold*max(float64(t.tried/t.tries)-threshold, 0.5)); {
	case z >= riseSigmas+riseMargin/root:
		return enough
	case z <= -fallSigmas-fallMargin/root:
		return tooFew
	}
	return undecided
}

// Meter counts the live prefixes.
//
// Every try is of a uniformly chosen prefix, so remembered prefixes times the share
// of tries that answer estimates the live ones, however many ghosts the memory
// holds. The estimate is noisy, and a needless refusal is an outage. So the verdict
// changes on the shortest run of recent tries that is significant: in seconds
// after a deep cut, and in a minute after a marginal one.
type Meter struct {
	ticks [history]tally
	// newest is the latest tick tallied, and oldest the first that still counts.
	newest, oldest int64
	// Answers to tries from before the last discard do not count either.
	discards uint32
	verdict  verdict
	// live is the estimate, made among sampled prefixes.
	live    count
	sampled float64
}

// Try is one draw of a prefix.
type Try struct {
	tick       int64
	discards   uint32
	population float32
}

// Try records a draw from the given number of prefixes.
func (m *Meter) Try(now time.Duration, population float64) Try {
	m.turn(now)
	t := m.at(m.newest)
	t.tries++
	t.tried += float32(population)
	return Try{m.newest, m.discards, float32(population)}
}

// Answered records that a host in the prefix has answered. Call it once for a try.
func (m *Meter) Answered(try Try, ipv6 bool) {
	if try.discards != m.discards || try.tick <= m.newest-history {
		return
	}
	t := m.at(try.tick)
	if t.answered += try.population; ipv6 {
		t.answered6 += try.population
	}
}

// Live returns the estimated number of live prefixes.
func (m *Meter) Live() float64 { return m.live.all }

// Share returns the share of the remembered prefixes that answer, or 1 if that is not known.
func (m *Meter) Share() float64 {
	if m.sampled == 0 {
		return 1
	}
	return m.live.all / m.sampled
}

func (m *Meter) restart(now time.Duration) {
	m.discard(now)
	m.verdict, m.live, m.sampled = undecided, count{}, 0
}

// discard drops the tries made so far.
func (m *Meter) discard(now time.Duration) {
	m.turn(now)
	m.discards++
	m.oldest, *m.at(m.newest) = m.newest, tally{}
}

// proves revises the verdict, and reports whether it is that enough prefixes answer.
func (m *Meter) proves(now time.Duration, required float64) bool {
	m.turn(now)
	defer m.estimate()
	// Tries that are still open can only raise the estimate, so they may already
	// show that there is enough, but not that there are too few.
	side, first := m.firstSignificant(patience, required)
	if m.verdict != enough {
		if early, since := m.firstSignificant(1, required); early == enough {
			side, first = early, since
		}
	}
	if side != undecided && side != m.verdict {
		m.verdict, m.oldest = side, first
	}
	return m.verdict == enough
}

// threshold lies between the whole numbers that do and do not meet a requirement.
func threshold(required float64) float64 { return math.Ceil(required) - 0.5 }

// firstSignificant returns what the shortest significant run of tries shows, and its first tick.
func (m *Meter) firstSignificant(age int64, required float64) (verdict, int64) {
	for first, sum := range m.runs(age) {
		if side := sum.side(threshold(required)); side != undecided {
			return side, first
		}
	}
	return undecided, 0
}

// bearsOut reports whether all the tries since the last discard agree that there is enough.
func (m *Meter) bearsOut(required float64) bool {
	for _, age := range [...]int64{1, patience} {
		var all tally
		for _, sum := range m.runs(age) {
			all = sum
		}
		if all.live() >= threshold(required) && all.tries*all.answered/all.tried >= leastAnswers {
			return true
		}
	}
	return false
}

// doubts reports whether the latest tries suggest a change of verdict that they can't yet prove.
func (m *Meter) doubts(required float64) bool {
	latest := m.latest(patience)
	if m.verdict != enough {
		// Open tries count against a rise, so on a fast link there is no need to wait for them.
		open := m.latest(patience / 4)
		return open.live() > required || latest.live() > required
	}
	return latest.live() < doubtMargin*required && latest.answered < latest.tried
}

// latest sums doubtTicks of the tries that are at least age ticks old, or none if there are too few.
func (m *Meter) latest(age int64) tally {
	for first, sum := range m.runs(age) {
		if first <= m.newest-age-doubtTicks {
			return sum
		}
	}
	return tally{}
}

// estimate revises live. Open tries can only add answers, so they count if they already raise it.
func (m *Meter) estimate() {
	revised := false
	for _, age := range [...]int64{patience, patience / 4, 1} {
		if run := m.steady(age); run.tries > 0 && (!revised && age > 1 || run.live() > m.live.all) {
			revised, m.live, m.sampled = true, run.count(), float64(run.tried/run.tries)
		}
	}
}

// steady sums the latest tries since the verdict last changed that are at least age ticks old.
func (m *Meter) steady(age int64) (run tally) {
	for _, run = range m.runs(age) {
		share := float64(run.answered / run.tried)
		if run.tries >= mostTries || run.tries >= leastTries && 1-share <= steadyError*steadyError*share*float64(run.tries) {
			break
		}
	}
	return run
}

// staying returns the live prefixes, less any that have just left.
func (m *Meter) staying() count {
	if latest := m.latest(patience); latest.live() < suddenFall*m.live.all {
		return latest.count()
	}
	return m.live
}

// runs yields ever longer sums of the tries that are at least age ticks old, the
// newest first, each with its first tick.
func (m *Meter) runs(age int64) iter.Seq2[int64, tally] {
	return func(yield func(int64, tally) bool) {
		var sum tally
		for first := m.newest - age; first >= max(m.oldest, m.newest-history+1); first-- {
			t := m.at(first)
			sum = tally{sum.tries + t.tries, sum.tried + t.tried, sum.answered + t.answered, sum.answered6 + t.answered6}
			if t.tries > 0 && sum.tries >= minTries && !yield(first, sum) {
				return
			}
		}
	}
}

func (m *Meter) turn(now time.Duration) {
	newest := int64(now / tick)
	for t := max(m.newest, newest-history) + 1; t <= newest; t++ {
		*m.at(t) = tally{}
	}
	m.newest = newest
}

func (m *Meter) at(tick int64) *tally { return &m.ticks[tick&(history-1)] }
