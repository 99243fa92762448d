package peersample

import (
	"errors"
	"slices"
	"time"
)

// ErrExpired refuses a round or a poll that has grown too old before it could be handed over.
// A pause of the process, or a date that is set forward, causes it now and then.
var ErrExpired = errors.New("expired: the round was too old when it arrived")

// Expired reports whether the peer may no longer be used at now.
func (p *Peer) Expired(now time.Time) bool {
	// Go's monotonic clock stops during a suspend, and the wall clock can be set back. So both must agree.
	return !p.ExpiresAt.After(now) || !p.ExpiresAt.After(now.Round(0))
}

// Expired reports whether any peer has. What is left of such a round is not a fair sample.
func (r Round) Expired(now time.Time) bool {
	return slices.ContainsFunc(r.Peers, func(p Peer) bool { return p.Expired(now) })
}

// Expired reports whether the peer of any vote has.
func (r PollResult) Expired(now time.Time) bool {
	return slices.ContainsFunc(r.Votes, func(v Vote) bool { return v.Peer.Expired(now) })
}

// Expired reports whether any peer of the event has.
func (e PollEvent) Expired(now time.Time) bool {
	return e.PollResult.Expired(now) || e.Arrived != nil && e.Arrived.Peer.Expired(now) || e.Asked != nil && e.Asked.Expired(now)
}
