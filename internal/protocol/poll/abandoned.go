package poll

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/limit"
)

// A poll that ends early frees its places, but its replies still come, and must be read. A client that
// starts the next at once could so fill the socket, and cost the node its draws. So a query that is
// given up keeps its place for a round trip, and polls that are too short to wait for one get fewer such.
// One client can use all those up, so beyond them each has a small reserve that no other can touch.

const (
	// mostAbandoned is how many of those there may be when a short poll starts.
	mostAbandoned = maxPlaces / 4
	// They are counted by the gathering in which they were sent.
	abandonedSpans = longestPatience/GatherTime + 2
	// A client's reserve is reserveRate places a second, five times what a voter needs. All together have those of mostReserves.
	reserveRate, reserveBurst, mostReserves = 400, 100, 8
)

// Reserve is what one client may ask while queries that were given up leave no room. Its zero value is full.
type Reserve struct{ places limit.Bucket }

// has reports whether any is left of the reserves of so many clients.
func (r *Reserve) has(now time.Duration, clients int) bool {
	if r.places == (limit.Bucket{}) {
		r.places = limit.NewBucket(now, float64(clients*reserveRate), clients*reserveBurst)
	}
	return r.places.Has(now)
}

func (r *Reserve) spend(now time.Duration, places int) {
	for range places {
		r.places.Spend(now)
	}
}

// crowded reports whether the queries that were given up leave no room for a poll.
func (c *caller) crowded(now time.Duration, r *Request) bool {
	abandoned := c.abandoned.count(now)
	return c.places+abandoned+r.Places > maxPlaces || r.Timeout < longestPatience && abandoned >= mostAbandoned
}

type abandoned [abandonedSpans]struct {
	// from is when the gathering began.
	from    time.Duration
	queries int
}

// add counts the queries of a poll that have had no reply.
func (a *abandoned) add(p *Poll) {
	cell, from := &a[uint64(p.began/GatherTime)%uint64(len(a))], p.began.Truncate(GatherTime)
	if from > cell.from || cell.queries == 0 {
		cell.from, cell.queries = from, 0
	}
	if from == cell.from {
		cell.queries += len(p.Ballots) - len(p.Settled) - len(p.unchecked)
	}
}

// count returns how many of the queries were sent within a round trip.
func (a *abandoned) count(now time.Duration) (queries int) {
	for _, cell := range a {
		if cell.from+longestPatience > now {
			queries += cell.queries
		}
	}
	return queries
}
