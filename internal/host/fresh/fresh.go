// Package fresh says until when a poll's votes may be handed over. The node, the server and
// the Go client each ask it just before they pass votes on, by a clock that is never set.
package fresh

import (
	"cmp"
	"time"
)

const (
	// DefaultPollTimeout is documented in the root package.
	DefaultPollTimeout = 700 * time.Millisecond
	// Grace is how long after its poll's timeout a result may still be handed over.
	Grace = time.Second
)

// PollEnd returns the reading of the clock after which a poll is stale. A timeout of zero is the default.
func PollEnd(started, timeout time.Duration) time.Duration {
	return started + cmp.Or(timeout, DefaultPollTimeout) + Grace
}
