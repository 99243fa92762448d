package testbed

import (
	"bytes"
	"hash/crc32"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// notary is the attackers' signature scheme. It remembers the last thing that
// they signed, and so can tell a genuine answer from a forged or relayed one
// without arithmetic. Only the others must be verified by the emulated network,
// whose work is charged to the node.
type notary struct {
	sign.Ed25519
	codec         *wire.Network
	last          sign.Signed
	tag           wire.Tag
	short         bool
	transcriptBuf []byte
	packetBuf     []byte
	// signers has the latest for each place that a seed hashes to. Deriving a key costs as much
	// as signing, and a seated fake signs many votes.
	signers [1 << 12]notarySigner
}

type notarySigner struct {
	sign.Signer
	seed   [32]byte
	notary *notary
	sealer *seal.Responder // nil until it is needed
}

func newNotary() *notary { return &notary{codec: wire.NewNetwork(networkName)} }

// Signer implements sign.Scheme.
func (n *notary) Signer(seed [32]byte) sign.Signer { return *n.signerOf(seed) }

// Sealer implements adversary.Sealers.
func (n *notary) Sealer(seed [32]byte) *seal.Responder {
	s := n.signerOf(seed)
	if s.sealer == nil {
		s.sealer = seal.NewResponder(n.codec, seed)
	}
	return s.sealer
}

func (n *notary) signerOf(seed [32]byte) *notarySigner {
	s := &n.signers[crc32.ChecksumIEEE(seed[:])%uint32(len(n.signers))]
	if s.Signer == nil || s.seed != seed {
		*s = notarySigner{n.Ed25519.Signer(seed), seed, n, nil}
	}
	return s
}

func (s notarySigner) Sign(message []byte) sign.Signature {
	last := &s.notary.last
	s.notary.short = false
	last.Key, last.Signature, last.Message = s.Key(), s.Signer.Sign(message), append(last.Message[:0], message...)
	return last.Signature
}

// Saw implements adversary.Witness.
func (n *notary) Saw(answer *wire.Packet, from prefix.Host) {
	n.last.Key, n.last.Signature, n.tag, n.short = answer.Key, answer.Signature, answer.Tag, answer.Short
	n.last.Message = n.codec.AppendTranscript(n.last.Message[:0], answer, from)
}

// stamp marks the envelope of an attacker's packet, and returns what goes in it. A short answer names no key,
// and a fake that keeps changing its own may have several on their way at once. So the notary adds it.
func (n *notary) stamp(e *envelope, packet []byte) []byte {
	e.hostile = !n.genuine(e.from, packet)
	if e.keyed = !e.hostile && n.short; !e.keyed {
		return packet
	}
	n.packetBuf = append(append(n.packetBuf[:0], packet...), n.last.Key[:]...)
	return n.packetBuf
}

// genuine reports whether packet is an answer that is rightly proved for from.
func (n *notary) genuine(from prefix.Host, packet []byte) bool {
	if wire.KindOf(packet) != wire.Answer {
		return false
	}
	var p wire.Packet
	if n.codec.Parse(packet, &p) != nil || p.Short && p.Tag != n.tag || !p.Short && (p.Key != n.last.Key || p.Signature != n.last.Signature) {
		return false
	}
	n.transcriptBuf = n.codec.AppendTranscript(n.transcriptBuf[:0], &p, from)
	return bytes.Equal(n.transcriptBuf, n.last.Message)
}
