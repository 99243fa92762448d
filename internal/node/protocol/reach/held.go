package reach

import (
	"math"
	"time"
)

// A size is the largest of many counts, so their luck would raise it for good. But a size that is too low lets the node serve in
// too deep a cut, and a count is least sure where most of the memory is dead. So counts that agree are pooled. A node keeps
// the low end of their range, and goes by the high end until a surer count has narrowed it.
const (
	// A size has held over a run of fewestCounts or more, of countTime each. That is from 50 s to 3 minutes.
	fewestCounts, mostCounts = 9, 32
	countTime                = 5500 * time.Millisecond
	// Counts agree if they lie within agreeing standard errors of each other, as they nearly always do while the size stays.
	agreeing = 6
	// The truth lies within sureErrors standard errors of a count, so the luckiest low end of a day is about one over it.
	sureErrors = 2.5
	// The line has room for a size that is sizeRoom too low.
	sizeRoom = 0.015
)

// A reading is a count of live prefixes, with the variance that chance gives it.
type reading struct{ live, variance float64 }

// A count is a reading of countTime. It may be days old, so a later word lowers it as it does a size.
type count struct {
	reading
	word Word
}

// readings are a node's latest counts, and the one that it is making.
type readings struct {
	// made has the newest first.
	made [mostCounts]count
	// sum adds up the parts of the next, each times its seconds, which are length so far.
	sum    reading
	length time.Duration
}

// add takes the live prefixes for a time, with the variance that a second's count of them has.
// It returns the length of the count that this completes, or zero.
func (r *readings) add(elapsed time.Duration, part reading, w Word) (length time.Duration) {
	r.sum.live += part.live * elapsed.Seconds()
	r.sum.variance += part.variance * elapsed.Seconds()
	if r.length += elapsed; r.length < countTime {
		return 0
	}
	length, seconds := r.length, r.length.Seconds()
	copy(r.made[1:], r.made[:])
	r.made[0] = count{reading: reading{r.sum.live / seconds, r.sum.variance / (seconds * seconds)}, word: w}
	r.sum, r.length = reading{}, 0
	return length
}

// held returns the two ends of the largest size that has held over any run of the latest counts, by its low end, or zeros.
// If they differ by more than chance the size has changed, and only the least of them has held.
func (r *readings) held(w Word) (low, high float64) {
	var sum reading
	least, most := math.Inf(1), 0.0
	for i, c := range &r.made {
		live := Seen{c.live, c.word}.under(w)
		if live == 0 {
			break
		}
		sum = reading{sum.live + live, sum.variance + c.variance}
		least, most = min(least, live), max(most, live)
		n := float64(i + 1)
		size, off := least, sureErrors*math.Sqrt(sum.variance)/n
		if most-least < agreeing*math.Sqrt(sum.variance/n) {
			size = sum.live/n - off
		}
		if n >= fewestCounts && size > low {
			low, high = size, size+2*off
		}
	}
	return low, high
}
