package limit

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
)

const (
	// A proven prefix may make quota requests in each QuotaPeriod, whatever others
	// do, and each of its subnets may ask the reserve for as many.
	quota = 8
	// A prefix may take up to crowdQuota more from a reserve that is half full. That is what 50 nodes
	// need who share a subnet in a network of 16 prefixes, and it takes 16 prefixes to use up 1,000 a second.
	crowdQuota = 250
	// With gateBits, 1,200 flooding prefixes cost one honest prefix in 900 its quota.
	gateBits = 15
)

// Gate decides which requests a busy node serves.
//
// An attacker wants to use up the node's budget so that it looks dead, or to
// use up a victim's quota by forging its address. So anyone is served while
// there is little to do. Beyond that only cookie-proven sources are, each
// prefix from its own quota first and then, within a quota for each subnet,
// from a common reserve. What the reserve has to spare goes to prefixes that need more.
type Gate struct {
	open, reserve     Bucket
	prefixes, subnets Quotas[uint8]
}

// NewGate returns a gate that serves open requests a second from anyone, and as
// many again from proven sources that are over their quota.
func NewGate(now time.Duration, open int, hash keyed.Hash) Gate {
	bucket := NewBucket(now, float64(open), open)
	return Gate{open: bucket, reserve: bucket, prefixes: NewQuotas[uint8](gateBits, hash), subnets: NewQuotas[uint8](gateBits, hash)}
}

// AdmitAnyone reports whether there is room for a request, whoever sent it.
func (g *Gate) AdmitAnyone(now time.Duration) bool {
	g.prefixes.Release(now)
	g.subnets.Release(now)
	return g.open.Take(now)
}

// AdmitProven reports whether there is room for a request from a proven source.
func (g *Gate) AdmitProven(now time.Duration, prefix, subnet uint64) bool {
	if g.prefixes.Charge(now, prefix, 0, quota) {
		return true
	}
	entitled := g.subnets.Charge(now, prefix, subnet&0xff, quota) || g.reserve.HalfFull(now) && g.prefixes.Charge(now, prefix, 1, crowdQuota)
	return entitled && g.reserve.Take(now)
}
