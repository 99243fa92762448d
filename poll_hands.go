package peersample

import (
	"context"
	"slices"
	"sync"

	"github.com/tessellate/peersample/internal/host/driver"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/poll"
)

// hands are what one user's polls have been dealt. Rounds are independent of each other only if they
// follow each other in one hand: a fresh hand deals the last one's peers again, and so does one that
// two callers take turns at for long.
//
// A new schedule may replace one that has not ended yet. So the two share a hand until the older
// ends, or shows that it runs on, and then leaves with a copy.
type hands struct {
	// calls is the hand of all calls of Poll.
	calls core.Client
	// reserve keeps other users' hasty polls from shutting out this one's. The driver guards it.
	reserve poll.Reserve

	mu sync.Mutex
	// schedules has those of running and ended schedules, in the order of their starts.
	schedules []*hand
	// events counts the starts of schedules and their rounds, which puts them in order.
	events uint64
}

const (
	// maxEnded bounds the hands that a user keeps of schedules that have ended.
	maxEnded = 8
	// A schedule runs on once it has shown so many rounds that were dealt after a later one began.
	// One may be on its way to a remote reader who is about to hang up.
	roundsToRunOn = 2
)

// hand is a schedule's.
type hand struct {
	dealt *core.Client
	// holder ends with the schedule.
	holder        context.Context
	started, used uint64
	// outlasted counts its rounds toward roundsToRunOn.
	outlasted int
}

func (h *hand) running() bool { return h.holder.Err() == nil }

// take returns the hand of a new schedule. It carries on from the schedule that had a round
// last among those that have ended, unless one that still runs has begun since.
func (h *hands) take(holder context.Context, d *driver.Driver) *hand {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tidy(d)
	var latest, ended *hand
	for _, other := range h.schedules {
		if other.running() {
			latest = other
		} else if ended == nil || other.used > ended.used {
			ended = other
		}
	}
	h.events++
	taken := &hand{dealt: new(core.Client), holder: holder, started: h.events}
	switch {
	case ended != nil && (latest == nil || ended.used > latest.started):
		taken.dealt = ended.dealt
	case latest != nil:
		taken.dealt = latest.dealt
	}
	h.schedules = append(h.schedules, taken)
	return taken
}

// next returns what to deal a schedule's next round from, and that round's place among the events.
func (h *hands) next(own *hand) (dealt *core.Client, event uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.events++
	own.used = h.events
	return own.dealt, own.used
}

// shown notes that a schedule's reader has been given the round of an event.
func (h *hands) shown(own *hand, event uint64, d *driver.Driver) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.ContainsFunc(h.schedules, func(heir *hand) bool {
		return heir.dealt == own.dealt && own.started < heir.started && heir.started < event
	}) {
		return
	}
	if own.outlasted++; own.outlasted == roundsToRunOn {
		own.leave(d)
	}
}

// leave gives a schedule a copy of the hand that it has shared.
func (h *hand) leave(d *driver.Driver) {
	d.Do(func(*core.Core, core.Instant) { h.dealt, h.outlasted = h.dealt.Fork(), 0 })
}

// tidy forgets the ended schedules that have been replaced, and leaves no other with a hand that is in use.
func (h *hands) tidy(d *driver.Driver) {
	var kept []*hand
	ended := 0
	for _, own := range slices.Backward(h.schedules) {
		if !own.running() {
			shares := func(other *hand) bool { return other != own && other.dealt == own.dealt }
			if ended++; ended > maxEnded || slices.ContainsFunc(kept, shares) {
				continue
			}
			if slices.ContainsFunc(h.schedules, func(other *hand) bool { return shares(other) && other.running() }) {
				own.leave(d)
			}
		}
		kept = append(kept, own)
	}
	slices.Reverse(kept)
	h.schedules = kept
}
