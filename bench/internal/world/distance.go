//go:build linux

package world

import (
	"slices"
	"sort"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// Honest peers are so far away, and lose such a share each way. Attackers are the fastest, and lose nothing.
	fastest, slowest = 20 * time.Millisecond, 300 * time.Millisecond
	Loss             = 0.01
	// A node that serves reads its socket once in rest. A voter does so once in gather, but then answers only pings and queries.
	// These are not the product's constants, or a change there would speed up the peers of an earlier release too.
	rest, gather = 750 * time.Millisecond, 31 * time.Millisecond
)

// RoundTrip returns that between the daemon and a host.
func RoundTrip(to prefix.Host) time.Duration {
	if isHostile(prefixOf(to)) {
		return fastest
	}
	return fastest + scattered(to.Lo, slowest-fastest)
}

// scattered maps a number to a time under most.
func scattered(number uint64, most time.Duration) time.Duration {
	const odd = 0x9e3779b97f4a7c15
	return time.Duration(number*odd>>24) % most
}

// delayOf returns how long the reply to a request of the daemon's takes, unless one of the two is lost.
func (w *world) delayOf(to prefix.Host, request wire.Kind) (_ time.Duration, arrives bool) {
	if !w.Far {
		return 0, true
	}
	trip, step := RoundTrip(to), rest
	if isHostile(prefixOf(to)) {
		return trip, true
	}
	if w.Votes && request == wire.Ping {
		step = gather
	}
	return trip + step - (w.now+trip/2+scattered(^to.Lo, step))%step, w.random.Float64() >= 2*Loss
}

// errand is something that the world does at a time.
type errand struct {
	due time.Duration
	do  func()
}

func (w *world) after(wait time.Duration, do func()) {
	if wait == 0 {
		do()
		return
	}
	due := w.now + wait
	w.errands = slices.Insert(w.errands, sort.Search(len(w.errands), func(i int) bool { return w.errands[i].due > due }), errand{due, do})
}

func (w *world) runErrands() {
	for len(w.errands) > 0 && w.errands[0].due <= w.now {
		do := w.errands[0].do
		w.errands = w.errands[1:]
		do()
	}
}
