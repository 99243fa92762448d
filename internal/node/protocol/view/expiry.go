package view

import (
	"slices"
	"time"
)

// A proof may be older than the clock says, so a round ends the seats that are too old for its caller. They are as
// much shorter for every prefix. The demand makes up for that, and a seat's contests share what is left of it.

const (
	// No more than longestCut is planned for. It would leave no time between contests, and comes only with a step of the date or a very slow link.
	longestCut = 5 * time.Second
	// A cut counts for cutTime, in which the caller that needs it will have asked again.
	cutTime = 5 * time.Second
)

// cut is by how much the latest rounds have shortened the seats.
type cut struct{ length, at time.Duration }

func (c *cut) note(now, length time.Duration) {
	if length >= c.length || now > c.at+cutTime {
		*c = cut{length, now}
	}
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
