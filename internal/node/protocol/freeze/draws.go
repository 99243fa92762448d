package freeze

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	// keptEach random draws are kept of each of the last keptPeriods. A proof waits for the end of its first one, so they are short.
	// They reach back beyond the oldest proof that is dealt, or short freezes could add up unseen.
	period                = 250 * time.Millisecond
	keptEach, keptPeriods = 8, int64(28 * time.Second / period)
	// The draws of the latestPeriods, the present one included, are no witnesses. They may follow the freeze.
	latestPeriods = int64(1750 * time.Millisecond / period)
	// Attackers in 14% of the draws are half of mostWitnesses once in 33,000 checks, and in 10% once in a million.
	mostWitnesses = 24
	// The margin moves by tripSteps, so that on most links it stays put.
	tripStep = 500 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// draws files winners by the period of their challenge, so a peer gains nothing by when it answers.
type draws struct {
	periods [keptPeriods]batch
	// Challenges from before from are left out.
	from time.Duration
	// The first full set of witnesses since the list was last empty ends at covered. newest is the latest challenge.
	covered, newest time.Duration
}

func newDraws(from time.Duration) draws { return draws{from: from, covered: never} }

// batch is the draws of one period.
type batch struct {
	number int64
	all    int
	kept   []witness
}

type witness struct {
	host prefix.Host
	// lead is how many ticks its clock was ahead of the node's at most, if it stated one, and least how many at least.
	lead, least int32
	stated      bool
}

func (d *draws) at(number int64) *batch {
	b := &d.periods[(number%keptPeriods+keptPeriods)%keptPeriods] // just after a boot, the oldest numbers are negative
	if b.number != number {
		*b = batch{number: number, kept: b.kept[:0]}
	}
	return b
}

func (d *draws) add(sent time.Duration, w witness, random *rand.Rand) {
	if sent < d.from {
		return
	}
	if sent > d.newest+time.Duration(keptPeriods-latestPeriods)*period {
		d.covered = never
	}
	b := d.at(int64(sent / period))
	if b.all == 0 {
		b.kept = make([]witness, 0, d.roomAt(sent))
	}
	if b.all++; b.all <= cap(b.kept) {
		b.kept = append(b.kept, w)
	} else if place := random.IntN(b.all); place < len(b.kept) {
		b.kept[place] = w
	}
	if d.newest = max(d.newest, sent); sent < d.covered {
		d.findCovered()
	}
}

// roomAt returns how many draws of a period are kept: a full set while a proof may be waiting for one.
func (d *draws) roomAt(sent time.Duration) int {
	if sent < d.covered {
		return mostWitnesses
	}
	return keptEach
}

// findCovered goes by the challenges and not by the order of the answers, since attackers answer first.
func (d *draws) findCovered() {
	last, count := int64(d.newest/period), 0
	for number := last - keptPeriods + 1; number <= last; number++ {
		if count += len(d.at(number).kept); count >= mostWitnesses {
			d.covered = min(d.covered, time.Duration(number+1)*period)
		}
	}
}

// latest counts the kept draws of the latestPeriods, and those among them that were surely over a lead.
func (d *draws) latest(now time.Duration, lead int32) (all, ahead int) {
	for ago := range latestPeriods {
		for _, kept := range d.at(int64(now/period) - ago).kept {
			if all++; kept.stated && kept.least-lead > 0 {
				ahead++
			}
		}
	}
	return all, ahead
}

// trip returns how long most answers took, to the nearest tripStep: the oldest or the latest, whichever is longer.
// It goes by whole seconds' draws, so that neither attackers nor a stall can move it.
func (d *draws) trip(now time.Duration) time.Duration {
	const span = int64(slowestAnswer / period)
	present := int64(now / period)
	return max(d.medianTrip(present-keptPeriods+1, span), d.medianTrip(present-span+1, span))
}

func (d *draws) medianTrip(first, periods int64) (trip time.Duration) {
	var counts [slowestAnswer/tripStep + 1]int
	all := 0
	for number := first; number < first+periods; number++ {
		for _, kept := range d.at(number).kept {
			took := time.Duration(kept.lead-kept.least) * tick
			counts[min(int((took+tripStep/2-1)/tripStep), len(counts)-1)]++
			all++
		}
	}
	for i, below := 0, counts[0]; all >= mostWitnesses && 2*below < all; below += counts[i] {
		i, trip = i+1, trip+tripStep
	}
	return trip
}

// witnesses appends the oldest to an empty list.
func (d *draws) witnesses(now time.Duration, list []witness) []witness {
	for ago := keptPeriods - 1; ago >= latestPeriods && len(list) < mostWitnesses; ago-- {
		b := d.at(int64(now/period) - ago)
		list = append(list, b.kept[:min(len(b.kept), mostWitnesses-len(list))]...)
	}
	return list
}
