package finality

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// minSigners is the fewest of which one may be faulty.
	minSigners = 4
	// maxSigners is the most whose votes fit into one reply.
	maxSigners = 9
)

// verify is a variable so that a simulation checks each signature once, and not once for each validator.
var verify = ed25519.Verify

type publicKey [ed25519.PublicKeySize]byte

// list says who signs at some height.
type list struct {
	// chain is covered by every signature, so that none counts under another genesis file.
	chain Hash
	// serial counts the handovers so far.
	serial uint32
	keys   []publicKey
}

func (l list) check() error {
	if len(l.keys) < minSigners || len(l.keys) > maxSigners {
		return fmt.Errorf("it names %d signers: name from %d to %d, such as seven", len(l.keys), minSigners, maxSigners)
	}
	for _, key := range l.keys {
		if count(l.keys, key) > 1 {
			return fmt.Errorf("it names signer %x twice", key)
		}
	}
	return nil
}

// place returns -1 for a key that is no signer's.
func (l list) place(key ed25519.PrivateKey) int {
	return slices.Index(l.keys, publicKey(key.Public().(ed25519.PublicKey)))
}

func (l list) sign(key ed25519.PrivateKey, text []byte) signature {
	return signature(append([]byte{byte(l.place(key))}, ed25519.Sign(key, text)...))
}

// valid says whether each signature is right, and of another signer.
func (l list) valid(text []byte, by signatures) bool {
	var seen [maxSigners]bool
	for _, s := range by {
		signer := s.signer()
		if signer >= len(l.keys) || seen[signer] || !verify(l.keys[signer][:], text, s[1:]) {
			return false
		}
		seen[signer] = true
	}
	return true
}

// proven says whether over two thirds of the signers have signed a text.
func (l list) proven(text []byte, by signatures) bool {
	return len(by) >= needed(len(l.keys)) && l.valid(text, by)
}

// voteText is what a signer signs to vote.
func (l list) voteText(height uint64, v vote) []byte {
	return v.append(binary.BigEndian.AppendUint64(append([]byte("chain vote\x00"), l.chain[:]...), height))
}

// append and read leave out the chain, which every reader knows.
func (l list) append(to []byte) []byte {
	to = append(binary.BigEndian.AppendUint32(to, l.serial), byte(len(l.keys)))
	for _, key := range l.keys {
		to = append(to, key[:]...)
	}
	return to
}

func (l *list) read(from *cryptobyte.String) bool {
	var n uint8
	if !from.ReadUint32(&l.serial) || !from.ReadUint8(&n) {
		return false
	}
	l.keys = make([]publicKey, n)
	for i := range l.keys {
		if !from.CopyBytes(l.keys[i][:]) {
			return false
		}
	}
	return l.check() == nil
}
