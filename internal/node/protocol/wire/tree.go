package wire

import (
	"bytes"
	"crypto/sha256"
)

// One signature answers several challenges: it covers the root of a Merkle tree with a leaf for each, and
// an Answer has the path from its leaf. An attacker wants another's secret out of its own path. So every
// leaf is a hash of its challenge's nonce, and labels keep leaves, echoes and inner nodes apart.

const (
	// MaxLeaves is the most challenges that share a signature.
	MaxLeaves = 1 << maxPath
	maxPath   = MaxServiceKey / nonceSize

	// With a nonce, neither label makes the 32 bytes that an inner node hashes.
	echoLabel = "peersample nonce 1\x00"
	leafLabel = "peersample leaf 1\x00"
	// An anchor is hashed into its leaf. As a node of its own it could be taken for another's leaf, which that one can choose.
	anchorLabel = "peersample anchor 1\x00"
)

// Echo returns what follows the header, and so what a Cookie repeats: the nonce, or for a long Challenge its hash.
func (p *Packet) Echo() Nonce {
	if p.Kind == Challenge && !p.Short {
		return labelled(echoLabel, p.Nonce)
	}
	return p.Nonce
}

// Receipt shows that its sender has read a push with this cookie, and does not give the cookie away.
func Receipt(cookie uint64) uint64 {
	var secret Nonce
	order.PutUint64(secret[:], cookie)
	sum := labelled("peersample receipt 1\x00", secret)
	return order.Uint64(sum[:])
}

func labelled(label string, nonce Nonce, anchor ...byte) Nonce {
	var text [sha256.BlockSize]byte
	sum := sha256.Sum256(append(append(append(text[:0], label...), nonce[:]...), anchor...))
	return Nonce(sum[:])
}

// Leaves returns how many challenges can share a signature. A path takes the room that the service
// key leaves, so that an Answer never outgrows its Challenge.
func Leaves(serviceKey []byte) int { return 1 << ((MaxServiceKey - len(serviceKey)) / nonceSize) }

// Tree has the shape of RFC 6962: a node without a sibling moves up as it is.
type Tree struct {
	leaves, anchors []Nonce
	levels          [maxPath + 1][MaxLeaves]Nonce
	path            [maxPath * nonceSize]byte
}

// Build makes the tree of the nonces of up to Leaves challenges, or of half as many that each have an anchor.
func (t *Tree) Build(leaves []Nonce, anchors ...Nonce) {
	t.leaves, t.anchors = leaves, anchors
	for i := range leaves {
		if len(anchors) > 0 {
			t.levels[0][i] = labelled(anchorLabel, leaves[i], anchors[i][:]...)
		} else {
			t.levels[0][i] = labelled(leafLabel, leaves[i])
		}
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
	p.Nonce, p.Path = t.leaves[nth], t.path[:0]
	if p.Anchored = len(t.anchors) > 0; p.Anchored {
		p.Path = append(p.Path, t.anchors[nth][:]...)
	}
	for level, width := 0, len(t.leaves); width > 1; level, width = level+1, (width+1)/2 {
		if sibling := nth>>level ^ 1; sibling < width {
			p.Path = append(p.Path, t.levels[level][sibling][:]...)
		}
	}
}

// Anchor returns that of a long Answer, if it has one.
func (p *Packet) Anchor() (_ Nonce, ok bool) {
	if !p.Anchored || p.Short {
		return Nonce{}, false
	}
	return Nonce(p.Path), true
}

// root returns what an Answer's path leads to. A short one has only its nonce.
func (p *Packet) root() Nonce {
	if p.Short {
		return p.Nonce
	}
	if anchor, ok := p.Anchor(); ok {
		return climb(labelled(anchorLabel, p.Nonce, anchor[:]...), p.Path[len(anchor):])
	}
	return climb(labelled(leafLabel, p.Nonce), p.Path)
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
