package poll

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/protocol/limit"
)

// A poll that ends early frees its places, but its replies still come, and must be read. A client that
// starts the next at once could so fill the socket, and cost the node its draws. So a query that is
// given up keeps its place for a round trip, and polls that are too short to wait for one get fewer such.
// One client can use all those up, so beyond them each has a small reserve that no other can touch.
// One process can be a crowd of new clients and use up what all of those may have, so each process has a reserve too.

const (
	// mostAbandoned is how many of those there may be when a short poll starts.
	mostAbandoned = maxPlaces / 4
	// They are counted by the gathering in which they were sent.
	abandonedSpans = longestPatience/GatherTime + 2
	// A client's reserve is reserveRate places a second, five times what a voter needs. An allowance for all has those of mostReserves.
	reserveRate, reserveBurst, mostReserves = 400, 100, 8
	// Hasty clients must leave keptForNew places of that, and the most demanding start a poll only while it has keptForModest.
	keptForNew, keptForModest = mostReserves * reserveBurst / 2, (mostReserves - 1) * reserveBurst
)

// Reserve is what one client or process may ask while queries that were given up leave no room. Its zero value is full.
type Reserve struct {
	places allowance
	// patient and hasty say that its last poll had the replies to half of its queries, or had not.
	patient, hasty bool
	// busyUntil is when it has last drawn on its reserve, plus the time that this takes to fill up again.
	busyUntil time.Duration
	// demand is the places that it had asked for at askedAt while there was no room, granted or not. They fade in about a second.
	demand  float64
	askedAt time.Duration
}

// isNew reports that nothing speaks against the client.
func (r *Reserve) isNew(now time.Duration) bool { return !r.hasty && now >= r.busyUntil }

func (r *Reserve) demandAt(now time.Duration) float64 {
	return r.demand * math.Exp(-max(now-r.askedAt, 0).Seconds())
}

// noteDemand counts a poll that needs a reserve against who asks.
func (r *Request) noteDemand(now time.Duration) {
	for _, own := range [...]*Reserve{r.Reserve, r.Process} {
		if own != nil {
			own.demand, own.askedAt = own.demandAt(now)+float64(r.Places), now
		}
	}
}

// allowance is the places of the reserves of some clients.
type allowance struct{ limit.Bucket }

// of returns the bucket, which is for so many clients.
func (a *allowance) of(now time.Duration, clients int) *allowance {
	if a.Bucket == (limit.Bucket{}) {
		a.Bucket = limit.NewBucket(now, float64(clients*reserveRate), clients*reserveBurst)
	}
	return a
}

func (a *allowance) spend(now time.Duration, places int) {
	for range places {
		a.Spend(now)
	}
}

// reserves bounds those of all clients together. One program can be any number of clients, so the bound goes
// by what each has done: no crowd of hasty or new ones can use up what the patient ones need.
type reserves struct {
	// common pays for polls as they start. Hasty and busy clients must leave half of it to new ones, and
	// as much more as their demand. A voter that has just lost its replies looks hasty too, but asks for less.
	common allowance
	// owed is what a large poll of such a client has yet to pay. At once, it would take what they must leave.
	owed      int
	owedSince time.Duration
	// patient pays for the queries that patient clients give up.
	patient allowance
}

// trusts reports whether a client may start a poll that the common allowance does not pay for.
func (all *reserves) trusts(now time.Duration, r *Reserve) bool {
	return r.patient && all.patient.of(now, mostReserves).Has(now)
}

// has reports whether a client, which may be nil, can draw on its reserve.
func (all *reserves) has(now time.Duration, r *Reserve, places int) bool {
	common := all.common.of(now, mostReserves)
	for ; all.owed > 0 && common.Left(now) > keptForModest; all.owed-- {
		common.Spend(all.owedSince)
	}
	switch {
	case r == nil || !r.places.of(now, 1).Has(now):
		return false
	case all.trusts(now, r):
		return true
	case r.isNew(now):
		return common.Has(now)
	}
	demand := int(r.demandAt(now)) + places
	return common.Left(now) >= min(keptForNew+demand+places, keptForModest) && (places <= reserveBurst || all.owed == 0)
}

// spend pays for a poll from a reserve. If that is on trust, it returns what is to pay for the queries that are given up.
func (all *reserves) spend(now time.Duration, r *Reserve, places int) (trust *allowance) {
	isNew := r.isNew(now)
	r.places.spend(now, places)
	r.busyUntil = now + time.Duration(places)*time.Second/reserveRate
	if all.trusts(now, r) {
		return &all.patient
	}
	if !isNew && places > reserveBurst {
		all.owed, all.owedSince, places = places-reserveBurst, now, reserveBurst
	}
	all.common.spend(now, places)
	return nil
}

func (c *caller) hasReserve(now time.Duration, r *Request) bool {
	return c.clients.has(now, r.Reserve, r.Places) || c.processes.has(now, r.Process, r.Places)
}

func (c *caller) spendReserve(now time.Duration, r *Request) (trust *allowance) {
	defer r.noteDemand(now)
	if c.clients.has(now, r.Reserve, r.Places) {
		return c.clients.spend(now, r.Reserve, r.Places)
	}
	return c.processes.spend(now, r.Process, r.Places)
}

// ended counts the queries of a poll that have had no reply, against the node and against who asked.
func (c *caller) ended(p *Poll) {
	queries := len(p.Ballots) - len(p.Settled) - len(p.unchecked)
	c.abandoned.add(p.began, queries)
	if p.trust != nil {
		p.trust.spend(p.began, queries)
	}
	for _, r := range [...]*Reserve{p.request.Reserve, p.request.Process} {
		if r != nil {
			r.hasty = 2*queries > len(p.Ballots)
			r.patient = !r.hasty
		}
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

func (a *abandoned) add(sent time.Duration, queries int) {
	cell, from := &a[uint64(sent/GatherTime)%uint64(len(a))], sent.Truncate(GatherTime)
	if from > cell.from || cell.queries == 0 {
		cell.from, cell.queries = from, 0
	}
	if from == cell.from {
		cell.queries += queries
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
