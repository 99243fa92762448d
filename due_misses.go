package peersample

import "time"

// A source deals a peer again once its reader has had restRounds other rounds, and counts those that WhenDue
// still holds among them. If the reader then misses some, the rounds behind those come too early.
//
// So for a while after a miss WhenDue is wary: it has peers rest long enough
// even if every round held is missed. That costs draws, which a reader that keeps up is spared.

const (
	restRounds = 19
	waryFor    = time.Minute
	// A round from before WhenDue was wary is still used if it is at most mostEarly rounds early, so that a short
	// stall does not cost a whole look-ahead. Rounds of under usualRound peers have a longer rest, and more to spare.
	mostEarly  = 3
	usualRound = 20
)

// heldRound is a round that has not been yielded.
type heldRound struct {
	Event
	// wary says that it came while WhenDue was. If not, early counts the rounds that have been missed since.
	wary  bool
	early int
}

func (h *held) wary(now time.Time) bool { return now.Sub(h.missedAt) < waryFor }

func (h *held) tooEarly(r heldRound) bool {
	return r.early*min(h.count, usualRound) > mostEarly*usualRound
}

// dropMissed drops the rounds that are due, and of no more use.
func (h *held) dropMissed(now time.Time) {
	h.dropWhile(func() bool {
		if !h.missed(now) {
			return false
		}
		behind := h.rounds[1:]
		if !h.wary(now) {
			h.dropped.Prolong(len(behind)) // the rests that have begun
		}
		h.missedAt = now
		for i := range behind {
			if r := &behind[i]; !r.wary {
				r.early, r.TooSoon = r.early+1, r.Distinct
			}
		}
		return true
	})
}

// prolongRests follows each round that is used. With n held, only restRounds of every restRounds+n are left to count.
func (h *held) prolongRests(now time.Time) {
	if !h.wary(now) {
		return
	}
	n := float64(len(h.rounds))
	if h.owed += n / (restRounds + n); h.owed >= 1 {
		h.owed--
		h.dropped.Prolong(1)
	}
}
