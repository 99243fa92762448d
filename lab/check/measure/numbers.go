// Package measure has the figures that a run publishes and that no verdict rests on: what
// nodes and their starts cost, how even and independent samples were, and how the hosts fared.
package measure

import (
	"math"
	"slices"
)

type numeric interface {
	~int | ~int64 | ~uint64 | ~float64
}

// Ratio is a/b, or zero if b is: JSON has no NaN.
func Ratio[T numeric](a, b T) float64 {
	if b == 0 {
		return 0
	}
	return float64(a) / float64(b)
}

// Optional is a/b, or nil if b is zero.
func Optional[T numeric](a, b T) *float64 {
	if b == 0 {
		return nil
	}
	return new(Ratio(a, b))
}

// quantile sorts values, which must not be empty, and picks by nearest rank.
func quantile(values []float64, q float64) float64 {
	slices.Sort(values)
	return values[max(0, int(math.Ceil(q*float64(len(values))))-1)]
}

// Spread describes a set of numbers.
type Spread struct {
	Count int     `json:"count"`
	Min   float64 `json:"min"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p99_9"`
	Max   float64 `json:"max"`
}

// SpreadOf describes v, which it sorts.
func SpreadOf(v []float64) Spread {
	if len(v) == 0 {
		return Spread{}
	}
	return Spread{len(v), quantile(v, 0), quantile(v, 0.5), quantile(v, 0.9), quantile(v, 0.99), quantile(v, 0.999), quantile(v, 1)}
}
