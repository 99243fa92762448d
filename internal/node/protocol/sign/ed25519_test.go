package sign

import (
	"crypto/ed25519"
	"testing"
)

func claims(n int) []Signed {
	all := make([]Signed, n)
	for i := range all {
		signer, message := Ed25519{}.Signer([32]byte{byte(i)}), []byte{byte(i), 1}
		all[i] = Signed{Key: signer.Key(), Signature: signer.Sign(message), Message: message}
	}
	return all
}

func TestSignaturesAreStandard(t *testing.T) {
	if c := claims(1)[0]; !ed25519.Verify(c.Key[:], c.Message, c.Signature[:]) {
		t.Error("the standard library rejects the signature")
	}
}

func TestOnlyTheBadClaimFails(t *testing.T) {
	identity := Key{1}
	for name, spoil := range map[string]func(*Signed){
		"other message": func(c *Signed) { c.Message = []byte("other") },
		"flipped bit":   func(c *Signed) { c.Signature[40] ^= 1 },
		// With the identity as key and as R, a zero scalar signs everything.
		"small-order key": func(c *Signed) { c.Key, c.Signature = identity, Signature{1} },
	} {
		for _, size := range []int{1, 2, 16} {
			batch := claims(size)
			spoil(&batch[size/2])
			Ed25519{}.Verify(batch)
			for i, c := range batch {
				if c.Valid != (i != size/2) {
					t.Errorf("%s: claim %d of %d is valid: %v", name, i, size, c.Valid)
				}
			}
		}
	}
}

// Whoever knew a batch's weights could make two bad signatures cancel.
func TestBatchesHaveFreshWeights(t *testing.T) {
	a := batches.New().(*batcher)
	a.freshWeights()
	if copied := *a; a.freshWeights().Uint64() == copied.freshWeights().Uint64() {
		t.Error("two copies of a batcher draw the same weights")
	}
}
