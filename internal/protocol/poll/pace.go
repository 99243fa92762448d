package poll

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// How often an honest voter asks depends on the network's size and pace: once in minutes, or 50 times a second.
// So the node counts the queries of a few peers that its sampler has drawn, and sets the quotas by the median.
// Attackers may be most of the callers, but to raise that they would have to be most of the draws.

const (
	// leastQuota is six a second, in each limit.QuotaPeriod. In a large network most voters do
	// not ask at all, and one that has seated the node asks up to twice a second.
	leastQuota = 24
	// mostQuota is for a voter that asks in each of 100 rounds a second, which is the fastest schedule.
	mostQuota = 600
)

// pace finds out how many queries an address may send in a period.
type pace struct {
	quota uint32
	// The witnesses have sent so many queries since a time.
	witnesses []address
	queries   [Witnesses]uint32
	since     time.Duration
}

func newPace(now time.Duration) pace {
	return pace{quota: leastQuota, since: now - limit.QuotaPeriod}
}

// soFar returns the part of the quota that may have been used by now. It is given a second ahead. Were it given
// at once, all of a flood's addresses would use it at the start of each period, and hold up honest callers.
func (p *pace) soFar(now time.Duration) uint32 {
	return min(p.quota, uint32(time.Duration(p.quota)*(now%limit.QuotaPeriod+time.Second)/limit.QuotaPeriod))
}

// note counts a query, whether or not it will be served.
func (p *pace) note(now time.Duration, from prefix.Host, config *Config) {
	if now-p.since >= limit.QuotaPeriod && config.Witnesses != nil {
		p.review(now, config.Witnesses(Witnesses))
	}
	caller := addressOf(from)
	for i, witness := range p.witnesses {
		if witness == caller {
			p.queries[i]++
		}
	}
}

// review allows half as much again as the median witness has sent, and begins to count the next ones.
func (p *pace) review(now time.Duration, next []prefix.Host) {
	slices.Sort(p.queries[:])
	usual := float64(p.queries[(Witnesses-1)/2]) * float64(limit.QuotaPeriod) / float64(now-p.since)
	*p = pace{quota: uint32(min(max(leastQuota, 1.5*usual), mostQuota)), witnesses: p.witnesses[:0], since: now}
	for _, witness := range next {
		p.witnesses = append(p.witnesses, addressOf(witness))
	}
}
