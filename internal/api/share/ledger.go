// Package share divides an HTTP server among its clients, so that none can lock
// out another or exhaust the server's memory, by malice or by a bug.
//
// Connections, calls, streams and the bytes of large replies are each bounded. At
// a bound the newcomer is let in, and the client that holds the most gives way.
// So stalling earns nothing, and no timeout has to guess who is stalling.
//
// A client is a process on a Unix socket in Linux, and an IP address over TCP.
package share

import (
	"cmp"
	"slices"
	"sync"
)

// Limits are totals for all clients.
type Limits struct {
	Connections int
	// Calls includes the streams.
	Calls int
	// Streams must be less than Connections and Calls, since a stream is never
	// ended for their sake.
	Streams int
	// ReplyBytes is for large replies that have been built and not yet sent.
	ReplyBytes int
}

// Usage describes a Ledger.
type Usage struct {
	Connections, Streams int
	// Evictions counts the connections that were closed to make room.
	Evictions uint64
}

// Ledger records who holds what. It is safe for concurrent use.
type Ledger struct {
	// building admits one builder of a large reply at a time.
	building turn

	mu                                   sync.Mutex
	clients                              map[string]*client
	connections, calls, streams, replies pool
	evictions                            uint64
}

// client lasts as long as its connections.
type client struct {
	name        string
	connections int
	// held is the result of pool.total.
	held holding
	// sending admits one of its large replies at a time.
	sending turn
}

// NewLedger returns a ledger with no clients.
func NewLedger(limits Limits) *Ledger {
	return &Ledger{
		building:    newTurn(),
		clients:     map[string]*client{},
		connections: pool{limit: limits.Connections},
		calls:       pool{limit: limits.Calls},
		streams:     pool{limit: limits.Streams},
		replies:     pool{limit: limits.ReplyBytes},
	}
}

// Usage reports what is held now.
func (l *Ledger) Usage() Usage {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Usage{Connections: l.connections.used, Streams: l.streams.used, Evictions: l.evictions}
}

// take adds a hold to a pool, and closes other connections until it fits. Their
// holds are written off at once, since their goroutines end when they next run.
func (l *Ledger) take(p *pool, h *hold) {
	var victims []*Conn
	l.mu.Lock()
	if !h.conn.gone {
		p.add(h)
	}
	for p.used > p.limit {
		victim := p.greediest(func(other *hold) bool { return other != h && other.streams == 0 })
		victims = append(victims, cmp.Or(victim, h).conn)
		l.forget(cmp.Or(victim, h).conn)
		l.evictions++
	}
	l.mu.Unlock()
	for _, victim := range victims {
		_ = victim.Conn.Close() // its client will see any failure
	}
}

func (l *Ledger) release(p *pool, h *hold) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p.remove(func(other *hold) bool { return other == h })
}

// forget releases all that a connection holds. The caller holds mu.
func (l *Ledger) forget(c *Conn) {
	if c.gone {
		return
	}
	c.gone = true
	for _, p := range []*pool{&l.connections, &l.calls, &l.streams, &l.replies} {
		p.remove(func(h *hold) bool { return h.conn == c })
	}
	c.client.connections--
	if c.client.connections == 0 {
		delete(l.clients, c.client.name)
	}
}

// hold is a part of a pool that a connection uses.
type hold struct {
	conn *Conn
	size int
	// streams counts the streams that need this hold, and so protect it.
	streams int
	// call is set in the pool of streams.
	call *Call
}

// pool is one bounded resource. It is small enough to be searched.
type pool struct {
	limit, used int
	// holds has the one that has made no progress for longest first.
	holds []*hold
}

func (p *pool) add(h *hold) { p.holds, p.used = append(p.holds, h), p.used+h.size }

func (p *pool) remove(match func(*hold) bool) {
	p.holds = slices.DeleteFunc(p.holds, func(h *hold) bool {
		if !match(h) {
			return false
		}
		p.used -= h.size
		return true
	})
}

// renew moves a hold to the end, if it is in the pool.
func (p *pool) renew(h *hold) {
	if i := slices.Index(p.holds, h); i >= 0 {
		p.holds = append(slices.Delete(p.holds, i, i+1), h)
	}
}

// greediest returns the stalest hold of the largest connection of the largest client,
// counting only eligible holds. It returns nil if there is none. A client's connections
// with a call and those without count apart, so that a flood of either spares the other.
func (p *pool) greediest(eligible func(*hold) bool) (worst *hold) {
	p.total(eligible)
	for _, h := range p.holds {
		if eligible(h) && (worst == nil || h.conn.compare(worst.conn) > 0) {
			worst = h
		}
	}
	return worst
}

func (c *Conn) compare(other *Conn) int {
	return cmp.Or(c.client.held.all()-other.client.held.all(), *c.heldByItsKind()-*other.heldByItsKind(), c.held-other.held)
}

// holding is what a client holds through its connections that have a call, and through the rest.
type holding struct{ calling, quiet int }

func (h holding) all() int { return h.calling + h.quiet }

func (c *Conn) heldByItsKind() *int {
	if c.calls > 0 {
		return &c.client.held.calling
	}
	return &c.client.held.quiet
}

// total sums the eligible holds into the held of their connections and clients.
func (p *pool) total(eligible func(*hold) bool) {
	for _, h := range p.holds {
		h.conn.held, h.conn.client.held = 0, holding{}
	}
	for _, h := range p.holds {
		if eligible(h) {
			h.conn.held += h.size
			*h.conn.heldByItsKind() += h.size
		}
	}
}
