package wire

import (
	"bytes"
	"crypto/sha256"
)

// maxLeaves is the most nonces under one signature.
const maxLeaves = 1 << (MaxServiceKey / nonceSize)

// Leaves returns how many nonces one signature can cover. The path takes the
// room that the service key leaves, so an Answer never outgrows its Challenge.
func Leaves(serviceKey []byte) int { return 1 << ((MaxServiceKey - len(serviceKey)) / nonceSize) }

// Tree lets one signature answer several challenges. It is a hash tree over
// their nonces, whose root can't be computed before every one of them is known.
// The root of a single nonce is the nonce. The zero Tree is empty.
type Tree struct {
	// nodes holds the leaves, and after Seal the levels above them, the lowest first.
	nodes  [2*maxLeaves + 2]Nonce
	leaves int
}

// Add appends a leaf, up to the number that Leaves allows.
func (t *Tree) Add(nonce Nonce) {
	t.nodes[t.leaves] = nonce
	t.leaves++
}

// Seal computes the inner nodes. A node without a sibling moves up unchanged.
func (t *Tree) Seal() {
	for start, width := 0, t.leaves; width > 1; start, width = start+width, (width+1)/2 {
		level, above := t.nodes[start:start+width], t.nodes[start+width:]
		for i := 0; i < width; i += 2 {
			above[i/2] = level[i]
			if i+1 < width {
				above[i/2] = join(level[i], level[i+1])
			}
		}
	}
}

// AppendPath appends the siblings on the way from a leaf of a sealed tree to its root.
func (t *Tree) AppendPath(path []byte, leaf int) []byte {
	for start, width := 0, t.leaves; width > 1; start, width, leaf = start+width, (width+1)/2, leaf/2 {
		if sibling := leaf ^ 1; sibling < width {
			path = append(path, t.nodes[start+sibling][:]...)
		}
	}
	return path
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
