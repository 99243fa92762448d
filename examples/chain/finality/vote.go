package finality

import (
	"crypto/ed25519"
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"

	"github.com/tessellate/peersample/examples/chain/block"
)

// A height is decided in rounds, from 0, and a signer votes in up to three phases of each.
type phase uint32

const (
	ready   phase = iota // "I have given up the earlier rounds, and hold this block"
	support              // "I would take this block"
	commit               // "I have seen its lock"
	phases
)

// step numbers the phases of all rounds in order. Every signer starts at step 0, without a vote.
type step uint32

func stepOf(round int, p phase) step { return step(round)*step(phases) + step(p) }
func (s step) round() int            { return int(s / step(phases)) }
func (s step) phase() phase          { return phase(s) % phases }

// none stands for no block.
var none block.ID

type vote struct {
	step  step
	block block.ID
}

func (v vote) append(to []byte) []byte {
	return append(binary.BigEndian.AppendUint32(to, uint32(v.step)), v.block[:]...)
}

func (v *vote) read(from *cryptobyte.String) bool {
	return from.ReadUint32((*uint32)(&v.step)) && from.CopyBytes(v.block[:])
}

// signed is a vote with the signature of one signer, or with those of enough signers to prove it.
// Proven support is a lock, and a proven commit is a certificate.
//
//	step (4), block's ID (32), number of signatures (1), and for each: signer (1), signature (64)
type signed struct {
	vote
	by signatures
}

func (s signed) append(to []byte) []byte { return s.by.append(s.vote.append(to)) }

func (s *signed) read(from *cryptobyte.String) bool { return s.vote.read(from) && s.by.read(from) }

// signature starts with its signer's place in the list.
type signature [1 + ed25519.SignatureSize]byte

func (s signature) signer() int { return int(s[0]) }

type signatures []signature

func (all signatures) append(to []byte) []byte {
	to = append(to, byte(len(all)))
	for _, s := range all {
		to = append(to, s[:]...)
	}
	return to
}

func (all *signatures) read(from *cryptobyte.String) bool {
	var n uint8
	if !from.ReadUint8(&n) || n > maxSigners {
		return false
	}
	*all = make(signatures, n)
	for i := range *all {
		if s := &(*all)[i]; !from.CopyBytes(s[:]) || s.signer() >= maxSigners {
			return false
		}
	}
	return true
}
