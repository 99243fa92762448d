package wire

import (
	"bytes"
	"crypto/sha256"
)

// One signature answers several challenges: it covers the root of a Merkle tree with a leaf for each, and
// an Answer has the path from its leaf. An attacker wants another's secret out of its own path. So every
// leaf is a hash of its challenge's token, and labels keep leaves, nonces and inner nodes apart.
//
// A Challenge whose nonce is the hash of its token asks for a brief Answer. That has the token in the
// nonce's place, which leaves the path more room. For any other Challenge the token is the first step of the path.

const (
	// MaxLeaves is the most challenges that share a signature.
	MaxLeaves = 1 << maxPath
	maxPath   = MaxServiceKey / nonceSize

	// With a token, neither label makes the 32 bytes that an inner node hashes.
	nonceLabel = "peersample nonce 1\x00"
	leafLabel  = "peersample leaf 1\x00"
)

// NonceOf returns the nonce with which a Challenge asks for a brief Answer.
func NonceOf(token Nonce) Nonce { return labelled(nonceLabel, token) }

// Receipt shows that its sender has read a push with this cookie, and does not give the cookie away.
func Receipt(cookie uint64) uint64 {
	var secret Nonce
	order.PutUint64(secret[:], cookie)
	sum := labelled("peersample receipt 1\x00", secret)
	return order.Uint64(sum[:])
}

func labelled(label string, token Nonce) Nonce {
	var text [sha256.BlockSize]byte
	sum := sha256.Sum256(append(append(text[:0], label...), token[:]...))
	return Nonce(sum[:])
}

// Leaf is what an Answer needs of its Challenge.
type Leaf struct {
	Nonce, Token Nonce
	Brief        bool
}

// Leaf returns that of a Challenge.
func (p *Packet) Leaf() Leaf { return Leaf{p.Nonce, p.Token, p.Nonce == NonceOf(p.Token)} }

func (l *Leaf) hash() Nonce {
	if l.Brief {
		return labelled(leafLabel, l.Token)
	}
	return join(l.Nonce, l.Token)
}

// Leaves returns how many challenges can share a signature. A path takes the room that the service
// key leaves, so that an Answer never outgrows its Challenge.
func Leaves(serviceKey []byte, brief bool) int {
	hashes := (MaxServiceKey - len(serviceKey)) / nonceSize
	if !brief {
		hashes--
	}
	return 1 << max(hashes, 0)
}

// ReturnToken makes p the Answer to a Challenge that is signed alone. Its service key must be set.
func (p *Packet) ReturnToken(challenge *Packet) {
	p.Brief, p.Token, p.Path = challenge.Leaf().Brief, challenge.Token, nil
	if !p.Brief && challenge.Token != (Nonce{}) && len(p.ServiceKey)+nonceSize <= MaxServiceKey {
		p.Path = challenge.Token[:]
	}
}

// Tree has the shape of RFC 6962: a node without a sibling moves up as it is.
type Tree struct {
	leaves []Leaf
	levels [maxPath + 1][MaxLeaves]Nonce
	path   [maxPath * nonceSize]byte
}

// Build makes the tree of up to Leaves leaves, all brief or none.
func (t *Tree) Build(leaves []Leaf) {
	t.leaves = leaves
	for i := range leaves {
		t.levels[0][i] = leaves[i].hash()
	}
	for level, width := 0, len(leaves); width > 1; level, width = level+1, (width+1)/2 {
		nodes := &t.levels[level]
		for i := 0; i < width; i += 2 {
			parent := nodes[i]
			if i+1 < width {
				parent = join(parent, nodes[i+1])
			}
			t.levels[level+1][i/2] = parent
		}
	}
}

// Address makes p the Answer to the nth leaf. Its path is good until the next call.
func (t *Tree) Address(p *Packet, nth int) {
	leaf := &t.leaves[nth]
	p.Nonce, p.Token, p.Brief, p.Path = leaf.Nonce, leaf.Token, leaf.Brief, t.path[:0]
	if !leaf.Brief {
		p.Path = append(p.Path, leaf.Token[:]...)
	}
	for level, width := 0, len(t.leaves); width > 1; level, width = level+1, (width+1)/2 {
		if sibling := nth>>level ^ 1; sibling < width {
			p.Path = append(p.Path, t.levels[level][sibling][:]...)
		}
	}
}

// root returns what an Answer's path leads to.
func (p *Packet) root() Nonce {
	if p.Brief {
		return climb(labelled(leafLabel, p.Token), p.Path)
	}
	return climb(p.Nonce, p.Path)
}

func climb(node Nonce, path []byte) Nonce {
	for ; len(path) > 0; path = path[nonceSize:] {
		node = join(node, Nonce(path))
	}
	return node
}

// join hashes two nodes in byte order, so that a path need not say left or right.
func join(a, b Nonce) Nonce {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	var pair [2 * nonceSize]byte
	copy(pair[copy(pair[:], a[:]):], b[:])
	sum := sha256.Sum256(pair[:])
	return Nonce(sum[:])
}
