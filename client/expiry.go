package client

import (
	"errors"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/clock"
	"github.com/tessellate/peersample/internal/core"
)

// ErrExpired is returned when rounds hold expired peers by the time they arrive.
// A pause causes it now and then. If it lasts, the daemon is on another host
// whose clock is behind.
var ErrExpired = errors.New("expired: the round was too old when it arrived")

// expired reports whether any peer is too old; what is left of such a round is
// not a fair sample. A wall clock can be set back, so the peer's age plus the
// time since the given reading of clock.Now must pass too.
func expired(round peersample.Round, since time.Duration) bool {
	wall, waited := time.Now(), clock.Now()-since
	for i := range round.Peers {
		if p := &round.Peers[i]; !wall.Before(p.ExpiresAt) || p.Age+waited >= core.Validity {
			return true
		}
	}
	return false
}
