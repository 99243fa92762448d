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
	// A try is open for patience ticks, and then settled: without an answer it has failed.
	// Both follow the time for which a request stays open, on a usual link and on a slow one.
	patience, slowPatience = 16, 24
	// Answers can still fill a seat for lateTicks after that.
	lateTicks = 6
	// Most answers come within usualAnswer ticks: a round trip, and a wait for a step at each end.
	usualAnswer = 3
)

// Meter counts the live prefixes.
//
// Every try is of a uniformly chosen prefix, so remembered prefixes times the share of
// tries that answer estimates the live ones, however many ghosts the memory holds.
type Meter struct {
	// sounded has the soundings' part of the ticks. Those up to the tick withdrawn no longer count.
	ticks, sounded [history]tally
	withdrawn      int64
	// newest is the latest tick, settled the latest that the accounts
	// include, and oldest the first that still counts.
	newest, settled, oldest int64
	// keptBefore is as in Gate.KeptBefore.
	keptBefore int64
	// barred is the latest tick that no proof may include.
	barred int64
	// learnt is the tick of Stock.From.
	learnt int64
	// patience is the one in force.
	patience int64
	// population is the memory's size at the last step.
	population float64

	statements statements

	verdict verdict
	// judged is the latest tick that was settled at the verdict.
	judged                  int64
	behindFloor, behindLine account
	// owed is how many answers the tries have yet to gain on the line, for a start under the floor.
	owed float64

	// live is the estimate, made among sampled prefixes.
	live, sampled float64
	// lag is by how much the tries since a cut show it to be too high.
	lag float64
	// short is the latest count that was under the requirement.
	short float64
}

// Try is one asking of a uniformly chosen prefix. The zero value is one that is not counted.
type Try struct {
	tick       int64
	population float32
	// At most one of these is set.
	sounding, extra bool
	// nth numbers it among the statements, unless one of those is set.
	nth uint64
}

// Try records a draw from the given number of prefixes.
func (m *Meter) Try(now time.Duration, population float64) Try {
	return m.begin(now, Try{population: float32(population)})
}

// Sound is Try for a draw whose winner gets no seat. It adds nothing to the stock of a proof, whose winners are the first view.
func (m *Meter) Sound(now time.Duration, population float64) Try {
	return m.begin(now, Try{population: float32(population), sounding: true})
}

// Extra is Try for a draw beyond the usual rate. It can be no part of a proof.
func (m *Meter) Extra(now time.Duration, population float64) Try {
	return m.begin(now, Try{population: float32(population), extra: true})
}

func (m *Meter) begin(now time.Duration, try Try) Try {
	m.moveTo(now)
	if try.tick = m.newest; try.extra || try.sounding && m.verdict.serves() {
		m.barred = try.tick
	}
	if !try.extra && !try.sounding {
		try.nth = m.statements.draw(try.tick, try.population)
	}
	m.enter(try, tally{tries: 1, tried: try.population})
	return try
}

// enter adds to the tally of a try's tick.
func (m *Meter) enter(try Try, t tally) {
	*m.at(try.tick) = m.at(try.tick).plus(t, 1)
	if try.sounding {
		*m.soundedAt(try.tick) = m.soundedAt(try.tick).plus(t, 1)
	}
}

// counts reports whether a try is still in the tallies.
func (m *Meter) counts(try Try) bool {
	return try.population > 0 && try.tick >= m.first() && m.at(try.tick).tries > 0 && (!try.sounding || try.tick > m.withdrawn)
}

// Answered records that a host in the prefix has answered. Call it once for a try.
func (m *Meter) Answered(try Try) {
	if !m.counts(try) {
		return
	}
	answer := tally{answered: try.population}
	if m.newest-try.tick <= usualAnswer {
		answer.early = try.population
	}
	m.enter(try, answer)
}

// restart forgets everything, up to the end of the present tick.
func (m *Meter) restart(now time.Duration) {
	m.moveTo(now)
	m.decide(undecided, m.newest+1)
	m.live, m.sampled, m.keptBefore = 0, 0, math.MinInt32
}

// runs yields ever longer sums of the tries that are at least age ticks old, the
// newest first, each with its first tick.
func (m *Meter) runs(age int64) iter.Seq2[int64, tally] {
	return func(yield func(int64, tally) bool) {
		var sum tally
		for first := m.newest - age; first >= m.first(); first-- {
			r := m.at(first)
			sum = sum.plus(*r, 1)
			if r.tries > 0 && !yield(first, sum) {
				return
			}
		}
	}
}

// latest sums up to so many ticks of the tries that are at least age ticks old.
func (m *Meter) latest(age, ticks int64) (run tally) {
	for t := max(m.newest-age-ticks+1, m.first()); t <= m.newest-age; t++ {
		run = run.plus(*m.at(t), 1)
	}
	return run
}

// draws counts the tries for seats from a tick on.
func (m *Meter) draws(first int64) (n float32) {
	for t := max(first, m.first()); t <= m.newest; t++ {
		n += m.at(t).tries - m.soundedAt(t).tries
	}
	return n
}

// since sums the tries from a tick on that are at least age ticks old.
func (m *Meter) since(first, age int64) tally { return m.latest(age, m.newest-age-first+1) }

// moveTo clears the ticks that have begun since the newest.
func (m *Meter) moveTo(now time.Duration) {
	newest := int64(now / tick)
	for t := max(m.newest, newest-history) + 1; t <= newest; t++ {
		m.clear(t)
	}
	m.newest = newest
}

func (m *Meter) clear(t int64) {
	*m.at(t), *m.soundedAt(t) = tally{}, tally{}
}

// first returns the earliest tick that is kept and counts.
func (m *Meter) first() int64 { return max(m.oldest, m.newest-history+1) }

func (m *Meter) soundedAt(tick int64) *tally { return &m.sounded[tick&(history-1)] }

func (m *Meter) at(tick int64) *tally { return &m.ticks[tick&(history-1)] }
