package poll

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// How often an honest voter asks depends on the network's size and speed: once in minutes, or 50 times a second.
// Attackers want the quotas to be high, and may be most of the callers. So the node counts only the queries of
// a few peers that its sampler has drawn, and sets the quotas by their median.

const (
	// leastQuota is six a second, in each limit.QuotaPeriod. In a large network most voters do
	// not ask at all, and one that has seated the node asks up to twice a second.
	leastQuota = 24
	// mostQuota is for a voter that asks in each of 100 rounds a second, which is the fastest schedule.
	mostQuota = 600
)

// norm finds out from those how many queries an address may send in a period.
type norm struct {
	quota uint32
	// The witnesses have sent so many queries since a time.
	witnesses []address
	queries   [Witnesses]uint32
	since     time.Duration
}

func newNorm(now time.Duration) norm {
	return norm{quota: leastQuota, since: now - limit.QuotaPeriod}
}

// soFar returns the part of the quota that may have been used by now. It is given a second ahead. Were it given
// at once, all of a flood's addresses would use it at the start of each period, and hold up honest callers.
func (n *norm) soFar(now time.Duration) uint32 {
	return min(n.quota, uint32(time.Duration(n.quota)*(now%limit.QuotaPeriod+time.Second)/limit.QuotaPeriod))
}

// note counts a query, whether or not it will be served.
func (n *norm) note(now time.Duration, from prefix.Host, config *Config) {
	if now-n.since >= limit.QuotaPeriod && config.Witnesses != nil {
		n.review(now, config.Witnesses(Witnesses))
	}
	caller := addressOf(from)
	for i, witness := range n.witnesses {
		if witness == caller {
			n.queries[i]++
		}
	}
}

// review allows half as much again as the median witness has sent, and begins to count the next ones.
func (n *norm) review(now time.Duration, next []prefix.Host) {
	slices.Sort(n.queries[:])
	usual := float64(n.queries[(Witnesses-1)/2]) * float64(limit.QuotaPeriod) / float64(now-n.since)
	*n = norm{quota: uint32(min(max(leastQuota, 1.5*usual), mostQuota)), witnesses: n.witnesses[:0], since: now}
	for _, witness := range next {
		n.witnesses = append(n.witnesses, addressOf(witness))
	}
}
