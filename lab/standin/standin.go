// Package standin has the quick signature of runs in virtual time, and the hash that it is made of.
package standin

import (
	"encoding/binary"
	"math/bits"

	"github.com/tessellate/peersample/internal/node/protocol/sign"
)

// Scheme replaces Ed25519, which would take nine tenths of a run. A signature
// is a 64-bit hash of the key and the message, so a replayed, relayed or altered
// answer fails as a real one would. Anyone could forge one; the lab's attackers
// sign only through the Signers of their own keys.
type Scheme struct{}

// Signer implements sign.Scheme.
func (Scheme) Signer(seed [32]byte) sign.Signer {
	var signer Signer
	for i := 0; i < len(signer); i += 8 {
		binary.LittleEndian.PutUint64(signer[i:], Hash(uint64(i), seed[:]))
	}
	return &signer
}

// Verify implements sign.Scheme.
func (Scheme) Verify(signatures []sign.Signed) {
	for i := range signatures {
		signed := &signatures[i]
		signed.Valid = signed.Signature == (*Signer)(&signed.Key).Sign(signed.Message)
	}
}

// Signer signs for the key that it is.
type Signer sign.Key

// Key implements sign.Signer.
func (s *Signer) Key() sign.Key { return sign.Key(*s) }

// Sign implements sign.Signer.
func (s *Signer) Sign(message []byte) sign.Signature {
	var signature sign.Signature
	binary.LittleEndian.PutUint64(signature[:], Hash(Hash(0, s[:]), message))
	return signature
}

// Hash folds data into state, eight bytes to a multiplication.
func Hash(state uint64, data []byte) uint64 {
	state = Fold(state, uint64(len(data)))
	for ; len(data) >= 8; data = data[8:] {
		state = Fold(state, binary.LittleEndian.Uint64(data))
	}
	var tail [8]byte
	copy(tail[:], data)
	return Fold(state, binary.LittleEndian.Uint64(tail[:]))
}

// Fold is Hash for one word.
func Fold(state, word uint64) uint64 {
	hi, lo := bits.Mul64(state^word^0x243f6a8885a308d3, 0x9e3779b97f4a7c15)
	return hi ^ lo
}
