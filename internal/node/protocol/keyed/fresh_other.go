//go:build !linux

package keyed

import "crypto/rand"

// Fresh returns secret bytes from the system, for a key or a seed of randomness.
func Fresh() (secret [32]byte) {
	_, _ = rand.Read(secret[:]) // documented never to fail
	return secret
}
