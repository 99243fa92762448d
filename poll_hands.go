package peersample

import (
	"context"
	"slices"
	"sync"

	"github.com/tessellate/peersample/internal/protocol/core"
)

// hands are what one user's polls have been dealt. Rounds are independent of each other only if they
// follow each other in one hand: a fresh hand deals the last one's peers again, and so does one that
// two callers take turns at.
type hands struct {
	// calls is the hand of all calls of Poll.
	calls core.Client

	mu sync.Mutex
	// schedules has those of running and ended schedules, in the order of their starts.
	schedules []*hand
	// events counts the starts of schedules and their rounds, which puts them in order.
	events uint64
}

// maxEnded bounds the hands that a user keeps of schedules that have ended.
const maxEnded = 8

// hand is a schedule's.
type hand struct {
	dealt *core.Client
	// holder ends with the schedule.
	holder        context.Context
	started, used uint64
	// lender is the schedule whose hand this one has, while both may be running.
	lender *hand
}

func (h *hand) running() bool { return h != nil && h.holder.Err() == nil }

// take returns the hand of a new schedule, which carries on from the one that it replaces. That may
// not have ended yet, as when its client has closed one connection and opened the next. So unless
// another has ended since, the new one borrows the latest one's hand for its first round.
func (h *hands) take(holder context.Context) *hand {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tidy()
	h.events++
	taken := &hand{holder: holder, started: h.events}
	var latest *hand
	for _, other := range h.schedules {
		if other.running() {
			latest = other
		}
	}
	if ended := h.lastEnded(); latest != nil && !latest.lender.running() && (ended == nil || ended.used < latest.started) {
		taken.dealt, taken.lender, latest.lender = latest.dealt, latest, nil
	} else {
		taken.dealt = h.takeEnded()
	}
	h.schedules = append(h.schedules, taken)
	return taken
}

// next returns what to deal a schedule's next round from.
func (h *hands) next(own *hand) *core.Client {
	h.mu.Lock()
	defer h.mu.Unlock()
	if own.used > 0 && own.lender.running() {
		h.tidy()
		own.dealt, own.lender = h.takeEnded(), nil
	}
	h.events++
	own.used = h.events
	return own.dealt
}

// tidy leaves no ended schedule with a hand that another has too.
func (h *hands) tidy() {
	var kept []*hand
	ended := 0
	for _, own := range slices.Backward(h.schedules) {
		if !own.running() {
			if own.lender.running() {
				own.dealt = new(core.Client)
			}
			own.lender = nil
			passedOn := slices.ContainsFunc(kept, func(later *hand) bool { return later.dealt == own.dealt })
			if ended++; passedOn || ended > maxEnded {
				continue
			}
		}
		kept = append(kept, own)
	}
	slices.Reverse(kept)
	h.schedules = kept
}

// lastEnded returns the ended schedule that had a round last, or nil.
func (h *hands) lastEnded() (last *hand) {
	for _, other := range h.schedules {
		if !other.running() && (last == nil || other.used > last.used) {
			last = other
		}
	}
	return last
}

// takeEnded takes that schedule's hand, or else a new one.
func (h *hands) takeEnded() *core.Client {
	ended := h.lastEnded()
	if ended == nil {
		return new(core.Client)
	}
	h.schedules = slices.DeleteFunc(h.schedules, func(other *hand) bool { return other == ended })
	return ended.dealt
}
