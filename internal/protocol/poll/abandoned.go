package poll

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/seal"
)

// A poll that ends early frees its places, but its replies still come, and must be read. A client that
// starts the next at once could so fill the socket, and cost the node its draws. So a query that is
// given up keeps its place for a round trip, and polls that are too short to wait for one get fewer such.
//
// One client can use all those up. So while they leave no room, a poll still starts if its client holds
// no more than an even share.

const (
	// mostAbandoned is how many queries may have been given up when a short poll starts, and the largest share.
	mostAbandoned = maxPlaces / 4
	// sharedPlaces are divided evenly among the processes that hold any, and then among each one's clients.
	// The rest are left to polls that wait for their replies.
	sharedPlaces = maxPlaces - mostAbandoned
	// While some of those are free, a client may hold spareShares.
	spareShares = 8
	// mostHeld bounds them all, since those who come first take their shares before the rest are counted.
	mostHeld = 2 * maxPlaces
)

// Owner is who has asked for a poll.
type Owner struct {
	// Process is empty for the node's own.
	Process string
	// Client is any value that tells the process's clients apart.
	Client any
	// User tells the client's schedules apart, and from its calls. It is nil for nameless ones.
	User any
	// First says that the client has never asked before.
	First bool
}

// process has the places of each of its clients. First polls are counted apart, so that
// code which makes a new client for each poll does not shrink the shares of the clients that are kept.
type process struct{ first, later map[any]int }

func (p process) rivalsOf(o Owner) map[any]int {
	if o.First {
		return p.first
	}
	return p.later
}

// holdings has each owner's places: those of its open polls, and of the queries that it has lately given up.
type holdings struct {
	byProcess map[string]process
	// lapses has the queries that were given up, the soonest to lapse first, and abandoned is their sum.
	lapses    []lapse
	abandoned int
}

type lapse struct {
	at      time.Duration
	owner   Owner
	queries int
}

// add changes an owner's places, and forgets one that has none.
func (h *holdings) add(o Owner, places int) {
	p, known := h.byProcess[o.Process]
	if !known {
		p = process{map[any]int{}, map[any]int{}}
		h.byProcess[o.Process] = p
	}
	clients := p.rivalsOf(o)
	if clients[o.Client] += places; clients[o.Client] == 0 {
		delete(clients, o.Client)
	}
	if len(p.first)+len(p.later) == 0 {
		delete(h.byProcess, o.Process)
	}
}

// expire frees the places of the queries that were sent over a round trip ago.
func (h *holdings) expire(now time.Duration) {
	for ; len(h.lapses) > 0 && h.lapses[0].at <= now; h.lapses = h.lapses[1:] {
		h.add(h.lapses[0].owner, -h.lapses[0].queries)
		h.abandoned -= h.lapses[0].queries
	}
}

// withinShare reports whether an owner would hold at most so many even shares with some more places.
func (h *holdings) withinShare(o Owner, places, shares int) bool {
	p, known := h.byProcess[o.Process]
	own := p.rivalsOf(o)
	processes, clients := len(h.byProcess), len(own)
	if !known {
		processes++
	}
	if own[o.Client] == 0 {
		clients++
	}
	return own[o.Client]+places <= min(shares*(sharedPlaces/processes/clients), mostAbandoned)
}

// fits reports whether a poll may start.
func (c *caller) fits(now time.Duration, r *Request) bool {
	c.held.expire(now)
	open, abandoned := c.places+r.Places, c.held.abandoned
	if open > maxPlaces || open+abandoned > mostHeld {
		return false
	}
	crowded := open+abandoned > maxPlaces || r.Timeout < longestPatience && abandoned >= mostAbandoned
	return !crowded || c.held.withinShare(r.Owner, r.Places, 1) || open+abandoned <= sharedPlaces && c.held.withinShare(r.Owner, r.Places, spareShares)
}

// ended times a poll and frees its places, but for its queries that have had no reply.
func (c *Core) ended(now time.Duration, p *Poll) {
	c.Durations.add(now - p.began)
	p.share = seal.Share{}
	p.cohort.open--
	h, queries := &c.held, len(p.Ballots)-len(p.Settled)
	h.add(p.request.Owner, queries-p.request.Places)
	if queries == 0 {
		return
	}
	given := lapse{p.began + longestPatience, p.request.Owner, queries}
	at, _ := slices.BinarySearchFunc(h.lapses, given, func(a, b lapse) int { return cmp.Compare(a.at, b.at) })
	h.lapses, h.abandoned = slices.Insert(h.lapses, at, given), h.abandoned+queries
}
