// Package mix has the judge's quick hash, which is the same on every host and is no defence against attackers.
package mix

import "math/bits"

// Fold hashes two words into one.
func Fold(a, b uint64) uint64 {
	hi, lo := bits.Mul64(a^0x9e3779b97f4a7c15, b^0xd6e8feb86659fd93)
	return hi ^ lo
}
