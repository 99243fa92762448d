package limit

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
)

const (
	// QuotaPeriod is the time over which requests are counted.
	QuotaPeriod = 4 * time.Second
	cellsPerKey = 3
)

// Quotas counts the requests of any number of sources in a count-min sketch. It can overrate
// a source, but never underrates one. The cells change each period, so an unlucky source does not stay so.
type Quotas[Count uint8 | uint32] struct {
	hash   keyed.Hash
	bits   int
	period time.Duration
	// counts exists only while it is used.
	counts []Count
}

// NewQuotas returns a sketch of 2^bits counts, for up to 21 bits. When the sources that have used up
// their quotas are a thirtieth as many, one innocent source in a thousand is refused.
func NewQuotas[Count uint8 | uint32](bits int, hash keyed.Hash) Quotas[Count] {
	return Quotas[Count]{hash: hash, bits: bits}
}

// Charge counts a request of the source a and b, unless that has had its allowance in this period.
func (q *Quotas[Count]) Charge(now time.Duration, a, b uint64, allowance Count) bool {
	if q.counts == nil {
		q.counts = make([]Count, 1<<q.bits)
	}
	if period := now / QuotaPeriod; period != q.period {
		q.period = period
		clear(q.counts)
	}
	sum, used := q.hash.Sum(a, b, uint64(q.period)), allowance
	var cells [cellsPerKey]*Count
	for i := range cells {
		cells[i] = &q.counts[sum>>(i*q.bits)&(1<<q.bits-1)]
		used = min(used, *cells[i])
	}
	if used >= allowance {
		return false
	}
	for _, cell := range cells {
		*cell = max(*cell, used+1)
	}
	return true
}

// Release frees the sketch if it has not been used for a whole period.
func (q *Quotas[Count]) Release(now time.Duration) {
	if q.counts != nil && now/QuotaPeriod > q.period+1 {
		q.counts = nil
	}
}
