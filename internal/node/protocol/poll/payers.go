package poll

import (
	"maps"
	"time"
)

// Any caller can be a new client or user for each poll. If each of those had a share of the ration, and could
// begin by being ahead of it, there would be no ration. So all new callers have one share together.

// mostCallers bounds the callers that are remembered. Any more stay new.
const mostCallers = 4096

// stay is when a caller first asked for a poll, and when it last did.
type stay struct{ first, last time.Duration }

// Owner is who has asked for a poll.
type Owner struct {
	// Client is any value that tells clients apart.
	Client any
	// User tells the client's schedules apart, and from its calls. It is nil for nameless ones.
	User any
}

// newCallers holds the share of all that are new. No caller is equal to it.
var newCallers = Owner{User: new(int)}

// noteCaller follows each request for a poll, so that a ration finds the lasting callers known when it begins.
func (r *ration) noteCaller(now time.Duration, o Owner) {
	s, known := r.callers[o]
	if !known {
		s.first = now
	}
	if s.last = now; known || len(r.callers) < mostCallers {
		r.callers[o] = s
	}
}

// payer returns whose share pays for a poll. A caller has its own once that would have earned what it may be ahead.
func (c *Core) payer(now time.Duration, own Owner) Owner {
	r := &c.ration
	s, known := r.callers[own]
	earned := (now - s.first).Seconds() * c.allowance(now) / float64(len(r.ahead)+1)
	if _, shares := r.ahead[own]; shares || known && earned > mostAhead {
		return own
	}
	return newCallers
}

// forgetCallers forgets those that have not asked in calmTime.
func (r *ration) forgetCallers(now time.Duration) {
	maps.DeleteFunc(r.callers, func(_ Owner, s stay) bool { return now-s.last > calmTime })
}
