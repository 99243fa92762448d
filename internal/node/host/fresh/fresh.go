// Package fresh says until when peers and votes may be handed over. The node, the server and
// the Go client each ask it just before they pass votes on, by a clock that is never set.
package fresh

import (
	"cmp"
	"time"
)

const (
	// DefaultPollTimeout is documented in the root package.
	DefaultPollTimeout = 700 * time.Millisecond
	// Grace is how long after its poll's timeout a result may still be handed over, and a streamed round after it was due.
	Grace = time.Second
	// Promised is how long the peers of a round that is asked for stay valid, once it has been handed over.
	Promised = 3 * time.Second
	// Margin is the least that is left of any peer that is handed over, however late. It covers a pause after the last look at the clock.
	Margin = 250 * time.Millisecond
	// VotingTime is how long after a round is due its connections are still needed.
	VotingTime = time.Second
	// HungAfter is how long beyond an interval the loop of WhenDue may be busy before its stream is no longer read.
	HungAfter = 5 * time.Second
)

// PollEnd returns the reading of the clock after which a poll is stale. A timeout of zero is the default.
func PollEnd(started, timeout time.Duration) time.Duration {
	return started + cmp.Or(timeout, DefaultPollTimeout) + Grace
}
