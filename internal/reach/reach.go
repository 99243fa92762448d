// Package reach estimates how many live prefixes a node reaches, and decides
// whether that is enough to be fair.
//
// Every draw tries a uniformly chosen prefix, so remembered prefixes times the
// share of tries that answer estimates the live ones, however many ghosts the
// memory holds. The estimate is noisy, and a needless refusal is an outage. So
// the verdict changes on the shortest run of recent tries that is significant:
// in seconds after a deep cut, and in half a minute after a marginal one.
package reach

import (
	"math"
	"time"
)

const (
	// history is how many seconds of tries are kept.
	history = 36
	// patience is the age in seconds at which an unanswered try counts as failed.
	patience = 4
	// minTries is the fewest tries that can change the verdict.
	minTries = 20
	// ampleTries give an estimate within 2%, which is taken at its word.
	ampleTries = 700
	// The verdict rises at riseSigmas over the threshold and falls at fallSigmas
	// under it. 50,000 nodes test every second, and short runs stray furthest, so
	// both take shortRun/sqrt(tries) more.
	riseSigmas = 2
	fallSigmas = 1
	shortRun   = 22
	// There is doubt when doubtSeconds of tries come within doubtMargin of the threshold.
	doubtSeconds = 3
	doubtMargin  = 1.1
	// Deafness is judged on deafSeconds of tries. Under deafTries must be
	// deafSigmas over the threshold, or a deaf node would soon be lucky.
	deafTries   = 120
	deafSeconds = 8
	deafSigmas  = 1.5
	// hysteresis is the margin over the threshold that a full history needs to rise.
	hysteresis = 1.05

	// drift is the share by which a network may shrink in a minute and still be usual.
	drift = 0.03
	// cutOffHalfLife is how slowly a node that is cut off comes to accept it.
	cutOffHalfLife = 72 * time.Hour
)

// Verdict says whether a node reaches enough prefixes.
type Verdict uint8

// The verdicts.
const (
	Undecided Verdict = iota
	Enough
	TooFew
)

// tally sums tries. Each try weighs the number of prefixes it was drawn from.
type tally struct {
	tries, polls, tried, answered float64
}

func (t *tally) add(more *tally) {
	t.tries, t.polls = t.tries+more.tries, t.polls+more.polls
	t.tried, t.answered = t.tried+more.tried, t.answered+more.answered
}

func (t *tally) live() float64 { return t.answered / t.tries }

// standardError is that of the estimate, were this many prefixes live.
func (t *tally) standardError(live float64) float64 {
	return math.Sqrt(live * max(t.tried/t.tries-live, 1) / t.tries)
}

// Meter tracks one node's reach.
type Meter struct {
	seconds [history]tally
	// second is the newest second tallied, and oldest the first that still counts.
	second, oldest int64
	updated        time.Duration
	// Answers to tries made before discarded do not count either.
	discarded time.Duration

	minPrefixes, minShare float64
	usual, live           float64
	verdict               Verdict
}

// New returns a meter that requires minPrefixes, and minShare of the usual
// number, which was last seen the given time ago.
func New(now time.Duration, minPrefixes int, minShare, usual float64, age time.Duration) *Meter {
	m := &Meter{minPrefixes: float64(minPrefixes), minShare: minShare, usual: usual}
	m.Resume(now, age)
	return m
}

// Resume starts afresh after the node has been down or suspended.
func (m *Meter) Resume(now, downtime time.Duration) {
	m.usual = shrunk(m.usual, max(downtime, 0))
	m.second, m.updated = int64(now/time.Second), now
	m.seconds, m.live = [history]tally{}, 0
	m.Discard(now)
	if m.verdict = Undecided; m.Required() < 1 {
		m.verdict = Enough
	}
}

// Reset accepts whatever is now in reach as usual.
func (m *Meter) Reset(now time.Duration) {
	m.usual = 0
	if m.verdict != Enough {
		m.Resume(now, 0)
	}
}

// Discard drops the tries made so far, as no longer typical.
func (m *Meter) Discard(now time.Duration) {
	m.turn(now)
	m.discarded, m.oldest, *m.at(m.second) = now, m.second, tally{}
}

// Try records a draw from the given number of prefixes.
func (m *Meter) Try(now time.Duration, prefixes float64) {
	m.turn(now)
	t := m.at(m.second)
	t.tries++
	t.tried += prefixes
}

// Poll records a try that a ping may answer. That proves less than a signature,
// so it has no say in what is usual.
func (m *Meter) Poll(now time.Duration, prefixes float64) {
	m.Try(now, prefixes)
	m.at(m.second).polls++
}

// Answered records that the try made at the given time has succeeded.
func (m *Meter) Answered(tried time.Duration, prefixes float64) {
	if second := int64(tried / time.Second); tried >= m.discarded && second >= m.oldest && second > m.second-history {
		m.at(second).answered += prefixes
	}
}

// Update revises the verdict and the usual number. Call it about once a second.
// Only a node that serves learns what is usual.
func (m *Meter) Update(now time.Duration, serving bool) {
	m.turn(now)
	elapsed := now - m.updated
	m.updated = now
	m.judge()
	switch {
	case m.verdict == TooFew:
		m.usual *= math.Exp2(-float64(elapsed) / float64(cutOffHalfLife))
	case !serving:
	default:
		m.usual = min(m.usual, max(m.live, shrunk(m.usual, elapsed)))
		m.Learn(patience)
	}
}

// Learn raises the usual number to what the tries of at least the given age in
// seconds prove. It is slow to fall again, so noise must not raise it.
func (m *Meter) Learn(age int64) {
	if t, _, _ := m.scan(age, 0); t.tries >= minTries && t.polls == 0 {
		doubt := max(0, 1/math.Sqrt(t.tries)-1/math.Sqrt(ampleTries))
		m.usual, m.live = max(m.usual, t.live()-doubt*t.tried/t.tries), t.live()
	}
}

func (m *Meter) judge() {
	required := m.Required()
	// Tries that are still open can only raise the estimate, so they may
	// already show that there is enough.
	if m.verdict != Enough {
		if t, first, side := m.scan(1, required); side == Enough {
			m.verdict, m.oldest, m.live = Enough, first, t.live()
			return
		}
	}
	t, first, side := m.scan(patience, required)
	if t.tries < minTries {
		return
	}
	if side == Undecided && first <= m.second-history+1 {
		switch {
		case t.live() < required:
			side = TooFew
		case t.live() > hysteresis*required:
			side = Enough
		}
	}
	if side != Undecided && side != m.verdict {
		m.verdict, m.oldest = side, first
	}
	// The steadiest estimate uses everything since the last change.
	all, _, _ := m.scan(patience, 0)
	m.live = all.live()
}

// scan adds up seconds, backwards from the given age, until the estimate is
// clearly on one side of the threshold. It returns the first second that it used.
func (m *Meter) scan(age int64, threshold float64) (sum tally, first int64, side Verdict) {
	first = m.second - age + 1
	for first > max(m.oldest, m.second-history+1) {
		first--
		sum.add(m.at(first))
		if threshold == 0 || sum.tries < minTries {
			continue
		}
		if z := (sum.live() - threshold) / sum.standardError(threshold); z >= riseSigmas+shortRun/math.Sqrt(sum.tries) {
			return sum, first, Enough
		} else if z <= -fallSigmas-shortRun/math.Sqrt(sum.tries) {
			return sum, first, TooFew
		}
	}
	return sum, first, Undecided
}

// Doubtful reports whether the latest tries suggest a cut that they can't yet prove.
func (m *Meter) Doubtful() bool {
	if m.verdict != Enough || m.Required() < 1 {
		return false
	}
	sum := m.latest(doubtSeconds)
	return sum.tries >= minTries && sum.live() < doubtMargin*m.Required()
}

// Deaf reports whether the latest tries fail to show that enough answer for a
// fair view, supposing that all their prefixes are live.
func (m *Meter) Deaf() bool {
	sum := m.latest(deafSeconds)
	if sum.tries < minTries {
		return true
	}
	least := m.minShare * sum.tried / sum.tries
	if sum.tries < deafTries {
		least += deafSigmas * sum.standardError(least)
	}
	return sum.live() < least
}

// latest sums the last few seconds whose tries have all ended.
func (m *Meter) latest(seconds int64) (sum tally) {
	for second := max(m.oldest, m.second-patience-seconds+1); second <= m.second-patience; second++ {
		sum.add(m.at(second))
	}
	return sum
}

// BorneOut reports whether the tries since the last Discard agree that there is enough.
func (m *Meter) BorneOut() bool {
	sum, _, _ := m.scan(1, 0)
	return m.Required() < 1 || sum.tries >= minTries && sum.live() >= m.Required()
}

// Exceeds reports whether the latest tries prove more live prefixes than this.
func (m *Meter) Exceeds(prefixes float64) bool {
	_, _, side := m.scan(1, prefixes)
	return side == Enough
}

// Verdict returns the current verdict.
func (m *Meter) Verdict() Verdict { return m.verdict }

// Live returns the estimated number of live prefixes in reach.
func (m *Meter) Live() float64 { return m.live }

// Usual returns the usual number of live prefixes, or zero if it is unknown.
func (m *Meter) Usual() float64 { return m.usual }

// Required returns the fewest live prefixes that are enough.
func (m *Meter) Required() float64 { return max(m.minPrefixes, m.minShare*m.usual) }

// Share returns Live over Usual, at most 1.
func (m *Meter) Share() float64 {
	if whole := max(m.usual, m.minPrefixes); m.live < whole {
		return m.live / whole
	}
	return 1
}

func (m *Meter) turn(now time.Duration) {
	second := int64(now / time.Second)
	for s := max(m.second, second-history) + 1; s <= second; s++ {
		*m.at(s) = tally{}
	}
	m.second = second
}

func (m *Meter) at(second int64) *tally { return &m.seconds[(second%history+history)%history] }

func shrunk(prefixes float64, elapsed time.Duration) float64 {
	return prefixes * math.Pow(1-drift, elapsed.Minutes())
}
