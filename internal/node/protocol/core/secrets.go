package core

import "math/rand/v2"

// secrets is the source of all that a node draws at random.
type secrets struct {
	source rand.ChaCha8
	// entropy, unless it is nil, gives the seed of the next number.
	entropy func() [32]byte
}

// Uint64 implements rand.Source.
func (s *secrets) Uint64() uint64 {
	if s.entropy != nil {
		s.source.Seed(s.entropy())
		s.entropy = nil
	}
	return s.source.Uint64()
}

// Reseed replaces the source of all later secrets. A driver calls it at each step, so that copies of a virtual
// machine's snapshot do not repeat each other's nonces, draws and cookies. The simulator never does.
// Most of a voter's steps draw nothing, so entropy is called only at the next draw.
func (c *Core) Reseed(entropy func() [32]byte) { c.secrets.entropy = entropy }
