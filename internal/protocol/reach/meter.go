package reach

import (
	"iter"
	"time"
)

const (
	// Tries are tallied for each tick, and history ticks are kept.
	tick    = 250 * time.Millisecond
	history = 256
	// A try is open for patience ticks, and then settled: without an answer it has failed.
	// Both follow the time for which a request stays open, on a usual link and on a slow one.
	patience, slowPatience = 16, 24
	// Most answers come within usualAnswer ticks: a round trip, and a wait for a step at each end.
	usualAnswer = 3
)

// Meter counts the live prefixes.
//
// Every try is of a uniformly chosen prefix, so remembered prefixes times the share of
// tries that answer estimates the live ones, however many ghosts the memory holds.
type Meter struct {
	ticks [history]tally
	// newest is the latest tick, settled the latest that the shortfall
	// includes, and oldest the first that still counts.
	newest, settled, oldest int64
	// barred is the latest tick that no proof may include.
	barred int64
	// patience is the one in force.
	patience int64
	// population is the memory's size at the last step.
	population float64

	// answers counts all that have come.
	answers uint64

	verdict verdict
	// shortfall is how many answers the tries from the tick shortSince on have lacked.
	shortfall  float64
	shortSince int64

	// live is the estimate, made among sampled prefixes.
	live, sampled float64
	// short is the latest count that was under the requirement.
	short float64
}

// count is a number of prefixes, and how many of them are IPv6.
type count struct{ all, ipv6 float64 }

// tally sums tries. But for their number, each weighs the size of the memory that it was made from.
type tally struct{ tries, tried, answered, answered6, warned float32 }

// live is NaN if there are no tries, so that it is neither over nor under anything.
func (t tally) live() float64 { return float64(t.answered / t.tries) }

func (t tally) count() count { return count{t.live(), float64(t.answered6 / t.tries)} }

// population is the mean size of the memory.
func (t tally) population() float64 { return float64(t.tried / t.tries) }

// share is the part of the tries that were answered.
func (t tally) share() float64 { return float64(t.answered / t.tried) }

// Try is one asking of a uniformly chosen prefix.
type Try struct {
	tick       int64
	population float32
}

// Try records a draw from the given number of prefixes.
func (m *Meter) Try(now time.Duration, population float64) Try {
	m.moveTo(now)
	r := m.at(m.newest)
	r.tries++
	r.tried += float32(population)
	return Try{tick: m.newest, population: float32(population)}
}

// Sound is Try for a draw whose winner gets no seat. It can be no part of a proof, whose winners are the first view.
func (m *Meter) Sound(now time.Duration, population float64) Try {
	try := m.Try(now, population)
	m.barred = try.tick
	return try
}

// Answered records that a host in the prefix has answered. Call it once for a try.
func (m *Meter) Answered(try Try, ipv6 bool) {
	if try.tick < m.first() {
		return
	}
	r := m.at(try.tick)
	m.answers++
	r.answered += try.population
	if ipv6 {
		r.answered6 += try.population
	}
	if m.shortSince <= try.tick && try.tick <= m.settled {
		// The answer is late, and has been counted as lacking.
		m.fallBehind(-1)
	}
}

// restart forgets everything, up to the end of the present tick.
func (m *Meter) restart(now time.Duration) {
	m.moveTo(now)
	m.decide(undecided, m.newest+1)
	m.live, m.sampled = 0, 0
}

// runs yields ever longer sums of the tries that are at least age ticks old, the
// newest first, each with its first tick.
func (m *Meter) runs(age int64) iter.Seq2[int64, tally] {
	return func(yield func(int64, tally) bool) {
		var sum tally
		for first := m.newest - age; first >= m.first(); first-- {
			r := m.at(first)
			sum = tally{sum.tries + r.tries, sum.tried + r.tried, sum.answered + r.answered, sum.answered6 + r.answered6, sum.warned + r.warned}
			if r.tries > 0 && !yield(first, sum) {
				return
			}
		}
	}
}

// latest sums up to so many ticks of the tries that are at least age ticks old.
func (m *Meter) latest(age, ticks int64) (run tally) {
	for first, sum := range m.runs(age) {
		if first <= m.newest-age-ticks {
			break
		}
		run = sum
	}
	return run
}

// moveTo clears the ticks that have begun since the newest.
func (m *Meter) moveTo(now time.Duration) {
	newest := int64(now / tick)
	for t := max(m.newest, newest-history) + 1; t <= newest; t++ {
		*m.at(t) = tally{}
	}
	m.newest = newest
}

// first returns the earliest tick that is kept and counts.
func (m *Meter) first() int64 { return max(m.oldest, m.newest-history+1) }

func (m *Meter) at(tick int64) *tally { return &m.ticks[tick&(history-1)] }
