package poll

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// openRate is how many queries a second are served whoever sends them, and so the most that one address can take beyond its quota.
	openRate = 1000
	// Addresses within their quotas may overdraw its bucket by so many, and thus come before the others.
	overdraft = openRate / 4
	// A prefix is sure of the quotas of sureAddresses.
	sureAddresses = 4
	// budgetRate bounds the queries a second that are served beyond openRate, unless the
	// quotas of prefixes alone come to more. It takes most of a core.
	budgetRate = 35_000

	// The table has 2^quotaBits counts. A flood that exhausts 6,000 quotas then exhausts one innocent quota in 3,000.
	quotaBits = 18
)

// quota decides which queries from proven sources are served.
//
// An attacker wants to keep the node so busy that honest callers lose its vote. So while
// there is little to do, all are served. Beyond that an address within its quota is served from
// its prefix's, which no other prefix can touch, and then from an even share of what all
// those leave of a budget. Attackers with thousands of addresses can't be told from their honest
// neighbours, so the budget is as large as a core can serve.
type quota struct {
	norm         norm
	open, budget limit.Bucket
	// offered is charged for every query, served or not. More than openRate have come until a period before floodUntil.
	offered    limit.Bucket
	floodUntil time.Duration
	// counts takes memory only during an overload.
	counts limit.Quotas[uint32]
}

func newQuota(now time.Duration, hash keyed.Hash) quota {
	open := limit.NewBucket(now, openRate, openRate)
	return quota{norm: newNorm(now), open: open, offered: open, floodUntil: now, budget: limit.NewBucket(now, budgetRate, budgetRate), counts: limit.NewQuotas[uint32](quotaBits, hash)}
}

// priority says how soon a query is served, by the quotas that it is within.
type priority int

const (
	// A sure query is within the quotas of its address and prefix, or there is room for all.
	sure priority = iota
	// An extra one is within the quota of its address only, as those of a crowd are. It is served from what is left.
	extra
	// An excess one is beyond that too, and is served last.
	excess
	unserved
)

// judge returns a query's priority. Contended says that the link or the application has no room for all,
// and swamped that the application has none even for the sure queries.
func (q *quota) judge(now time.Duration, from prefix.Host, group prefix.Key, kind wire.Kind, contended, swamped bool) priority {
	q.counts.Release(now)
	if !q.offered.Take(now) {
		q.floodUntil = now + limit.QuotaPeriod
	}
	if !contended && q.open.HalfFull(now) {
		q.open.Spend(now)
		return sure
	}
	address, allowance := addressOf(from), q.norm.soFar(now)
	ofGroup := sureAddresses * allowance
	if swamped && q.norm.quota == leastQuota {
		// In a large network most honest prefixes ask once a second or not at all, and the attackers' are more than the places in the inbox.
		ofGroup = allowance / sureAddresses
	}
	switch {
	case !q.counts.Charge(now, address[0], address[1], allowance):
		if (q.withinShare(now, group, ofOpen, q.open.Left(now)) || now >= q.floodUntil) && q.open.Take(now) {
			return excess
		}
	case q.withinSure(now, group, kind, ofGroup):
		q.budget.Spend(now)
		return sure
	case q.withinSite(now, from) && q.withinShare(now, group, ofBudget, q.budget.Left(now)) && q.budget.Take(now):
		q.open.Take(now) // or a node that falls behind would first serve a bucketful more
		return extra
	case q.withinShare(now, group, ofOpen, q.open.Left(now)+overdraft):
		q.open.Spend(now)
		return extra
	}
	return unserved
}

// withinSure charges a prefix's own quota. A share takes twice as long to answer as any other
// query, and counts twice, so that a flood of them can't make more work that must be done.
func (q *quota) withinSure(now time.Duration, group prefix.Key, kind wire.Kind, allowance uint32) bool {
	within := q.counts.Charge(now, uint64(group), ofPrefix, allowance)
	if within && kind == wire.ShareQuery {
		q.counts.Charge(now, uint64(group), ofPrefix, allowance)
	}
	return within
}

// withinShare lets a prefix take no more in a second from a common bucket than is left in it. So as the bucket
// drains, those who take most are refused first, and the prefixes that want more share it about evenly.
func (q *quota) withinShare(now time.Duration, group prefix.Key, of uint64, left int) bool {
	return left > 0 && q.counts.Charge(now, uint64(group), of, uint32(left)*uint32(limit.QuotaPeriod/time.Second))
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
	return from.Is4() || q.counts.Charge(now, from.Hi>>8, ofSite, q.norm.quota)
}
