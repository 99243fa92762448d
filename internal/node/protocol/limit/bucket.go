// Package limit holds the counters and tables of fixed size that keep a flood from
// costing a node more than it has chosen to spend.
package limit

import "time"

// Bucket is a token bucket. It starts full.
type Bucket struct {
	cost, depth time.Duration
	// debt is the time at which the bucket will be full again.
	debt time.Duration
}

// NewBucket returns a bucket that allows rate takes a second, and burst at once.
func NewBucket(now time.Duration, rate float64, burst int) Bucket {
	cost := time.Duration(float64(time.Second) / rate)
	return Bucket{cost: cost, depth: cost * time.Duration(burst), debt: now}
}

// SetRate changes the rate and the burst, and keeps how long the bucket has to fill.
func (b *Bucket) SetRate(rate float64, burst int) { *b = NewBucket(b.debt, rate, burst) }

// Has reports whether there is a token.
func (b *Bucket) Has(now time.Duration) bool { return max(b.debt, now)+b.cost-now <= b.depth }

// HalfFull reports whether at least half of the burst is left.
func (b *Bucket) HalfFull(now time.Duration) bool { return b.debt-now <= b.depth/2 }

// Left returns how many tokens there are. It is negative while some are borrowed.
func (b *Bucket) Left(now time.Duration) int { return int((b.depth - max(b.debt-now, 0)) / b.cost) }

// Take spends a token, if there is one.
func (b *Bucket) Take(now time.Duration) bool {
	if !b.Has(now) {
		return false
	}
	b.Spend(now)
	return true
}

// Spend spends a token, and borrows it if there is none.
func (b *Bucket) Spend(now time.Duration) { b.debt = max(b.debt, now) + b.cost }
