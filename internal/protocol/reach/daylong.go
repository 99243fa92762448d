package reach

import (
	"math"
	"slices"
	"time"
)

// longestGap is the most that a node may miss at a time of a day that it watches. One that
// runs only in the busy hours would otherwise take those for the whole day.
const longestGap = time.Hour

// mostSteps of the timer are as many as a node may miss. A network that has really shrunk by those still meets the old size's share.
const mostSteps = 6

// DayLong is a size that has held through a whole day, and so is neither a daily swing nor a passing crowd. It counts even
// beside a fresh confirmation, since the timer that confirms the floor follows growth slowly, and believes one node.
type DayLong struct {
	Prefixes float64
	// Under is the publishers' word under which the node last served, or the timer's latest step from that.
	Under Word
	// Hours holds the mean live prefixes of each hour served, the latest first.
	Hours [24]float32
	// Sum adds up live prefixes times seconds over the present hour, of which the node has served for Length.
	Sum    float64
	Length time.Duration
	// Missed is for how long it has not served.
	Missed time.Duration
}

// Word is what a file says of the network's size.
type Word struct {
	Floor int64
	// ShrunkAt changes whenever the publishers accept what their censuses count.
	ShrunkAt int64
}

// TimerStep returns how far the daily timer may move a floor.
func TimerStep(floor int) int { return max(floor/50, 1) }

// overrules reports whether a person has judged the network's size since an earlier word, after which the timer may have taken so many steps.
func (w Word) overrules(earlier Word, steps int) bool {
	low, high := int(earlier.Floor), int(earlier.Floor)
	for range steps {
		low, high = low-TimerStep(low), high+TimerStep(high)
	}
	return w.ShrunkAt != earlier.ShrunkAt || int(w.Floor) < low || int(w.Floor) > high
}

// counted returns the size that counts under these floors. Without a confirmation the usual size does, which is no less.
func (d *DayLong) counted(f Floors) float64 {
	if f.Confirmed.IsZero() || f.Word.overrules(d.Under, 1) {
		return 0
	}
	return d.Prefixes
}

// follow takes each step of the timer by itself, so that those of a long cut do not add up to a person's word.
// A node that was off has missed one for each day since the last confirmation that it took.
func (d *DayLong) follow(f Floors, last time.Time) {
	days := int(math.Round(f.Confirmed.Sub(last).Hours() / 24))
	if !f.Confirmed.IsZero() && !f.Word.overrules(d.Under, min(max(days, 1), mostSteps)) {
		d.Under = f.Word
	}
}

// miss notes that time has gone by, in which the node may not have served.
func (d *DayLong) miss(elapsed time.Duration) {
	if d.Missed += min(elapsed, longestGap); d.Missed >= longestGap {
		*d = DayLong{Prefixes: d.Prefixes, Under: d.Under}
	}
}

// see notes that the node has served for a time, among so many live prefixes.
func (d *DayLong) see(elapsed time.Duration, live float64, f Floors) {
	if !f.Confirmed.IsZero() {
		if f.Word.overrules(d.Under, 1) {
			*d = DayLong{}
		}
		d.Under = f.Word
	}
	d.Sum += live * elapsed.Seconds()
	d.Missed = 0
	if d.Length += elapsed; d.Length < time.Hour {
		return
	}
	copy(d.Hours[1:], d.Hours[:])
	d.Hours[0] = float32(d.Sum / d.Length.Seconds())
	faded := max(d.Prefixes*left(d.Length, halfLife), min(d.Prefixes, float64(d.Hours[0])))
	d.Prefixes, d.Sum, d.Length = max(faded, float64(slices.Min(d.Hours[:]))), 0, 0
}
