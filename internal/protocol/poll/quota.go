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
	// A prefix is sure of the quotas of sureAddresses.
	sureAddresses = 4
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
	pace         pace
	open, budget limit.Bucket
	// counts takes memory only during an overload.
	counts limit.Quotas[uint32]
	// behind withholds the budget, since the node has less of a core than that takes.
	behind bool
}

// SetBehind says whether the node's packets come faster than it can handle them. Meanwhile it
// sheds what it would have served from the budget, so that the votes behind those are read in time.
func (c *Core) SetBehind(behind bool) { c.quota.behind = behind }

func newQuota(now time.Duration, hash keyed.Hash) quota {
	return quota{pace: newPace(now), open: limit.NewBucket(now, openRate, openRate), budget: limit.NewBucket(now, budgetRate, budgetRate), counts: limit.NewQuotas[uint32](quotaBits, hash)}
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
	if !contended && q.open.HalfFull(now) {
		q.open.Spend(now)
		return sure
	}
	address := addressOf(from)
	withinAddress := q.counts.Charge(now, address[0], address[1], q.pace.quota)
	switch {
	case withinAddress && q.counts.Charge(now, uint64(group), ofPrefix, sureAddresses*q.pace.quota):
		q.budget.Spend(now)
		return sure
	case withinAddress && !q.behind && q.withinSite(now, from) && q.share(now, &q.budget, group, ofBudget), q.share(now, &q.open, group, ofOpen):
		return extra
	}
	return noClaim
}

// share takes a token from a bucket that all draw on. In a second a prefix may take only as many as are left. So as
// the bucket drains, those who take most are refused first, and it is shared about evenly among the prefixes that want more.
func (q *quota) share(now time.Duration, bucket *limit.Bucket, group prefix.Key, count uint64) bool {
	allowance := bucket.Left(now) * int(limit.QuotaPeriod/time.Second)
	return allowance > 0 && q.counts.Charge(now, uint64(group), count, uint32(allowance)) && bucket.Take(now)
}

// These end the keys of the other counts, so that none is taken for an address.
const (
	ofSite = iota + 1
	ofPrefix
	ofOpen
	ofBudget
)

// address is the key under which a host's queries are counted. One IPv6 machine has a whole /64.
type address [2]uint64

func addressOf(h prefix.Host) address {
	if h.Is4() {
		return address{0, h.Lo}
	}
	return address{h.Hi, 0}
}

// withinSite lets an IPv6 /56 take as much of the budget as an IPv4 address, and so a /48 as much as a /24.
func (q *quota) withinSite(now time.Duration, from prefix.Host) bool {
	return from.Is4() || q.counts.Charge(now, from.Hi>>8, ofSite, q.pace.quota)
}
