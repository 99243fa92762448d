package seal

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// One signature can prove a peer's key at later meetings too, for a few hashes and no agreement. Each end has a chain
// in which a link is the hash of the next (Lamport's one-time passwords). The challenger's link 0 is the nonce of its first
// challenge, and the peer signs its own link 0 with that. At the nth later meeting each shows its link n.
//
// An attacker who has seen all of this wants to answer for a peer that has gone. It needs the peer's next link, which no hash
// gives. The peer shows that only for the challenger's next, which is secret until the challenge is sent. And the peer's
// chain follows from its address and from what it says of itself, so it shows another chain once either has changed.

// Links is how many meetings a chain serves. Each costs both ends as many hashes, so a longer one saves less than it costs.
const Links = 8

// passingFlags differ from one Answer to the next, so no link proves them. Whoever could change them could also answer with a key of its own.
const passingFlags = wire.Wanted | wire.HasFile | wire.SameFile | wire.Warning

// Link is its number (1), and 15 bytes of a hash.
type Link [16]byte

// down returns an earlier link. The peer's address is hashed in, so that one search can't serve against all peers.
func (l Link) down(number uint8, peer prefix.Host) Link {
	var room [sha256.BlockSize]byte
	text := append(wire.AppendHost(append(room[:0], "peersample link 1\x00"...), peer), l[:]...)
	link := (*Link)(text[len(text)-len(l):])
	for link[0] > number {
		sum := sha256.Sum256(text)
		sum[0] = link[0] - 1
		*link = Link(sum[:])
	}
	return *link
}

// linkOf returns a link of the chain that follows from a secret and a message.
func (s *Secret) linkOf(message []byte, number uint8, peer prefix.Host) Link {
	last := Link(s.sum(message))
	last[0] = Links
	return last.down(number, peer)
}

// statementOf returns what an Answer's link proves, with one of the two links 0.
func (a *agreement) statementOf(answer *wire.Packet, first Link, target prefix.Host) []byte {
	return a.transcriptOf(&wire.Packet{Short: true, Nonce: wire.Nonce(first), Flags: answer.Flags &^ passingFlags, ServicePort: answer.ServicePort, ServiceKey: answer.ServiceKey}, target)
}

// Link returns the node's link for a challenger's, unless no chain is so long.
func (r *Responder) Link(answer *wire.Packet, theirs Link, target prefix.Host) (_ Link, ok bool) {
	if theirs[0] > Links {
		return Link{}, false
	}
	return r.secrets.linkOf(r.agreement.statementOf(answer, theirs.down(0, target), target), theirs[0], target), true
}

// Chain is what a challenger keeps of both chains, in the room of a Secret: the
// number of its latest link (1), a salt for its own chain (7), and a keyed hash of what the peer has signed (8).
type Chain [16]byte

const signedAt = 8

// NewChain takes a random number.
func NewChain(salt uint64) (c Chain) {
	binary.LittleEndian.PutUint64(c[:], salt<<8)
	return c
}

// Advance moves on to a link that has never been shown, if there is one.
func (c *Chain) Advance() bool {
	if c[0] == Links {
		return false
	}
	c[0]++
	return true
}

// Chains is the challenger's end. It is not safe for concurrent use.
type Chains struct {
	agreement agreement
	secret    Secret
}

// NewChains takes fresh, secret bytes.
func NewChains(network *wire.Network, secret Secret) *Chains {
	return &Chains{agreement{network: network}, secret}
}

// Link returns the challenger's latest.
func (c *Chains) Link(chain *Chain, target prefix.Host) Link {
	var room [sha256.BlockSize]byte
	return c.secret.linkOf(wire.AppendHost(append(room[:0], chain[1:signedAt]...), target), chain[0], target)
}

// Anchor notes the peer's link 0, if a long Answer has one. It counts only once the signature does.
func (c *Chains) Anchor(chain *Chain, answer *wire.Packet, target prefix.Host) bool {
	first, ok := answer.Anchor()
	if ok {
		copy(chain[signedAt:], c.hash(answer, Link(first), target))
	}
	return ok
}

// HasLink reports whether a short Answer has the peer's link for the challenger's latest.
func (c *Chains) HasLink(chain *Chain, answer *wire.Packet, target prefix.Host) bool {
	theirs := Link(answer.Tag)
	return theirs[0] == chain[0] && subtle.ConstantTimeCompare(chain[signedAt:], c.hash(answer, theirs.down(0, target), target)) == 1
}

// hash is keyed, so that a forger can't try its guesses at home.
func (c *Chains) hash(answer *wire.Packet, first Link, target prefix.Host) []byte {
	sum := c.secret.sum(c.agreement.statementOf(answer, first, target))
	return sum[signedAt:]
}
