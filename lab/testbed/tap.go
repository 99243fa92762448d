package testbed

import (
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/lab/check"
)

// tap is the shared memory through which the emulated network reports on the
// node at one port. It costs no system call and outlives a SIGKILL. A handshake
// is published before the node sees the answer, so a host that empties the tap
// after it gets a round knows every handshake behind that round.
type tap struct {
	// tenant is written by the host: who runs at this port now.
	tenant atomic.Uint64
	// honestGossip counts the honest gossip delivered at this port. The
	// attackers scale their flood by it.
	honestGossip atomic.Uint64

	handshakes ring[handshake]     // from the node
	traffic    ring[check.Traffic] // from the node
	strays     ring[stray]         // from the attackers
}

// tenant is a node's index in the plan, and a number that changes whenever a
// process starts or moves. The zero tenant is nobody.
type tenant struct{ node, epoch uint32 }

func (t *tap) setTenant(who tenant) { t.tenant.Store(uint64(who.epoch)<<32 | uint64(who.node)) }

func (t *tap) getTenant() tenant {
	word := t.tenant.Load()
	return tenant{node: uint32(word), epoch: uint32(word >> 32)}
}

type handshake struct {
	at time.Duration
	check.Handshake
}

// stray is a packet that the node sent to an address that nobody owns.
type stray struct {
	to    prefix.Host
	bytes int
}

// ringSize is over half a minute of a node's handshakes.
const ringSize = 1024

// ring is a queue from one process to another.
type ring[T any] struct {
	written, read atomic.Uint64
	// lost counts the values that found the ring full.
	lost   atomic.Uint64
	values [ringSize]T
}

// put reports whether there was room.
func (r *ring[T]) put(value T) bool {
	at := r.written.Load()
	if at-r.read.Load() == ringSize {
		r.lost.Add(1)
		return false
	}
	r.values[at%ringSize] = value
	r.written.Store(at + 1)
	return true
}

// drain passes every waiting value to use, oldest first.
func (r *ring[T]) drain(use func(*T)) {
	end := r.written.Load()
	for at := r.read.Load(); at < end; at++ {
		use(&r.values[at%ringSize])
	}
	r.read.Store(end)
}
