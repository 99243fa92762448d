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
	// quotaPeriod is the time over which queries are counted.
	quotaPeriod = 4 * time.Second
	// addressQuota is six a second. A voter asks a peer at most once a round, and now and then again.
	addressQuota = 24
	// prefixQuota is 24 a second. A crowd of 2,500 honestly sends a lone node 17.
	prefixQuota = 96
	// budgetRate bounds the queries a second that are served beyond openRate, unless the
	// quotas of prefixes alone come to more. It has room for a hundredfold flood at a node
	// that is alone in its prefix, and takes about 70% of a core.
	budgetRate = 35_000

	// The table has 2^cellBits counts, and each address or prefix has cellsPerKey of them.
	// A flood that exhausts 6,000 quotas then exhausts one innocent quota in 3,000.
	cellBits    = 18
	cellsPerKey = 3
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
	hash         keyed.Hash
	period       time.Duration
	// counts is a count-min sketch of this period. It exists only during an overload.
	counts *[1 << cellBits]uint8
}

func newQuota(now time.Duration, hash keyed.Hash) quota {
	return quota{open: limit.NewBucket(now, openRate, openRate), hash: hash}
}

// admit reports whether to serve a query. Without room to spare, only a prefix's own quota serves it.
func (q *quota) admit(now time.Duration, from prefix.Host, group prefix.Key, spare bool) bool {
	period := now / quotaPeriod
	if period > q.period+1 {
		q.counts = nil
	}
	if spare && q.open.Has(now) {
		q.open.Spend(now)
		return true
	}
	if q.counts == nil {
		q.counts = new([1 << cellBits]uint8)
		q.budget = limit.NewBucket(now, budgetRate, budgetRate)
	}
	if period != q.period {
		q.period = period
		clear(q.counts[:])
	}
	// One IPv6 machine has a whole /64. A prefix's key cannot be taken for an address,
	// which has zeros in one half.
	address := [2]uint64{from.Hi, 0}
	if from.Is4() {
		address = [2]uint64{0, from.Lo}
	}
	withinAddress := q.charge(address, addressQuota)
	if !withinAddress {
		return false
	}
	withinPrefix := q.charge([2]uint64{uint64(group), uint64(group)}, prefixQuota)
	if !withinPrefix {
		return spare && q.budget.Take(now)
	}
	q.budget.Spend(now)
	return true
}

// charge counts a query, unless the key has had its allowance. The cells change each
// period, so an unlucky key does not stay so.
func (q *quota) charge(key [2]uint64, allowance uint8) bool {
	sum := q.hash.Sum(key[0], key[1], uint64(q.period))
	var cells [cellsPerKey]*uint8
	used := allowance
	for i := range cells {
		cells[i] = &q.counts[sum>>(i*cellBits)%(1<<cellBits)]
		used = min(used, *cells[i])
	}
	if used == allowance {
		return false
	}
	for _, cell := range cells {
		*cell = max(*cell, used+1)
	}
	return true
}
