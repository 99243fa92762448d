package poll

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/seal"
)

// A poll that ends early frees its places, but its replies still come, and must be read. A client that starts the
// next at once could so fill the socket, and cost the node its draws. So a query that is given up keeps its place.

// AbandonedTime is for how long from its poll's start: the longest round trip.
const AbandonedTime = longestPatience

// lapse is some queries that were given up, and when their places come free.
type lapse struct {
	at      time.Duration
	queries int
}

// fits reports whether a poll with so many places may start.
func (c *caller) fits(now time.Duration, places int) bool {
	for ; len(c.lapses) > 0 && c.lapses[0].at <= now; c.lapses = c.lapses[1:] {
		c.places -= c.lapses[0].queries
	}
	return c.places+places <= maxPlaces
}

// ended times a poll and frees its places, but for its queries that have had no reply.
func (c *Core) ended(now time.Duration, p *Poll) {
	c.Durations.add(now - p.began)
	p.share = seal.Share{}
	p.cohort.open--
	given := lapse{p.began + AbandonedTime, len(p.Ballots) - len(p.Settled)}
	if c.places -= p.request.Places - given.queries; given.queries > 0 {
		at, _ := slices.BinarySearchFunc(c.lapses, given, func(a, b lapse) int { return cmp.Compare(a.at, b.at) })
		c.lapses = slices.Insert(c.lapses, at, given)
	}
}
