// Package keyed has a node's secrets: where they come from, and the one pseudo-random function
// behind ranks, cookies and filters. An attacker who lacks the key can neither predict nor steer it.
package keyed

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"github.com/dchest/siphash"
)

// Hash is SipHash-2-4 under a secret key.
type Hash struct{ k0, k1 uint64 }

// New draws a key.
func New(random rand.Source) Hash { return Hash{random.Uint64(), random.Uint64()} }

// Sum hashes three words.
func (h Hash) Sum(a, b, c uint64) uint64 {
	var message [24]byte
	binary.LittleEndian.PutUint64(message[0:], a)
	binary.LittleEndian.PutUint64(message[8:], b)
	binary.LittleEndian.PutUint64(message[16:], c)
	return siphash.Hash(h.k0, h.k1, message[:])
}

// Below maps a hash evenly onto 0..n-1.
func Below(sum uint64, n int) int {
	high, _ := bits.Mul64(sum, uint64(n))
	return int(high)
}
