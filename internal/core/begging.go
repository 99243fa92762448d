package core

import (
	"time"

	"github.com/tessellate/peersample/internal/prefix"
)

const (
	// A node begs when it has not been seated for begAfter. A seating can fail
	// after its challenge, so it also begs when the one before is begAfterTwo old.
	begAfter    = 45 * time.Second
	begAfterTwo = 75 * time.Second
	// After begLimit of begging in vain it begs of one peer in begOdds.
	begLimit = 10 * time.Minute
	begOdds  = 20
	// firstBeg is how long a newcomer waits for its first seating.
	firstBeg = 30 * time.Second
)

// beggar notices that the node is sampled too seldom, as happens by chance in a
// crowded prefix.
type beggar struct {
	// seatings holds the times of the last two, the latest first.
	seatings   [2]Instant
	lastSeater prefix.Host
	lastSeated Instant
}

func (c *Core) noteSeating(by prefix.Host) {
	// A retried challenge is the same seating.
	if by != c.lastSeater {
		c.seatings[1] = c.seatings[0]
	}
	c.seatings[0], c.lastSeated, c.lastSeater = c.now, c.now, by
}

// hungry reports whether to beg of one more peer. A node that does not serve yet
// may be in a network that does not either, and then nobody has a seat to give.
func (c *Core) hungry() bool {
	hunger := min(c.now-c.offerAt, max(c.now-c.seatings[0]-begAfter, c.now-c.seatings[1]-begAfterTwo))
	return hunger > 0 && (c.phase == serving && hunger < begLimit || c.random.IntN(begOdds) == 0)
}
