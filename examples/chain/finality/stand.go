package finality

import (
	"crypto/ed25519"

	"github.com/tessellate/peersample/examples/chain/block"
)

// stand is all that a validator holds at the height that it is deciding: the rule's state, and the
// blocks and signatures behind it. A copy can be changed without changing the original.
type stand struct {
	rule
	list   list
	parent block.ID
	// blocks are those of the rule's candidate and supported, or nil.
	blocks [2]*block.Block
	// lockBy proves the candidate's lock, and latestBy has the signature of each of the latest votes.
	lockBy   signatures
	latestBy [maxSigners]signature

	// final and its certificate end the height.
	final       *block.Block
	certificate signed
	// missing is the highest block up to the base that the validator lacks. Until it has all, it only fetches.
	missing block.Ref
}

// newStand begins the height after a final block.
func newStand(last block.Ref, signers list, key ed25519.PrivateKey) *stand {
	return &stand{rule: rule{height: last.Height + 1, signers: len(signers.keys), me: signers.place(key)}, list: signers, parent: last.ID}
}

func (s *stand) lock() signed { return signed{vote{s.lockStep, s.candidate}, s.lockBy} }

func (s *stand) held(id block.ID) *block.Block {
	for _, b := range s.blocks {
		if b != nil && b.ID == id {
			return b
		}
	}
	return nil
}

// hear takes a single vote, if it is its signer's highest and rightly signed.
func (s *stand) hear(v signed) {
	if signer := v.by[0].signer(); v.step > s.latest[signer].step && s.list.valid(s.list.voteText(s.height, v.vote), v.by) {
		s.latest[signer], s.latestBy[signer] = v.vote, v.by[0]
		if v.step.phase() != support {
			s.holds[signer] = v.block
		}
	}
}

// sign puts the signer's own vote among those that it passes on.
func (s *stand) sign(key ed25519.PrivateKey) {
	s.hear(signed{s.own, signatures{s.list.sign(key, s.list.voteText(s.height, s.own))}})
}

// isNewProof says whether v is a true lock or certificate, which the validator lacks.
func (s *stand) isNewProof(v signed) bool {
	return s.lacks(v.vote) && s.list.proven(s.list.voteText(s.height, v.vote), v.by)
}

// take is given a block with its certificate, with its lock, or with no proof.
func (s *stand) take(b *block.Block, proof signed) {
	switch {
	case b.Height != s.height || b.Parent != s.parent:
		return
	case len(proof.by) == 0:
		s.prefer(b.ID)
	case proof.step.phase() == commit:
		s.final, s.certificate = b, proof
	case s.lacks(proof.vote):
		s.takeLock(proof.vote)
		s.lockBy = proof.by
	}
	if b.ID == s.candidate {
		s.blocks = [2]*block.Block{b, s.held(s.supported)}
	}
}

// assemble makes a lock or a certificate out of single votes for a block that the validator holds.
func (s *stand) assemble() {
	for _, v := range s.latest {
		if b := s.held(v.block); b != nil && s.lacks(v) && count(s.latest[:], v) >= needed(s.signers) {
			proof := signed{vote: v}
			for signer, each := range s.latest {
				if each == v && len(proof.by) < needed(s.signers) {
					proof.by = append(proof.by, s.latestBy[signer])
				}
			}
			s.take(b, proof)
			return
		}
	}
}
