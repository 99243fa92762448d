package server

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// room bounds something that clients hold, such as connections or streams. When it is full, the
// client that has kept the server waiting longest is hung up on, if that is over patience.
// So a client that stalls locks nobody out, and one that is merely paused loses nothing
// while there is room.
type room struct {
	// size is for all occupants, and share for those of one process.
	size, share int
	patience    time.Duration
	// reserve is how many places a process that holds over half must leave free.
	reserve int
	// graded has every process leave free the same part of what it holds as one with a whole share does. So several greedy ones leave room too.
	graded bool
	// endless says that its occupants never leave by themselves. One that is queued behind its process's unread replies then counts as stalled too.
	endless bool
	// haste, unless it is zero, replaces patience when a few strangers' connections would keep another's waiting.
	// That takes a crowd that has lasted: a burst of sound clients is through within patience.
	haste time.Duration

	mu sync.Mutex
	// occupants and held give places by occupant and by process, and taken is their sum.
	occupants map[*occupant]int
	held      map[string]int
	taken     int
	// turns let one occupant of a process wait at a time, so that one with many is not ahead of the others.
	turns     map[line]*turn
	evictions uint64
	// freed, unless it is nil, is closed when an occupant next leaves.
	freed chan struct{}
	jam   jam
}

// jam is how long occupants have lately waited for places. It grows while any does, and shrinks as fast while none does.
type jam struct {
	waiting int
	lasted  time.Duration
	at      time.Time
}

// jammed changes the count of waiting occupants, and reports whether the jam has outlasted patience. The caller holds the lock.
func (r *room) jammed(change int) bool {
	j, now := &r.jam, time.Now()
	if j.waiting > 0 {
		j.lasted = min(j.lasted+now.Sub(j.at), 2*r.patience)
	} else {
		j.lasted = max(j.lasted-now.Sub(j.at), 0)
	}
	j.waiting, j.at = j.waiting+change, now
	return j.lasted > r.patience
}

func (r *room) noteWaiting(change int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.jammed(change)
}

func newRoom(size, share int, patience time.Duration) *room {
	return &room{size: size, share: share, patience: patience, occupants: map[*occupant]int{}, held: map[string]int{}, turns: map[line]*turn{}}
}

// line keeps a process's occupants with grace apart from its others, since they wait longer.
type line struct {
	process string
	patient bool
}

// turn is kept while any occupant wants it.
type turn struct {
	taken  chan struct{}
	wanted int
	// since is when its present holder began to wait for places, counted from epoch, or zero.
	since atomic.Int64
}

// occupant is a connection or a call.
type occupant struct {
	conn *conn
	// waitingSince is when the server began to wait for the client, counted from epoch, or zero.
	waitingSince atomic.Int64
	// queuedSince is the same for a wait behind other calls of its process.
	queuedSince atomic.Int64
	// grace is how much longer it may stall before another such occupant of its own process displaces it.
	grace atomic.Int64
	// stay, unless it is zero, is how long it needs its places. From until on they go to whoever lacks room.
	stay  time.Duration
	until time.Time
}

func (g *occupant) queued(busy int, since int64) {
	g.queuedSince.Store(since)
	g.conn.mark(busy, since)
}

var epoch = time.Now().Add(-time.Second)

// enter reports whether the occupant has got a place, or had one.
func (r *room) enter(g *occupant) bool { return r.take(g, 1) }

// take is enter for so many places.
func (r *room) take(g *occupant, places int) bool {
	for {
		switch victim, admitted := r.admit(g, places); {
		case victim != nil:
			_ = victim.conn.Close() // its client will see any failure
		case admitted || !r.endStays():
			return admitted
		}
	}
}

// endStays removes the occupants whose stay is over, and reports whether there were any.
func (r *room) endStays() (ended bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	for g := range r.occupants {
		if g.stay > 0 && !now.Before(g.until) {
			r.free(g)
			ended = true
		}
	}
	return ended
}

// retryIn returns how soon a place may be had although no occupant has left.
func (r *room) retryIn() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	soonest := cmp.Or(r.haste, r.patience)
	for g := range r.occupants {
		if g.stay > 0 {
			soonest = min(soonest, time.Until(g.until))
		}
	}
	return soonest
}

// admit gives the occupant its places, or else removes one that has stalled, if there is any.
func (r *room) admit(g *occupant, places int) (victim *occupant, admitted bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.occupants[g] > 0 {
		return nil, true
	}
	process := g.conn.process
	hasMost := r.held[process] > r.size/2
	hasShare := r.held[process]+places > r.share || hasMost && r.taken+places > r.size-r.reserve
	spared := 0
	if r.graded {
		spared = (r.held[process] + places) * (r.size - r.share) / r.share
	}
	if r.taken+places+spared <= r.size && !hasShare {
		if r.occupants[g] = places; g.stay > 0 {
			g.until = time.Now().Add(g.stay)
		}
		r.held[process] += places
		r.taken += places
		return nil, true
	}
	// A process that holds most places would otherwise close others' connections between their calls.
	ownOnly := hasShare || hasMost
	oldest, hasty := int64(time.Since(epoch)-r.patience), !ownOnly && r.haste > 0 && r.jammed(0)
	for other := range r.occupants {
		since, own := other.waitingSince.Load(), other.conn.process == process
		if r.endless {
			since = cmp.Or(since, other.queuedSince.Load())
		}
		// To hang up on the occupant's own connection would make room for nobody.
		if since == 0 || ownOnly && !own || other.conn == g.conn {
			continue
		}
		if own && g.grace.Load() > 0 {
			since += other.grace.Load()
		}
		if hasty && r.hurries(other) {
			since -= int64(r.patience - r.haste)
		}
		if since < oldest && !other.conn.unheard() {
			victim, oldest = other, since
		}
	}
	if victim != nil {
		r.remove(victim)
		r.evictions++
	}
	return victim, false
}

// hurries reports whether an occupant must give way after haste. The only connection of a host is
// spared while the hosts that have several hold most places, and so is one that is owed its reply.
func (r *room) hurries(g *occupant) bool {
	return (r.held[g.conn.process] > 1 || len(r.held) > r.size/2) &&
		(!g.conn.asked.Load() || g.conn.written.Load() > 0)
}

// await is take, but waits for the places until ctx ends.
func (r *room) await(ctx context.Context, g *occupant, places int) bool {
	in := line{g.conn.process, g.grace.Load() > 0}
	own := r.wantTurn(in, 1)
	defer r.wantTurn(in, -1)
	// To queue behind its own calls is to wait for the client.
	g.queued(-1, int64(time.Since(epoch)))
	select {
	case own.taken <- struct{}{}:
		g.queued(1, 0)
		own.since.Store(int64(time.Since(epoch)))
		defer func() { own.since.Store(0); <-own.taken }()
	case <-ctx.Done():
		g.queued(1, 0)
		return false
	}
	r.noteWaiting(1)
	defer r.noteWaiting(-1)
	for freed := r.nextFreed(); r.givesWay(in) || !r.take(g, places); freed = r.nextFreed() {
		select {
		case <-freed:
		case <-time.After(r.retryIn()):
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// givesWay reports whether the head of a patient line must let that of its process's other line go first, which has waited longer.
// Left to race for each place that comes free, the same one can lose every time.
func (r *room) givesWay(in line) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	other := r.turns[line{in.process, false}]
	if !in.patient || other == nil {
		return false
	}
	since := other.since.Load()
	return since != 0 && since < r.turns[in].since.Load()
}

func (r *room) wantTurn(in line, change int) *turn {
	r.mu.Lock()
	defer r.mu.Unlock()
	own := r.turns[in]
	if own == nil {
		own = &turn{taken: make(chan struct{}, 1)}
		r.turns[in] = own
	}
	if own.wanted += change; own.wanted == 0 {
		delete(r.turns, in)
	}
	return own
}

func (r *room) nextFreed() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.freed == nil {
		r.freed = make(chan struct{})
	}
	return r.freed
}

// leave does nothing for an occupant that has no place.
func (r *room) leave(g *occupant) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.occupants[g] > 0 {
		r.free(g)
	}
}

// free removes an occupant, and tells those that wait.
func (r *room) free(g *occupant) {
	r.remove(g)
	if r.freed != nil {
		close(r.freed)
		r.freed = nil
	}
}

func (r *room) remove(g *occupant) {
	r.held[g.conn.process] -= r.occupants[g]
	r.taken -= r.occupants[g]
	delete(r.occupants, g)
	if r.held[g.conn.process] == 0 {
		delete(r.held, g.conn.process)
	}
}

// crowdedBy reports whether the room is full for a process that has a sixteenth of it.
func (r *room) crowdedBy(process string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.taken >= r.size && r.held[process] >= r.size/16 || r.taken >= r.size-r.reserve && r.held[process] > r.size/2
}

func (r *room) heldBy(process string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.held[process]
}

func (r *room) usage() (occupants int, evictions uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.occupants), r.evictions
}
