package limit

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/keyed"
)

const (
	// A proven prefix may make quota requests in each quotaPeriod, whatever others
	// do, and each of its subnets may ask the reserve for as many.
	quota       = 8
	quotaPeriod = 4 * time.Second
	// prefixCells is large enough that few honest prefixes share a cell with a flooder.
	prefixCells = 1 << 15
	subnetCells = 1 << 12
)

// Gate decides which requests a busy node serves.
//
// An attacker wants to use up the node's budget so that it looks dead, or to
// use up a victim's quota by forging its address. So anyone is served while
// there is little to do. Beyond that only cookie-proven sources are, each
// prefix from its own quota first and then, within a quota for each subnet,
// from a common reserve.
type Gate struct {
	open, reserve Bucket
	hash          keyed.Hash
	period        time.Duration
	// used counts the period's requests, in half a byte a cell. It exists only
	// during an overload.
	used []uint8
}

// NewGate returns a gate that serves open requests a second from anyone, and as
// many again from proven sources that are over their quota.
func NewGate(now time.Duration, open int, hash keyed.Hash) Gate {
	bucket := NewBucket(now, float64(open), open)
	return Gate{open: bucket, reserve: bucket, hash: hash}
}

// AdmitAnyone reports whether there is room for a request, whoever sent it.
func (g *Gate) AdmitAnyone(now time.Duration) bool {
	if g.used != nil && now/quotaPeriod > g.period+1 {
		g.used = nil
	}
	return g.open.Take(now)
}

// AdmitProven reports whether there is room for a request from a proven source.
func (g *Gate) AdmitProven(now time.Duration, prefix, subnet uint64) bool {
	if g.used == nil {
		g.used = make([]uint8, (prefixCells+subnetCells)/2)
	}
	if period := now / quotaPeriod; period != g.period {
		g.period = period
		clear(g.used)
	}
	prefixes, subnets := g.used[:prefixCells/2], g.used[prefixCells/2:]
	if g.charge(prefixes, prefix, 0) {
		return true
	}
	if !g.charge(subnets, prefix, subnet&0xff) {
		return false
	}
	return g.reserve.Take(now)
}

// charge counts a request in the cell of a and b, unless that has had its quota.
func (g *Gate) charge(pairs []uint8, a, b uint64) bool {
	cell := keyed.Below(g.hash.Sum(a, b, uint64(g.period)), 2*len(pairs))
	pair, shift := &pairs[cell/2], cell%2*4
	if *pair>>shift&0xf == quota {
		return false
	}
	*pair += 1 << shift
	return true
}
