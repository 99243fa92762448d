package client

import (
	"iter"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// The client tells ages by its own steady clock, and by how long the daemon says that things took. It never
// goes by the daemon's dates, so they may differ from its own, and either may be set.

// ErrExpired is peersample.ErrExpired.
var ErrExpired = peersample.ErrExpired

// moment is a reading of clock.Now, and what the wall clock had gained on that by then.
type moment struct{ at, gains time.Duration }

func (c *Client) now() moment { return moment{gains: c.gains(), at: clock.Now()} }

// frozenSince reports whether the machine may have stood still since a moment, for a time that clock.Now has left out.
func (c *Client) frozenSince(m moment) bool { return c.gains() != m.gains }

// admit is the one check that every peer passes on its way to the application. It is given a moment
// from before they were drawn, and the date of that. It replaces the daemon's expiries whatever it finds.
func (c *Client) admit(peers iter.Seq[*peersample.Peer], drawn moment, date time.Time) bool {
	for p := range peers {
		p.ExpiresAt = date.Add(core.Validity - p.Age)
	}
	return !c.frozenSince(drawn) && timeLeft(peers, drawn) > 0
}

// dateOf reads the wall clock first, so that a pause can only make the date earlier.
func (c *Client) dateOf(at time.Duration) time.Time {
	wall := c.WallClock()
	return wall.Add(at - clock.Now())
}

// timeLeft returns for how much longer all the peers may be handed over. What is left of a round is not a fair sample.
func timeLeft(peers iter.Seq[*peersample.Peer], drawn moment) time.Duration {
	var oldest time.Duration
	for p := range peers {
		oldest = max(oldest, p.Age)
	}
	return drawn.at + core.Validity - oldest - fresh.Margin - clock.Now()
}

// origin is when one of the daemon's streams began, from which its messages count their Elapsed.
type origin struct {
	// It was between earliest and latest.
	earliest moment
	latest   time.Duration
	// heard is when the last message was read, or zero.
	heard time.Duration
}

// The daemon's clock may run slower than the client's, so latest moves on by one part in creep.
const creep = 100

// date notes a message that has just been read, and returns the earliest that it can have been drawn.
func (o *origin) date(elapsed time.Duration) moment {
	now := clock.Now()
	if o.heard == 0 {
		o.latest = now
	}
	o.latest, o.heard = min(o.latest+(now-o.heard)/creep, now-elapsed), now
	o.earliest.at = min(o.earliest.at, o.latest) // the daemon's clock may also run faster
	return moment{o.earliest.at + elapsed, o.earliest.gains}
}

// vague reports whether the stream may have begun so long after its request that all its messages will look old.
func (o *origin) vague(trip time.Duration) bool { return o.latest-o.earliest.at > trip+fresh.Grace/2 }

func peersOf(round peersample.Round) iter.Seq[*peersample.Peer] {
	return func(yield func(*peersample.Peer) bool) {
		for i := 0; i < len(round.Peers) && yield(&round.Peers[i]); {
			i++
		}
	}
}

// pollStart is no later than a poll began. Its date is taken only once, so that a peer is the same in all the poll's events.
type pollStart struct {
	moment
	date time.Time
}

// admitVotes is admit for an event of a poll, which must also be within its timeout and the grace.
func (c *Client) admitVotes(event *peersample.PollEvent, began *pollStart, timeout time.Duration) bool {
	if began.date.IsZero() {
		began.date = c.dateOf(began.at)
	}
	peers := votersOf(event.Votes, event.Arrived)
	if event.Asked != nil {
		peers, event.Asked.DrawnAt = peersOf(*event.Asked), began.date
	} else if event.Votes != nil {
		event.AskedAt = began.date
	}
	return c.admit(peers, began.moment, began.date) && clock.Now() <= fresh.PollEnd(began.at, timeout)
}

func votersOf(votes []peersample.Vote, arrived *peersample.Vote) iter.Seq[*peersample.Peer] {
	return func(yield func(*peersample.Peer) bool) {
		if arrived != nil && !yield(&arrived.Peer) {
			return
		}
		for i := 0; i < len(votes) && yield(&votes[i].Peer); {
			i++
		}
	}
}
