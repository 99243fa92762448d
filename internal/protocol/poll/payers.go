package poll

import (
	"maps"
	"time"
)

// Any caller can be a new process, client or user for each poll. If each of those had a share of the ration, and could
// begin by being ahead of it, there would be no ration. So all new callers have one share together.

// mostCallers bounds the callers that are remembered. Any more stay new.
const mostCallers = 4096

// stay is when a caller first asked for a poll, and when it last did.
type stay struct{ first, last time.Duration }

// newCallers holds the share of all that are new. No caller's own key is equal to it.
var newCallers = Owner{First: true}

// key is the same for all of a caller's polls.
func (o Owner) key() Owner {
	o.First = false
	return o
}

// noteCaller follows each request for a poll, so that a ration finds the lasting callers known when it begins.
func (r *ration) noteCaller(now time.Duration, o Owner) {
	s, known := r.callers[o.key()]
	if !known {
		s.first = now
	}
	if s.last = now; known || len(r.callers) < mostCallers {
		r.callers[o.key()] = s
	}
}

// payer returns whose share pays for a poll. A caller has its own once that would have earned what it may be ahead.
func (c *Core) payer(now time.Duration, o Owner) Owner {
	r, own := &c.ration, o.key()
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
