package poll

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// The node can't see the queue in its modem, so it pings peers that its sampler has drawn. It
// believes only what half or more of them show. A tenth of the prefixes are seven of twelve once in 20,000.

const (
	// Witnesses is how many peers are pinged together.
	Witnesses  = 12
	majority   = Witnesses/2 + 1
	volleySize = Witnesses * (wire.PingSize + headers)
)

// volley is a ping to each witness, all sent at once.
type volley struct {
	// It was sent at a time, after so many bytes, and the next at another. Held says that the node was holding replies back.
	sent, followed          time.Duration
	after, afterOwed, ahead float64
	held                    bool
	// took has the round trips, or Never, and answers counts the former.
	took    [Witnesses]time.Duration
	answers int
}

// sendVolley returns nil if there are no witnesses.
func (c *Core) sendVolley(now time.Duration, witnesses []prefix.Host, patience time.Duration) *volley {
	if witnesses == nil {
		return nil
	}
	g := &c.uplink.gauge
	if g.last.followed = now; g.awaited == Never || now-g.last.sent > strainTime {
		g.awaited = now
	}
	v := &volley{sent: now, followed: Never, ahead: c.uplink.burst + volleySize/2, after: c.uplink.sent, afterOwed: c.uplink.sentOwed, held: now-c.uplink.fullAt <= spareTime || c.uplink.short(now)}
	for i, witness := range witnesses {
		v.took[i] = Never
		c.config.Ping(now, witness, patience, func(took time.Duration) {
			v.took[i], v.answers = took, v.answers+1
			if v.answers == Witnesses/2 {
				g.latest = took
			}
			if now >= g.heard {
				g.heard, g.awaited = now, v.followed
			}
		})
	}
	g.last = v
	return v
}

// median returns how long half of the answers took, or Never.
func (v *volley) median() time.Duration {
	sorted := v.took
	slices.Sort(sorted[:])
	return sorted[Witnesses/2-1]
}
