package reach

import (
	"math"
	"slices"
	"time"
)

// A size is the largest of endless counts, so any luck in it would stay for good. But a size that is too low lets the node serve in
// too deep a cut. So the counts since the last change are pooled, and give a range. Its low end is so low that luck never
// takes it over the truth, and only that is kept for good. The node goes by the mean, which each surer count replaces.
const (
	// A size has held over a run of fewestCounts or more, of countTime each. That is from 50 s to 3 hours.
	fewestCounts, mostCounts = 9, 2000
	countTime                = 5500 * time.Millisecond
	// The older counts are added up, so that they fit in mostPools.
	mostPools = 32
	// A run has had no change if, wherever it is parted, the means lie within agreeing standard errors of each other.
	agreeing = 4
	// The low end lies sureErrors standard errors under the mean.
	sureErrors = 6
	// Exact counts differ by rounding.
	rounding = 0.01
)

// A reading is a count of live prefixes, with the variance that chance gives it.
type reading struct{ live, variance float64 }

// A pool is the sum of so many readings of countTime. It may be days old, so a later word lowers it as it does a size.
type pool struct {
	reading
	counts float64
	word   Word
}

func (p pool) mean() float64  { return p.live / p.counts }
func (p pool) error() float64 { return math.Sqrt(p.variance) / p.counts }

func (p pool) under(w Word) pool {
	p.live, p.word = p.counts*Seen{p.mean(), p.word}.under(w), w
	return p
}

func (p pool) plus(older pool) pool {
	older = older.under(p.word)
	return pool{reading{p.live + older.live, p.variance + older.variance}, p.counts + older.counts, p.word}
}

// readings are a node's latest counts, and the one that it is making.
type readings struct {
	// made has the newest first.
	made []pool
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
	if len(r.made) == mostPools {
		r.makeRoom()
	}
	r.made = slices.Insert(r.made, 0, pool{reading{r.sum.live / seconds, r.sum.variance / (seconds * seconds)}, 1, w})
	r.sum, r.length = reading{}, 0
	return length
}

// makeRoom drops the oldest pool, or else joins the two that are smallest for their age.
func (r *readings) makeRoom() {
	best, least, newer := 0, math.Inf(1), float64(fewestCounts)
	for i := fewestCounts; i < len(r.made)-1; i++ {
		if part := (r.made[i].counts + r.made[i+1].counts) / newer; part < least {
			best, least = i, part
		}
		newer += r.made[i].counts
	}
	if newer >= mostCounts {
		r.made = r.made[:len(r.made)-1]
		return
	}
	r.made[best] = r.made[best].plus(r.made[best+1])
	r.made = slices.Delete(r.made, best+1, best+2)
}

// held returns the size that has held since the last change, and its standard error, or zeros.
// If that was under fewestCounts ago, only the least of so many has held.
func (r *readings) held(w Word) (size, off float64) {
	// runs has the sums of ever more of the latest pools.
	runs, least := make([]pool, 0, mostPools), math.Inf(1)
	for i, p := range r.made {
		if p = p.under(w); p.live == 0 {
			break
		}
		if i < fewestCounts {
			least = min(least, p.mean())
		}
		if i > 0 {
			p = runs[i-1].plus(p)
		}
		runs = append(runs, p)
	}
	if len(runs) < fewestCounts {
		return 0, 0
	}
	if since := sinceChange(runs); since.counts >= fewestCounts {
		return since.mean(), since.error()
	}
	return least, runs[fewestCounts-1].error()
}

// sinceChange returns the longest of those runs that has had none. It parts the whole where the two sides differ most.
func sinceChange(runs []pool) pool {
	whole, change, most := runs[len(runs)-1], -1, float64(agreeing)
	// A few counts may have met none of the dead, and seem exact.
	variance := func(p pool) float64 { return max(p.variance/p.counts, whole.variance/whole.counts) / p.counts }
	for i, later := range runs[:len(runs)-1] {
		earlier := pool{reading: reading{whole.live - later.live, whole.variance - later.variance}, counts: whole.counts - later.counts}
		if apart := math.Abs(later.mean()-earlier.mean()) / (math.Sqrt(variance(later)+variance(earlier)) + rounding); apart > most {
			change, most = i, apart
		}
	}
	if change < 0 {
		return whole
	}
	return sinceChange(runs[:change+1])
}
