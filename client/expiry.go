package client

import (
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/protocol/core"
)

// ErrExpired is peersample.ErrExpired.
var ErrExpired = peersample.ErrExpired

// stampSlack is how far a daemon's expiry may lie beyond the client's own
// reckoning, which is early by the time that the request took to reach it.
const stampSlack = 100 * time.Millisecond

// expired reports whether any peer is too old; what is left of such a round is
// not a fair sample. A wall clock can be set back, so the peer's age plus the
// time since the given reading of clock.Now must pass too.
func expired(round peersample.Round, since time.Duration, wall time.Time) bool {
	waited := clock.Now() - since
	for i := range round.Peers {
		if p := &round.Peers[i]; !wall.Before(p.ExpiresAt) || p.Age+waited >= core.Validity {
			return true
		}
	}
	return false
}

// admit reports whether a round may go to the application, given a reading of
// clock.Now from before it was drawn. If the wall clock has been set back since,
// it moves the peers' expiries back too.
func (c *Client) admit(round peersample.Round, since time.Duration) bool {
	wall := c.WallClock().UTC()
	if expired(round, since, wall) {
		return false
	}
	drawn := wall.Add(since - clock.Now())
	for i := range round.Peers {
		p := &round.Peers[i]
		if latest := drawn.Add(core.Validity - p.Age); p.ExpiresAt.After(latest.Add(stampSlack)) {
			p.ExpiresAt = latest
		}
	}
	return true
}
