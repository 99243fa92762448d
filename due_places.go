package peersample

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
)

// A source deals each round as far from its peers' last as the view allows, and counts on all rounds under way being
// seen. If a reader misses some, those behind them come that much too soon after their peers' last. The missed ones
// are dealt again, but take a look-ahead to come round. So a round that is too far ahead of its place must go round too.

const (
	// independentRate is the most samples a second of which rounds are independent.
	independentRate = 80
	// mostEarly is by how many samples a round may be ahead of its place. A reader that can't keep
	// up may stay at its limit for good, so it has a lower one.
	mostEarly, mostEarlyIfSlow = 60, 40
	// A reader whose last slowRounds rounds outlast a peer's validity is too slow to be dealt the same peers again.
	slowRounds = 20
)

// places follows the order in which a source means its rounds to be seen. It goes by no peer, so nobody can steer it.
type places struct {
	// count is the size of a round, or zero if the stream is too fast to be independent.
	count int
	// given counts the places that rounds have had, and seen those that the reader has used.
	given, seen int
	// dropped are those of rounds that the source may not have taken back yet, and free those that it has, in order.
	dropped, free []int
	// used has when the reader took its latest rounds.
	used [slowRounds]time.Time
	// busy has how many intervals each of those took it.
	busy [slowRounds]float64
}

func newPlaces(request StreamRequest) places {
	if float64(request.Count) > independentRate*cmp.Or(request.Interval, DefaultInterval).Seconds() {
		return places{}
	}
	return places{count: request.Count}
}

// next returns the place of a round that has just been dealt.
func (p *places) next() (place int) {
	if len(p.free) == 0 {
		p.given++
		return p.given - 1
	}
	place, p.free = p.free[0], p.free[1:]
	return place
}

func (p *places) giveBack(place int) { p.dropped = append(p.dropped, place) }

// settle follows each arrival. The source takes back what has been dropped by then before it deals the next round.
func (p *places) settle() {
	p.free, p.dropped = append(p.free, p.dropped...), p.dropped[:0]
	slices.Sort(p.free)
}

// use notes that the reader has taken a round.
func (p *places) use(now time.Time) {
	p.used[p.seen%slowRounds] = now
	p.seen++
}

// took notes for how many intervals the reader was busy. A stall counts as two, since it is no sign of a slow reader.
func (p *places) took(intervals float64) { p.busy[p.seen%slowRounds] = min(intervals, 2) }

// keepsUp reports whether the reader's latest rounds took about an interval each, or less.
func (p *places) keepsUp() bool {
	sum := 0.0
	for _, intervals := range p.busy {
		sum += intervals
	}
	return sum <= 1.125*slowRounds
}

func (p *places) tooEarly(place int, now time.Time) bool {
	oldest, most := p.used[p.seen%slowRounds], mostEarly
	if !p.keepsUp() {
		most = mostEarlyIfSlow
	}
	return (place-p.seen)*p.count > most && (oldest.IsZero() || now.Sub(oldest) < core.Validity)
}
