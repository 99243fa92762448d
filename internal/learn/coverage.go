package learn

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// sliceTips is what a slice is cut to hold: most of a packet.
	sliceTips = 320
	// The crawl is complete when at most one bucket in missingRatio is not known.
	missingRatio = 32
)

// coverage says which buckets a crawl still has to fetch.
//
// Buckets are all about equally full. So a list tells the size of its sender's whole
// memory, and one that tells of much less than the others, or than the node requires,
// leaves its buckets open.
type coverage struct {
	// sizes holds, for each bucket, the largest size that an audited list of it has told of.
	sizes [wire.Buckets]int32
	// held says until when each bucket is left to a pull that is under way.
	held   [wire.Buckets]time.Duration
	cursor uint8
}

func newCoverage(now time.Duration) (c coverage) {
	c.hold(wire.Slice{Count: wire.Buckets}, now)
	return c
}

func (c *coverage) hold(s wire.Slice, until time.Duration) {
	for i := range s.Width() {
		c.held[s.First+uint8(i)] = until
	}
}

// within returns the tips that lie in a slice, the part of it that they fill, and the size of the
// sender's whole memory by that part. A list that ends early does so inside the last bucket that it names.
func within(asked wire.Slice, tips []tip, rules *prefix.Rules, early bool) (_ []tip, filled wire.Slice, size int) {
	var named [wire.Buckets]int
	last := 0
	tips = slices.DeleteFunc(tips, func(t tip) bool {
		at := int(Bucket(rules, t.host) - asked.First)
		if at < asked.Width() {
			named[at], last = named[at]+1, max(last, at)
		}
		return at >= asked.Width()
	})
	if size = len(tips); early {
		asked.Count, size = uint16(last), size-named[last]
	}
	return tips, asked, size * wire.Buckets / max(asked.Width(), 1)
}

func (c *coverage) cover(s wire.Slice, size int) {
	for i := range s.Width() {
		b := s.First + uint8(i)
		c.sizes[b] = max(c.sizes[b], int32(size))
	}
}

// typicalSize is the mean of the sizes that could meet the requirement, or zero.
func (c *coverage) typicalSize(required float64) int {
	sum, count := 0, 0
	for _, size := range c.sizes {
		if float64(size) >= 0.9*required {
			sum, count = sum+int(size), count+1
		}
	}
	return sum / max(count, 1)
}

// fullSize is the least size that makes a list full, and its buckets known.
func (c *coverage) fullSize(required float64) int {
	return max(1, int(0.9*required), c.typicalSize(required)*4/5)
}

func (c *coverage) complete(required float64) bool {
	full, missing := c.fullSize(required), 0
	for _, size := range c.sizes {
		if int(size) < full {
			missing++
		}
	}
	return missing <= wire.Buckets/missingRatio
}

// width returns how many buckets to ask for at once. A peer sends what fits, so
// too many cost less than too few.
func (c *coverage) width(required float64, remembered int) int {
	return min(max(wire.Buckets*sliceTips/max(c.typicalSize(required), remembered, int(required), 1), 1), wire.Buckets)
}

func (c *coverage) open(b uint8, full int, now time.Duration) bool {
	return int(c.sizes[b]) < full && now >= c.held[b]
}

func (c *coverage) anyOpen(now time.Duration, required float64) bool {
	full := c.fullSize(required)
	for b := range wire.Buckets {
		if c.open(uint8(b), full, now) {
			return true
		}
	}
	return false
}

// nextSlice returns the next run of open buckets, which may be empty.
func (c *coverage) nextSlice(now time.Duration, required float64, remembered int) wire.Slice {
	full, width := c.fullSize(required), c.width(required, remembered)
	for n := 0; n < wire.Buckets && !c.open(c.cursor, full, now); n++ {
		c.cursor++
	}
	s := wire.Slice{First: c.cursor}
	for ; s.Width() < width && c.open(c.cursor, full, now); c.cursor++ {
		s.Count++
	}
	return s
}
