package client

import (
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// A daemon of 0.8 states no elapsed_ms. This file works out the least that it can be.

// mostDrift is more than two hosts' clocks drift apart between two messages, and less than such a daemon's clock leaps.
const mostDrift = 250 * time.Millisecond

// dateByNumber is date for a poll, which does not start before its place in the schedule.
//
// That daemon's numbers leap when its date is set forward. On one host the client sees that step too.
// From another, the event seems to come from the future, and that counts as the same sign of a pause.
func (o *origin) dateByNumber(interval time.Duration, number uint64) moment {
	// An event that the client has asked for late seems to have been slow on its way. So latest must hardly creep, or each delay would put off the next.
	if now := clock.Now(); o.heard != 0 {
		o.heard = now - (now-o.heard)/creep
	}
	before := o.earliest.at
	drawn := o.date(time.Duration(number-1) * interval)
	if before-o.earliest.at > mostDrift {
		o.earliest.gains, drawn.gains = -1, -1
	}
	return drawn
}

// elapsedByExpiry is for a report on a stream that was requested on a date, and has been open for so long.
func elapsedByExpiry(peers []peersample.Peer, askedOn time.Time, open time.Duration) time.Duration {
	for _, p := range peers {
		open = min(open, p.ExpiresAt.Sub(askedOn)+p.Age-core.Validity)
	}
	return open
}
