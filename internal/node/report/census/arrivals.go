package census

import (
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

const (
	// A prefix has appeared for Lately, and is new for NewFor, give or take the tenth of that time which is under way.
	Lately, NewFor = 10 * time.Minute, time.Hour
	// maxArrivals bounds the prefixes kept for one tenth.
	maxArrivals = 1024
	// After maxHalvings those stand for more prefixes than any memory holds.
	maxHalvings = 15
)

// arrivals remembers which prefixes appeared within a span of time.
//
// Ghosts can name any number. A filter would fill up and call every prefix new, and a
// queue would push the real ones out. So a cohort that overflows keeps a secret half of
// its prefixes, each of which then stands for two: ghosts add noise, but no bias.
type arrivals struct {
	span    time.Duration
	cohorts [10]cohort
}

type cohort struct {
	nth      int
	halvings uint8
	sorted   []prefixID
}

// A novelty is zero for an old prefix, and else one more than its cohort's halvings.
type novelty uint8

// weight returns how many new prefixes one stands for.
func (n novelty) weight() float64 { return float64(int(1) << n >> 1) }

func (a *arrivals) nth(now core.Instant) int {
	return int(now / (a.span / time.Duration(len(a.cohorts))))
}

func (a *arrivals) add(now core.Instant, id prefixID) {
	nth := a.nth(now)
	c := &a.cohorts[nth%len(a.cohorts)]
	if c.nth != nth {
		*c = cohort{nth: nth}
	}
	if len(c.sorted) == maxArrivals && c.halvings < maxHalvings {
		c.halvings++
		c.sorted = slices.DeleteFunc(c.sorted, func(id prefixID) bool { return !c.keeps(id) })
	}
	i, known := slices.BinarySearch(c.sorted, id)
	if !known && c.keeps(id) && len(c.sorted) < maxArrivals {
		c.sorted = slices.Insert(c.sorted, i, id)
	}
}

func (c *cohort) keeps(id prefixID) bool { return id <= math.MaxUint32>>c.halvings }

func (a *arrivals) novelty(now core.Instant, id prefixID) (least novelty) {
	for i := range a.cohorts {
		c := &a.cohorts[i]
		_, found := slices.BinarySearch(c.sorted, id)
		recent := a.nth(now)-c.nth < len(a.cohorts)
		if n := novelty(c.halvings + 1); found && recent && (least == 0 || n < least) {
			least = n
		}
	}
	return least
}
