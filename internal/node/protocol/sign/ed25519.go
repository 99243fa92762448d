package sign

import (
	"math/rand/v2"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
)

// batcher is kept from batch to batch, so that one allocates little.
type batcher struct {
	*ed25519.BatchVerifier
	weights rand.ChaCha8
}

// freshWeights are secret, since whoever knew them could make two bad signatures cancel.
func (b *batcher) freshWeights() *rand.ChaCha8 {
	b.weights.Seed(keyed.Fresh())
	return &b.weights
}

var batches = sync.Pool{New: func() any { return &batcher{BatchVerifier: ed25519.NewBatchVerifier()} }}

// Ed25519 is the scheme of real networks. It rejects small-order keys, for
// which anyone can sign, and judges a signature alike alone and in a batch.
type Ed25519 struct{}

// Signer implements Scheme.
func (Ed25519) Signer(seed [32]byte) Signer {
	return ed25519Signer(ed25519.NewKeyFromSeed(seed[:]))
}

// Verify implements Scheme.
func (Ed25519) Verify(signatures []Signed) {
	if len(signatures) == 1 {
		c := &signatures[0]
		c.Valid = ed25519.Verify(c.Key[:], c.Message, c.Signature[:])
		return
	}
	batch := batches.Get().(*batcher)
	defer batches.Put(batch)
	batch.Reset().ForceNoPublicKeyExpansion()
	for i := range signatures {
		batch.Add(signatures[i].Key[:], signatures[i].Message, signatures[i].Signature[:])
	}
	_, valid := batch.Verify(batch.freshWeights())
	for i, ok := range valid {
		signatures[i].Valid = ok
	}
}

type ed25519Signer ed25519.PrivateKey

func (s ed25519Signer) Key() Key { return Key(s[ed25519.SeedSize:]) }

func (s ed25519Signer) Sign(message []byte) Signature {
	return Signature(ed25519.Sign(ed25519.PrivateKey(s), message))
}
