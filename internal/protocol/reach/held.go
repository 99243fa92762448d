package reach

import (
	"math"
	"time"
)

// A size is the largest of many counts, so their luck would raise it. But whatever is taken off for luck lets the
// node serve in a deeper cut, and a count is least sure where most of the memory is dead. So counts that agree are pooled.
const (
	// A size has held over a run of fewestCounts or more, of countTime each. That is from 50 s to 3 minutes.
	fewestCounts, mostCounts = 9, 32
	countTime                = 5500 * time.Millisecond
	// Counts agree if they lie within agreeing standard errors of each other, as they nearly always do while the size stays.
	agreeing = 6
	// A size that is kept for good has lastingErrors standard errors taken off, so the luckiest run of a day is about one over the truth.
	// A cut may come before enough runs have made up for that. So the latest runs also count with only latestErrors off, until newer ones replace them.
	lastingErrors, latestErrors = 2.5, 1
	// So a size may lack lackErrors standard errors, and unheardLack for the prefixes that the node had yet to hear of.
	// One that it has only been told, or has saved, is taken to lack usualLack.
	lackErrors, unheardLack, usualLack = 4, 0.01, 0.03
)

// A reading is a count of live prefixes, with the variance that chance gives it.
type reading struct{ live, variance float64 }

// A count is a reading of countTime. It may be days old, so a later word lowers it as it does a size.
type count struct {
	reading
	word Word
	// likely is the size that had held when it was made, with latestErrors off.
	likely float64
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
	r.made[0].likely = r.held(latestErrors, w)
	r.sum, r.length = reading{}, 0
	return length
}

// held returns the largest size that has held over any run of the latest counts, less so many standard errors, or zero.
// If they differ by more than chance the size has changed, and only the least of them has held.
func (r *readings) held(errors float64, w Word) (size float64) {
	var sum reading
	least, most := math.Inf(1), 0.0
	for i, c := range &r.made {
		live := Seen{c.live, c.word}.under(w)
		if live == 0 {
			break
		}
		sum = reading{sum.live + live, sum.variance + c.variance}
		least, most = min(least, live), max(most, live)
		switch n := float64(i + 1); {
		case n < fewestCounts:
		case most-least < agreeing*math.Sqrt(sum.variance/n):
			size = max(size, (sum.live-errors*math.Sqrt(sum.variance))/n)
		default:
			size = max(size, least)
		}
	}
	return size
}

// lacking returns the part by which a size from the latest counts may be too low.
func (r *readings) lacking() float64 {
	var sum reading
	for _, c := range &r.made {
		sum = reading{sum.live + c.live, sum.variance + c.variance}
	}
	return unheardLack + lackErrors*math.Sqrt(sum.variance)/max(sum.live, 1)
}

// likely returns the most that any of the counts has found likely.
func (r *readings) likely(w Word) (size float64) {
	for _, c := range &r.made {
		size = max(size, Seen{c.likely, c.word}.under(w))
	}
	return size
}
