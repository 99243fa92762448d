package sim

import (
	"encoding/binary"
	"math/bits"

	"github.com/tessellate/peersample/internal/protocol/sign"
)

// standIn replaces Ed25519, which would take nine tenths of a run. A signature
// is a 64-bit hash of the key and the message, so a replayed, relayed or altered
// answer fails as a real one would. Anyone could forge one; the lab's attackers
// sign only through the Signers of their own keys.
type standIn struct{}

func (standIn) Signer(seed [32]byte) sign.Signer {
	var signer standInSigner
	for i := 0; i < len(signer); i += 8 {
		binary.LittleEndian.PutUint64(signer[i:], hash(uint64(i), seed[:]))
	}
	return &signer
}

func (standIn) Verify(claims []sign.Claim) {
	for i := range claims {
		claim := &claims[i]
		claim.Valid = claim.Signature == (*standInSigner)(&claim.Key).Sign(claim.Message)
	}
}

type standInSigner sign.Key

func (s *standInSigner) Key() sign.Key { return sign.Key(*s) }

func (s *standInSigner) Sign(message []byte) sign.Signature {
	var signature sign.Signature
	binary.LittleEndian.PutUint64(signature[:], hash(hash(0, s[:]), message))
	return signature
}

// hash folds data into state, eight bytes to a multiplication.
func hash(state uint64, data []byte) uint64 {
	state = fold(state, uint64(len(data)))
	for ; len(data) >= 8; data = data[8:] {
		state = fold(state, binary.LittleEndian.Uint64(data))
	}
	var tail [8]byte
	copy(tail[:], data)
	return fold(state, binary.LittleEndian.Uint64(tail[:]))
}

func fold(state, word uint64) uint64 {
	hi, lo := bits.Mul64(state^word^0x243f6a8885a308d3, 0x9e3779b97f4a7c15)
	return hi ^ lo
}
