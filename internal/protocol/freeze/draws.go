package freeze

import (
	"math/rand/v2"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

const (
	// keptEach random draws are kept of each of the last keptSeconds.
	keptEach, keptSeconds = mostWitnesses, 12
	// The draws of the latestSeconds, the present one included, are no witnesses. They may follow the freeze.
	latestSeconds = 2
	// Attackers in 14% of the draws are half of mostWitnesses once in 33,000 checks, and in 10% once in a million.
	mostWitnesses = 24
)

// draws files winners by the second of their challenge, so a peer gains nothing by when it answers.
type draws struct {
	seconds [keptSeconds]second
	// Challenges from before from are left out.
	from time.Duration
	// first counts the witnesses since the list was last empty, up to a full set, whose last second ends at covered.
	// newest is the latest challenge.
	first           int
	covered, newest time.Duration
}

type second struct {
	number     int64
	all, ahead int
	kept       [keptEach]witness
}

type witness struct {
	host prefix.Host
	// lead is how many ticks its clock was ahead of the node's at most, if it stated one.
	lead   int32
	stated bool
}

func (d *draws) at(number int64) *second {
	s := &d.seconds[uint64(number)%keptSeconds]
	if s.number != number {
		*s = second{number: number}
	}
	return s
}

func (d *draws) add(sent time.Duration, w witness, ahead bool, random *rand.Rand) {
	if sent < d.from {
		return
	}
	s := d.at(int64(sent / time.Second))
	place := s.all
	if sent > d.newest+(keptSeconds-latestSeconds)*time.Second {
		d.first = 0
	}
	if d.newest = max(d.newest, sent); d.first < mostWitnesses && place < keptEach {
		d.first, d.covered = d.first+1, max(d.covered, time.Duration(s.number+1)*time.Second)
	}
	if s.all++; place >= keptEach {
		place = random.IntN(s.all)
	}
	if place < keptEach {
		s.kept[place] = w
	}
	if ahead {
		s.ahead++
	}
}

// latest counts the draws of the latestSeconds, and those among them that were ahead.
func (d *draws) latest(now time.Duration) (all, ahead int) {
	for ago := range int64(latestSeconds) {
		s := d.at(int64(now/time.Second) - ago)
		all, ahead = all+s.all, ahead+s.ahead
	}
	return all, ahead
}

// witnesses appends the oldest to an empty list.
func (d *draws) witnesses(now time.Duration, list []witness) []witness {
	for ago := int64(keptSeconds - 1); ago >= latestSeconds; ago-- {
		s := d.at(int64(now/time.Second) - ago)
		list = append(list, s.kept[:min(s.all, keptEach, mostWitnesses-len(list))]...)
	}
	return list
}
