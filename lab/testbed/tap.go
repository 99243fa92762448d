package testbed

import (
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/check/measure"
)

// tap is the shared memory through which the emulated network reports on the
// node at one port. It costs no system call and outlives a SIGKILL. A handshake
// is published before the node sees the answer, so a host that empties the tap
// after it gets a round knows every handshake behind that round.
type tap struct {
	// tenant is written by the host: who runs at this port now.
	tenant atomic.Uint64
	// wallShift is written by the host: the error of the tenant's wall clock.
	wallShift atomic.Int64
	// honestGossip counts the honest gossip delivered at this port. The
	// attackers scale their flood by it.
	honestGossip atomic.Uint64

	// From the node. Each holds over half a minute.
	handshakes ring[handshake, [1024]handshake]
	traffic    ring[measure.Traffic, [256]measure.Traffic]
	// From the attackers. A heavy flood from forged sources makes many.
	strays ring[stray, [8192]stray]

	// The letters between the node and the lab's own processes, unless they are to have a datagram each.
	toUplink, fromUplink, toAttackers, fromAttackers mailbox
}

// tenant is a node's index in the plan, and a number that changes whenever a
// process starts or moves. The zero tenant is nobody.
type tenant struct{ node, epoch uint32 }

func (t *tap) setTenant(who tenant) { t.tenant.Store(uint64(who.epoch)<<32 | uint64(who.node)) }

func (t *tap) getTenant() tenant {
	word := t.tenant.Load()
	return tenant{node: uint32(word), epoch: uint32(word >> 32)}
}

// wallClock is the wall clock of the tenant's machine, which its clients share.
func (t *tap) wallClock() time.Time { return time.Now().Add(time.Duration(t.wallShift.Load())) }

type handshake struct {
	at time.Duration
	check.Handshake
}

// stray is a packet that the node sent to an address that nobody owns.
type stray struct {
	to    prefix.Host
	bytes int
}

// ring is a queue from one process to another.
type ring[T any, Array [256]T | [1024]T | [8192]T] struct {
	written, read atomic.Uint64
	// lost counts the values that found the ring full.
	lost   atomic.Uint64
	values Array
}

// put reports whether there was room.
func (r *ring[T, Array]) put(value T) bool {
	at := r.written.Load()
	if at-r.read.Load() == uint64(len(r.values)) {
		r.lost.Add(1)
		return false
	}
	r.values[at%uint64(len(r.values))] = value
	r.written.Store(at + 1)
	return true
}

// drain passes every waiting value to use, oldest first.
func (r *ring[T, Array]) drain(use func(*T)) {
	r.drainWhile(func(value *T) bool { use(value); return true })
}

// drainWhile stops at the first value that take declines, and leaves that one waiting.
func (r *ring[T, Array]) drainWhile(take func(*T) bool) {
	at, end := r.read.Load(), r.written.Load()
	for at < end && take(&r.values[at%uint64(len(r.values))]) {
		at++
	}
	r.read.Store(at)
}
