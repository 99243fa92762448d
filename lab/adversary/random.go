package adversary

import (
	"math/bits"
	"math/rand/v2"
)

// The streams that one seed is split into. A node's index is added to the last two.
const (
	streamStock  = 1 << 40
	streamVictim = 2 << 40
	streamAgent  = 3 << 40
)

// random is a generator held by value, which spares the flood the interface
// call and the pointer that rand.Rand would cost on every packet.
type random struct{ rand.PCG }

func newRandom(seed, stream uint64) random {
	var r random
	r.Seed(seed, stream)
	r.Seed(r.Uint64(), r.Uint64()) // neighbouring streams would start alike
	return r
}

// below returns a number from 0 to n-1.
func (r *random) below(n int) int {
	hi, _ := bits.Mul64(r.Uint64(), uint64(n))
	return int(hi)
}

// oneIn is true once in n times.
func (r *random) oneIn(n int) bool { return r.below(n) == 0 }

// fraction returns a number from 0 up to 1.
func (r *random) fraction() float64 { return float64(r.Uint64()>>11) / (1 << 53) }

// round rounds x up or down so that the mean is x.
func (r *random) round(x float64) int { return int(x + r.fraction()) }

func pick[T any](r *random, from []T) T { return from[r.below(len(from))] }
