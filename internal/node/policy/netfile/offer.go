package netfile

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/note"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Checking a file's signature takes the whole file. So each signer also signs the file's rank
// alone, and one packet can then prove that a newer file exists. Those signatures
// travel among the note's, under a name of their own.
const (
	offerName = "offer"
	// A signature starts with the hash of its key.
	keyHashSize   = 4
	signatureSize = keyHashSize + ed25519.SignatureSize
)

// offerText can't pass for a file, which starts with Heading.
func offerText(network string, r wire.Rank) []byte {
	return fmt.Appendf(nil, "peersample offer 1\n%d\n%d\n%x\n%s", r.Rotation, r.Serial, r.Digest, network)
}

// offerSigner signs an offer's text in place of the note's.
type offerSigner struct {
	note.Signer
	text []byte
}

func (offerSigner) Name() string { return offerName }

func (s offerSigner) Sign([]byte) ([]byte, error) { return s.Signer.Sign(s.text) }

// proofIn returns as many of a signed file's signatures of its rank as fit in a packet.
func proofIn(signed []byte) (proof []byte) {
	n, _ := openNote(signed) // as Split has done
	for _, line := range n.UnverifiedSigs {
		raw, _ := base64.StdEncoding.DecodeString(line.Base64) // as openNote has done
		if line.Name == offerName && len(raw) == signatureSize && len(proof)+len(raw) <= wire.PieceRoom {
			proof = append(proof, raw...)
		}
	}
	return proof
}

// Proof returns what shows a peer that the newest file exists. It is empty if an earlier release has signed that.
func (c *Chain) Proof() []byte { return c.Newest().proof }

// Proves reports whether a key in force has signed a file of that rank. It checks one signature at most.
func (c *Chain) Proves(r wire.Rank, proof []byte) bool {
	f := c.Newest()
	keys := slices.Concat(f.signers.verifiers(), f.timers.verifiers())
	for ; len(proof) >= signatureSize; proof = proof[signatureSize:] {
		for _, key := range keys {
			if key.KeyHash() == binary.BigEndian.Uint32(proof) {
				return key.Verify(offerText(f.Network, r), proof[keyHashSize:signatureSize])
			}
		}
	}
	return false
}
