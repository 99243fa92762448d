package node

import "crypto/rand"

// newEntropy returns fresh secret bytes, for a key or a seed of randomness.
func newEntropy() (entropy [32]byte) {
	_, _ = rand.Read(entropy[:]) // documented never to fail
	return entropy
}
