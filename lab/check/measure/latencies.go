package measure

import (
	"math/bits"
	"time"
)

// Latencies is a histogram of microseconds with eight buckets to a doubling.
type Latencies [200]uint64

// Add counts one time.
func (l *Latencies) Add(d time.Duration) {
	us := uint64(d.Microseconds())
	shift := max(bits.Len64(us)-4, 0)
	l[min(shift*8+int(us>>shift), len(l)-1)]++
}

// Quantile returns the upper end of the bucket that holds q, in milliseconds,
// or nil if the histogram is empty.
func (l *Latencies) Quantile(q float64) *float64 {
	var total, below uint64
	for _, n := range l {
		total += n
	}
	for i, n := range l {
		if below += n; n > 0 && float64(below) >= q*float64(total) {
			shift := max(i/8-1, 0)
			return new(float64(uint64(i-shift*8+1)<<shift) / 1000)
		}
	}
	return nil
}
