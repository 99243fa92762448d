package wire

import (
	"bytes"
	"crypto/sha256"
)

// ReturnToken makes a Challenge's token the path of its Answer. The path takes the room that
// the service key leaves, so that an Answer never outgrows its Challenge.
func (p *Packet) ReturnToken(challenge *Packet) {
	if challenge.Token != (Nonce{}) && len(p.ServiceKey)+nonceSize <= MaxServiceKey {
		p.Path = challenge.Token[:]
	}
}

// climb returns the root, which an Answer signs. With no path that is the nonce.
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
