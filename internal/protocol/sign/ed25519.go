package sign

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// batcher has secret weights of its own to draw. Before Linux 6.11 crypto/rand makes
// a system call, which at every batch would wake the runtime's monitor thread.
type batcher struct {
	*ed25519.BatchVerifier
	weights *rand.ChaCha8
}

var batches = sync.Pool{New: func() any {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // documented never to fail
	return &batcher{ed25519.NewBatchVerifier(), rand.NewChaCha8(seed)}
}}

// Ed25519 is the scheme of real networks. It rejects small-order keys, for
// which anyone can sign, and judges a signature alike alone and in a batch.
type Ed25519 struct{}

// Signer implements Scheme.
func (Ed25519) Signer(seed [32]byte) Signer {
	return ed25519Signer(ed25519.NewKeyFromSeed(seed[:]))
}

// Verify implements Scheme.
func (Ed25519) Verify(claims []Claim) {
	if len(claims) == 1 {
		c := &claims[0]
		c.Valid = ed25519.Verify(c.Key[:], c.Message, c.Signature[:])
		return
	}
	batch := batches.Get().(*batcher)
	defer batches.Put(batch)
	batch.Reset().ForceNoPublicKeyExpansion()
	for i := range claims {
		batch.Add(claims[i].Key[:], claims[i].Message, claims[i].Signature[:])
	}
	_, valid := batch.Verify(batch.weights)
	for i, ok := range valid {
		claims[i].Valid = ok
	}
}

type ed25519Signer ed25519.PrivateKey

func (s ed25519Signer) Key() Key { return Key(s[ed25519.SeedSize:]) }

func (s ed25519Signer) Sign(message []byte) Signature {
	return Signature(ed25519.Sign(ed25519.PrivateKey(s), message))
}
