package poll

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

const (
	// openRate is how many queries a second are served before any quota applies: three
	// times what a node that is alone in its prefix gets.
	openRate = 1000
	// addressQuota is six a second, in each limit.QuotaPeriod. A voter asks a peer at most once a round, and now and then again.
	addressQuota = 24
	// prefixQuota is 24 a second. A crowd of 2,500 honestly sends a lone node 17.
	prefixQuota = 96
	// budgetRate bounds the queries a second that are served beyond openRate, unless the
	// quotas of prefixes alone come to more. It has room for a hundredfold flood at a node
	// that is alone in its prefix, and takes most of a core.
	budgetRate = 35_000

	// The table has 2^quotaBits counts. A flood that exhausts 6,000 quotas then exhausts one innocent quota in 3,000.
	quotaBits = 18
)

// quota decides which queries from proven sources are served.
//
// An attacker wants to keep the node so busy that honest callers lose its vote. So while
// there is little to do, all are served. Beyond that an address is served only within its
// quota: from its prefix's, which no other prefix can touch, and then from what all those
// leave of a budget. Attackers with thousands of addresses can't be told from their honest
// neighbours, so the budget is as large as a core can serve.
type quota struct {
	open, budget limit.Bucket
	// counts takes memory only during an overload.
	counts limit.Quotas
	// behind withholds the budget, since the node has less of a core than that takes.
	behind bool
}

// SetBehind says whether the node's packets come faster than it can handle them. Meanwhile it
// sheds what it would have served from the budget, so that the votes behind those are read in time.
func (c *Core) SetBehind(behind bool) { c.quota.behind = behind }

func newQuota(now time.Duration, hash keyed.Hash) quota {
	return quota{open: limit.NewBucket(now, openRate, openRate), budget: limit.NewBucket(now, budgetRate, budgetRate), counts: limit.NewQuotas(quotaBits, hash)}
}

// claim is what the quotas grant a query.
type claim int

const (
	// A sure query is within the quotas of its address and prefix, or there is room for all.
	sure claim = iota
	// An extra one is served from what is left, and after the sure ones.
	extra
	noClaim
)

// judge returns a query's claim. Contended says that the link or the application has no room for all.
func (q *quota) judge(now time.Duration, from prefix.Host, group prefix.Key, contended bool) claim {
	q.counts.Release(now)
	if !contended && q.open.Take(now) {
		return sure
	}
	address := addressOf(from)
	withinAddress := q.counts.Charge(now, address[0], address[1], addressQuota)
	switch {
	case withinAddress && q.counts.Charge(now, uint64(group), uint64(group), prefixQuota):
		q.budget.Spend(now)
		return sure
	case q.open.Take(now), withinAddress && !q.behind && q.withinSite(now, from) && q.budget.Take(now):
		return extra
	}
	return noClaim
}

// addressOf returns the key under which a host's queries are counted. One IPv6 machine has a whole /64.
// A prefix's key cannot be taken for an address, which has zeros in one half.
func addressOf(h prefix.Host) [2]uint64 {
	if h.Is4() {
		return [2]uint64{0, h.Lo}
	}
	return [2]uint64{h.Hi, 0}
}

// withinSite lets an IPv6 /56 take as much of the budget as an IPv4 address, and so a /48 as much as a /24.
func (q *quota) withinSite(now time.Duration, from prefix.Host) bool {
	return from.Is4() || q.counts.Charge(now, from.Hi>>8, 1, addressQuota)
}
