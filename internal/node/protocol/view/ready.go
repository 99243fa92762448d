package view

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/sign"
)

// The floor leaves room for the luck of a full view's draws. A memory that is mostly dead
// gives far fewer, however many prefixes are live, and luck alone could then break the bound.

const (
	// The rest of a first view is seated in time for a usual caller that begins on firstSeats, and reads six rounds ahead.
	firstSeats = 7 * usualRound
	// hastyAsked samples a second are clearly more than that keeps up with.
	hastyAsked = usualAsked * 5 / 4
)

// Ready reports whether the view rests on enough draws to be dealt from.
func (v *View) Ready() bool { return !v.thin }

// noteThin asks for half of the standing slots to start, and for less to go on, or chance would make a node flap.
func (v *View) noteThin() {
	if v.seatEarly(); v.thin {
		v.thin = !v.fills(standingSlots/2) || v.outrun()
	} else {
		v.thin = !v.fills(standingSlots * 2 / 5)
	}
	v.early.sprints = v.Sprinting() // the next proof decides for itself
}

// outrun reports whether callers would use up a first view faster than it is seated, and so meet its seats again too soon.
// The calls that were refused show their pace.
func (v *View) outrun() bool {
	now, seats := v.x.Now(), firstSeats
	if v.need.asked.at(now) > hastyAsked {
		seats = (restRounds + 1) * usualRound
	}
	return v.thin && now < v.firstDrawn+firstNotice && v.held.len() < seats
}

// triesPerDraw is higher while the view is thin, which fills it and clears the memory of the dead.
func (v *View) triesPerDraw() int {
	if v.fills(standingSlots * 2 / 3) {
		return triesPerDraw
	}
	return thinTries
}

// fills reports whether so many slots have a holder or a verified successor.
func (v *View) fills(slots int) bool {
	for i := 0; i < standingSlots && slots > 0; i++ {
		if v.x.Now() < v.until[i] || v.slots[i].successor() != nil {
			slots--
		}
	}
	return slots == 0
}

// Keys counts the keys of the peers that a round could hold, up to limit.
func (v *View) Keys(now time.Duration, limit int) int {
	v.catchUp(now)
	keys := make([]sign.Key, 0, usualRound)
	note := func(sits bool, p *Peer) {
		if sits && !slices.Contains(keys, p.Key) {
			keys = append(keys, p.Key)
		}
	}
	for i := 0; i < len(v.slots) && len(keys) < limit; i++ {
		note(now < v.until[i], &v.slots[i].holder)
	}
	for i := 0; i < len(v.spares) && len(keys) < limit; i++ {
		note(v.spares[i].sits(now), &v.spares[i].Peer)
	}
	return len(keys)
}
