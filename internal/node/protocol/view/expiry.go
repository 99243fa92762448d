package view

import (
	"slices"
	"time"
)

// A proof may be older than the clock says, so a round ends the seats that are too old for its caller. They are as
// much shorter for every prefix. The demand makes up for that, and a seat's contests share what is left of it.

const (
	// Only longestCut, that of the usual margin, is planned for. More comes with a step of the date, a slow link or a full host.
	longestCut = 2250 * time.Millisecond
	// A cut counts for cutTime, so that a caller which asks in bursts finds a whole hand.
	cutTime = 5 * time.Minute
)

// cut is by how much the latest rounds have shortened the seats.
type cut struct{ length, at time.Duration }

func (c *cut) note(now, length time.Duration) {
	if length >= c.length || now > c.at+cutTime {
		*c = cut{length, now}
	}
}

// stretch returns how many seats must be drawn in a tenure, for so many to be held.
func (c *cut) stretch(seats int64) int64 {
	return seats * tenure.Milliseconds() / (tenure - c.length).Milliseconds()
}

// agedFrom returns from when a new seat's age counts. That goes by its draw, or a prefix would gain by having later hosts to ask.
func (v *View) agedFrom(i int) time.Duration {
	return v.slots[i].drawn - (tenure - v.tenureOf(i))
}

// Expire ends the seats and the spares that were drawn before a time.
func (v *View) Expire(now, oldest time.Duration) {
	v.catchUp(now)
	v.cut.note(now, min(max(oldest-(now-MaxAge), 0), longestCut))
	v.spares = slices.DeleteFunc(v.spares, func(s spare) bool { return s.Peer.Challenged < oldest })
	if oldest <= v.oldest {
		return
	}
	v.oldest = never
	for i, since := range v.since {
		if since < oldest {
			v.endSeat(i)
		} else {
			v.oldest = min(v.oldest, since)
		}
	}
}
