package view

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/reach"
)

// A seat that gives a caller k samples adds k² to the variance of its share, where k seats would add k. An even caller meets
// every seat, so its samples are worth the draws. But one that asks in bursts misses most seats, and takes the rest again and
// again. And callers without a name can't be kept from each other's seats once they outrun the draws.
//
// So a pressed node adds up those squares for each client, and serves it only while its samples are worth what the reach calls for.
// To refuse only the rounds that repeat a seat would leave it a window of few samples, which is no fairer.

const (
	// The sums fade in reach.Window. The squares are let off spareSquares, a twenty-fifth of a usual caller's.
	spareSquares = 1000
	// A client is held to its worst for worstTime, or it would be served at the end of each burst.
	worstTime = reach.Window / 2
)

// reuse is a client's account, since the node was pressed.
type reuse struct {
	// As of the round at last, the client has taken so many samples, for so many picks, in so many seconds.
	samples, picks, squares, seconds float64
	last                             time.Duration
	// worst is what the account has said at worstAt.
	worst   spread
	worstAt time.Duration
}

// spread is by what factor a client's samples vary more than independent ones, at so many a second.
type spread struct {
	// Each takes picks seats, which are over one where rounds meet prefixes twice.
	variance, pace, picks float64
	// shared says that those are of any number of callers.
	shared bool
}

// worth returns the independent samples a second of a caller that states a pace. One of many gets a random part of the repeats.
func (s spread) worth(stated float64) float64 {
	pace := max(s.pace, stated)
	if s.shared {
		return s.picks * stated / (1 + (s.variance-1)*stated/pace)
	}
	return s.picks * pace / s.variance
}

// noteReuse enters a round of count samples, which has spent so many seats.
func (v *View) noteReuse(now time.Duration, u *user, count int, spent []turn) {
	if !v.need.pressed {
		return
	}
	a := &u.client.reuse
	if a.picks == 0 || a.last < v.need.began {
		*a = reuse{last: now}
	}
	left := math.Exp(-(now - a.last).Seconds() / reach.Window.Seconds())
	a.samples, a.picks, a.squares = left*a.samples+float64(count), left*a.picks+float64(len(spent)), left*a.squares
	a.seconds, a.last = left*a.seconds+(1-left)*reach.Window.Seconds(), now
	// If the view is short of seats, it is the line that allows for that.
	full := min(float64(v.held.len())/(reach.PressedDraws*(tenure-v.cut.length).Seconds()), 1)
	for _, t := range spent {
		a.squares += full * float64(2*int(t.times)-1)
	}
	present := spread{max((a.squares-spareSquares)/max(a.picks, 1), 1), a.samples / max(a.seconds, beat.Seconds()), max(a.picks/a.samples, 1), !u.stated}
	if a.worst.variance == 0 || now-a.worstAt >= worstTime || present.worth(reach.UsualPace) <= a.worst.worth(reach.UsualPace) {
		a.worst, a.worstAt = present, now
	}
}

// Spread reports whether the rounds that were dealt to a client, or to nil, rest on enough seats for the margin at the pace that it states.
func (v *View) Spread(c *Client, pace int) bool {
	if c == nil || c.user == nil {
		c = &v.unstated
	}
	return !v.need.pressed || c.reuse.worst.variance <= 1 || c.reuse.worst.worth(float64(pace)) >= v.gate.Pace()
}
