package client

import (
	"iter"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/host/fresh"
	"github.com/tessellate/peersample/internal/protocol/core"
)

// ErrExpired is peersample.ErrExpired.
var ErrExpired = peersample.ErrExpired

// stampSlack is how far a daemon's expiry may lie beyond the client's own
// reckoning, which is early by the time that the request took to reach it.
const stampSlack = 100 * time.Millisecond

// admit is the one check that every peer passes on its way to the application. It is given a
// reading of clock.Now from before they were drawn, since a wall clock can be set back.
// If that has happened, it moves their expiries back too.
func (c *Client) admit(peers iter.Seq[*peersample.Peer], since time.Duration) bool {
	wall := c.WallClock().UTC()
	if expired(peers, since, wall) {
		return false
	}
	drawn := wall.Add(since - clock.Now())
	for p := range peers {
		if latest := drawn.Add(core.Validity - p.Age); p.ExpiresAt.After(latest.Add(stampSlack)) {
			p.ExpiresAt = latest
		}
	}
	return true
}

// expired reports whether any peer is too old; what is left of such a round is not a fair sample.
func expired(peers iter.Seq[*peersample.Peer], since time.Duration, wall time.Time) bool {
	return timeLeft(peers, since, wall) <= 0
}

// timeLeft returns for how much longer the peers may be handed over.
func timeLeft(peers iter.Seq[*peersample.Peer], since time.Duration, wall time.Time) time.Duration {
	left, waited := core.Validity, clock.Now()-since
	for p := range peers {
		left = min(left, core.Validity-p.Age-waited, p.ExpiresAt.Sub(wall))
	}
	return left - fresh.Margin
}

func peersOf(round peersample.Round) iter.Seq[*peersample.Peer] {
	return func(yield func(*peersample.Peer) bool) {
		for i := 0; i < len(round.Peers) && yield(&round.Peers[i]); {
			i++
		}
	}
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
