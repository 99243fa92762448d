package sign

import "math"

const (
	// memory is about how many of the latest signatures decide the size of a batch.
	memory = 256
	// With a larger share of bad signatures, no batch beats checking singly.
	hopeless = 0.05
	// leastShare keeps the share from ever becoming a slow, denormal number.
	leastShare = 1e-9
)

// Checker verifies signatures in batches that shrink as more signatures are bad.
//
// A batch saves work, but one bad signature makes us check all of it again, so attackers want to spoil
// every batch. The two costs balance at a size of 1/√(share of bad ones). At worst attackers then
// take away the gain of batching, and a few lies do not.
// The zero Checker is ready for use.
type Checker struct{ badShare float64 }

// Verify sets Valid in each.
func (c *Checker) Verify(scheme Scheme, signatures []Signed) {
	for len(signatures) > 0 {
		size := 1
		if c.badShare < hopeless {
			batches := math.Round(float64(len(signatures)) * math.Sqrt(c.badShare))
			size = len(signatures) / max(1, int(batches))
		}
		scheme.Verify(signatures[:size])
		for i := range size {
			c.badShare = max(leastShare, c.badShare*(1-1.0/memory))
			if !signatures[i].Valid {
				c.badShare += 1.0 / memory
			}
		}
		signatures = signatures[size:]
	}
}
