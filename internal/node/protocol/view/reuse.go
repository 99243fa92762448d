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
// So a node near or under its floor adds up those squares for each client, and serves it only while its samples are worth what the
// reach calls for. To refuse only the rounds that repeat a seat would leave it a window of few samples, which is no fairer.

const (
	// The sums fade in reach.Window. The squares are let off spareSquares, a twenty-fifth of a usual caller's.
	spareSquares = 1000
	// A client is held to its worst for worstTime, or it would be served at the end of each burst.
	worstTime = reach.Window / 2
	// A burst begins as a fast and even caller does. So a user is taken for no faster than it states until it has asked for youth.
	youth = 15 * time.Second
	// Over the floor seats are dealt less evenly, and an even caller's are worth over leastWorth of the draws.
	leastWorth = 0.6
)

// reuse is a client's account, since the node last changed between drawing for its floor and for its line.
type reuse struct {
	// As of the round at last, the client has taken so many samples, for so many picks, in so many seconds.
	samples, picks, squares, seconds float64
	last                             time.Duration
	// worst is what the account has said at worstAt.
	worst   spread
	worstAt time.Duration
	// asked counts the latest samples.
	asked rate
	// unrested is how many it must yet take since its last refusal, for its earlier seats to have rested.
	unrested int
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

// Uneven enters the latest round, and reports whether its caller lacks the margin at the pace that it states. Such
// a round must be refused. It has been dealt all the same, so that the account shows when the caller has mended its ways.
func (v *View) Uneven(now time.Duration, d *Dealt, pace int) (lacks bool) {
	u, count, spent, need := d.user, len(d.Peers), d.spent, v.need.worth
	if need == 0 {
		return false
	}
	a := &u.client.reuse
	if a.picks == 0 || a.last < v.need.began {
		*a = reuse{last: now}
	}
	a.asked.add(now, float64(count))
	left := math.Exp(-(now - a.last).Seconds() / reach.Window.Seconds())
	a.samples, a.picks, a.squares = left*a.samples+float64(count), left*a.picks+float64(len(spent)), left*a.squares
	a.seconds, a.last = left*a.seconds+(1-left)*reach.Window.Seconds(), now
	// If the view is short of seats, it is the line that allows for that.
	full := min(float64(v.held.len())/(float64(v.need.draws)*(tenure-v.cut.length).Seconds()), 1)
	repeats := 0
	for _, t := range spent {
		a.squares, repeats = a.squares+full*float64(2*int(t.times)-1), repeats+min(int(t.times)-1, 1)
	}
	present := spread{max((a.squares-spareSquares)/max(a.picks, 1), 1), a.samples / max(a.seconds, beat.Seconds()), max(a.picks/a.samples, 1), !u.stated}
	if a.worst.variance == 0 || now-a.worstAt >= worstTime || present.worth(reach.UsualPace) <= a.worst.worth(reach.UsualPace) {
		a.worst, a.worstAt = present, now
	}
	lacks = a.worst.variance > 1 && a.worst.worth(float64(pace)) < need
	if !u.stated {
		// One nameless caller's burst must not stop the others for minutes. They have new seats again as soon as it has passed.
		return lacks && (repeats > 0 || a.asked.at(now) > MostDraws)
	}
	if lacks || now < u.born+youth && present.variance > 1 && float64(pace)*present.picks < present.variance*need {
		a.unrested = restRounds * usualRound
		return true
	}
	// The rounds that it never got have given its seats no rest.
	if a.unrested > 0 {
		d.TooSoon, a.unrested = max(d.TooSoon, min(repeats, d.Distinct)), a.unrested-int(restOf(count))
	}
	return false
}
