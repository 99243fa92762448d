package server

import (
	"context"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"
)

// room bounds something that clients hold, such as connections or streams. When it is full, the
// client that has kept the server waiting longest is hung up on, if that is over patience.
// So a client that stalls locks nobody out, and one that is merely paused loses nothing
// while there is room.
type room struct {
	// size is for all guests, and share for those of one process.
	size, share int
	patience    time.Duration
	// reserve is how many places a process that holds over half must leave free.
	reserve int
	// turns let one guest of a process wait at a time, so that one with many is not ahead of the others.
	turns [32]chan struct{}

	mu        sync.Mutex
	guests    map[*guest]bool
	held      map[string]int
	evictions uint64
	// freed, unless it is nil, is closed when a guest next leaves.
	freed chan struct{}
}

func newRoom(size, share int, patience time.Duration) *room {
	r := &room{size: size, share: share, patience: patience, guests: map[*guest]bool{}, held: map[string]int{}}
	for i := range r.turns {
		r.turns[i] = make(chan struct{}, 1)
	}
	return r
}

// guest is a connection or a call.
type guest struct {
	conn *conn
	// waitingSince is when the server began to wait for the client, counted from epoch, or zero.
	waitingSince atomic.Int64
}

var epoch = time.Now().Add(-time.Second)

// enter reports whether the guest has got a place.
func (r *room) enter(g *guest) bool {
	r.mu.Lock()
	victim, admitted := r.makeRoom(g.conn.process)
	if admitted {
		r.guests[g] = true
		r.held[g.conn.process]++
	}
	r.mu.Unlock()
	if victim != nil {
		_ = victim.conn.Close() // its client will see any failure
	}
	return admitted
}

func (r *room) makeRoom(process string) (victim *guest, ok bool) {
	hasShare := r.held[process] >= r.share || r.held[process] > r.size/2 && len(r.guests) >= r.size-r.reserve
	if len(r.guests) < r.size && !hasShare {
		return nil, true
	}
	// A process that holds most places would otherwise close others' connections between their calls.
	ownOnly := hasShare || r.held[process] > r.size/2
	oldest := int64(time.Since(epoch) - r.patience)
	for g := range r.guests {
		if since := g.waitingSince.Load(); since != 0 && since < oldest && (!ownOnly || g.conn.process == process) {
			victim, oldest = g, since
		}
	}
	if victim == nil {
		return nil, false
	}
	r.remove(victim)
	r.evictions++
	return victim, true
}

// await is enter, but waits for a place until ctx ends.
func (r *room) await(ctx context.Context, g *guest) bool {
	turn := r.turns[crc32.ChecksumIEEE([]byte(g.conn.process))%uint32(len(r.turns))]
	// To queue behind its own calls is to wait for the client.
	g.conn.waitingSince.Store(int64(time.Since(epoch)))
	select {
	case turn <- struct{}{}:
		g.conn.waitingSince.Store(0)
		defer func() { <-turn }()
	case <-ctx.Done():
		return false
	}
	for freed := r.nextFreed(); !r.enter(g); freed = r.nextFreed() {
		select {
		case <-freed:
		case <-time.After(r.patience):
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (r *room) nextFreed() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.freed == nil {
		r.freed = make(chan struct{})
	}
	return r.freed
}

// leave does nothing for a guest that has no place.
func (r *room) leave(g *guest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.guests[g] {
		return
	}
	r.remove(g)
	if r.freed != nil {
		close(r.freed)
		r.freed = nil
	}
}

func (r *room) remove(g *guest) {
	delete(r.guests, g)
	r.held[g.conn.process]--
	if r.held[g.conn.process] == 0 {
		delete(r.held, g.conn.process)
	}
}

// crowdedBy reports whether the room is full for a process that has a sixteenth of it.
func (r *room) crowdedBy(process string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	held := r.held[process]
	return len(r.guests) >= r.size && held >= r.size/16 || len(r.guests) >= r.size-r.reserve && held > r.size/2
}

func (r *room) heldBy(process string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.held[process]
}

func (r *room) usage() (guests int, evictions uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.guests), r.evictions
}
