// Package sign holds the signature scheme behind an interface, so that the
// simulator can replace it with a cheap one.
package sign

// Key is a node's public key.
type Key [32]byte

// Signature is a signature by a Key.
type Signature [64]byte

// Signer signs for one key. It is not safe for concurrent use.
type Signer interface {
	Key() Key
	Sign(message []byte) Signature
}

// Signed is a message with a signature that is yet to be checked.
type Signed struct {
	Key       Key
	Signature Signature
	Message   []byte
	// Valid is the verdict, set by Verify.
	Valid bool
}

// Scheme makes and checks signatures.
type Scheme interface {
	// Signer derives a key pair from a secret seed.
	Signer(seed [32]byte) Signer
	// Verify sets Valid in each.
	Verify(signatures []Signed)
}
