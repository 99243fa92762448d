package census

import (
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
)

const (
	// Lately is for how long a prefix is new, give or take the minute that is under way.
	Lately = 10 * time.Minute
	// maxArrivals bounds the prefixes kept for one minute.
	maxArrivals = 1024
	// After maxHalvings a prefix's weight still fits 16 bits.
	maxHalvings = 15
)

// arrivals remembers which prefixes appeared lately.
//
// Ghosts can name any number. A filter would fill up and call every prefix new, and a
// queue would push the real ones out. So a minute that overflows keeps a secret half of
// its prefixes, each of which then stands for two: ghosts add noise, but no bias.
type arrivals [Lately / time.Minute]cohort

type cohort struct {
	minute   int
	halvings int
	sorted   []prefixID
}

func (a *arrivals) add(now core.Instant, id prefixID) {
	minute := int(now / time.Minute)
	c := &a[minute%len(a)]
	if c.minute != minute {
		*c = cohort{minute: minute}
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

// weight returns how many new prefixes this one stands for.
func (a *arrivals) weight(now core.Instant, id prefixID) (weight uint16) {
	for i := range a {
		c := &a[i]
		_, found := slices.BinarySearch(c.sorted, id)
		recent := int(now/time.Minute)-c.minute < len(a)
		if !found || !recent {
			continue
		}
		if w := uint16(1) << c.halvings; weight == 0 || w < weight {
			weight = w
		}
	}
	return weight
}
