package driver

import "crypto/rand"

// NewEntropy returns fresh secret bytes, for a key or a seed of randomness.
func NewEntropy() (entropy [32]byte) {
	_, _ = rand.Read(entropy[:]) // documented never to fail
	return entropy
}
