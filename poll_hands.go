package peersample

import (
	"context"
	"slices"
	"sync"

	"github.com/tessellate/peersample/internal/protocol/core"
)

// maxIdleHands bounds what a user keeps of schedules that have ended.
const maxIdleHands = 8

// hands are what one user's polls have been dealt. Rounds are independent of each other only if they
// follow each other in one hand: a fresh hand deals the last one's peers again, and so does one that
// two callers take turns at.
type hands struct {
	// calls is the hand of all calls of Poll.
	calls core.Client

	mu sync.Mutex
	// schedules has those of running and ended schedules, the latest last.
	schedules []hand
}

// hand belongs to a schedule until its context ends.
type hand struct {
	dealt  *core.Client
	holder context.Context
}

func (h hand) idle() bool { return h.holder.Err() != nil }

// take returns the hand of the latest schedule that has ended, or else a new one.
func (h *hands) take(holder context.Context) *core.Client {
	h.mu.Lock()
	defer h.mu.Unlock()
	taken, idle := hand{new(core.Client), holder}, 0
	for i, old := range slices.Backward(h.schedules) {
		if !old.idle() {
			continue
		}
		if idle++; idle == 1 {
			taken.dealt = old.dealt
		}
		if idle == 1 || idle > maxIdleHands {
			h.schedules = slices.Delete(h.schedules, i, i+1)
		}
	}
	h.schedules = append(h.schedules, taken)
	return taken.dealt
}
