package poll

import "time"

// A poll that ends early frees its places, but its replies still come, and must be read. A client that
// starts the next at once could so fill the socket, and cost the node its draws. So a query that is
// given up keeps its place for a round trip, and polls that are too short to wait for one get fewer such.

const (
	// mostAbandoned is how many of those there may be when a short poll starts.
	mostAbandoned = maxPlaces / 4
	// They are counted by the gathering in which they were sent.
	abandonedSpans = longestPatience/GatherTime + 2
)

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
