package exchange

import (
	"bytes"
	"crypto/subtle"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// proofs has two ends for each way in which their next handshake can be proved.
var proofs = []func(t *testing.T) (asker, peer *end){
	func(*testing.T) (_, _ *end) { return former(1, 1), keeper(2, 2) }, // a signature
	func(*testing.T) (_, _ *end) { return keeper(1, 1), keeper(2, 2) }, // a box
	haveMet, // a tag
	func(*testing.T) (_, _ *end) { return sampler(keeper(1, 1)), keeper(2, 2) }, // an anchor
	haveChain, // a link
}

// masked returns a letter with the bits of a mask flipped. A longer mask makes it longer.
func masked(l letter, mask []byte) letter {
	l.bytes = append(bytes.Clone(l.bytes), make([]byte, max(len(mask)-len(l.bytes), 0))...)
	subtle.XORBytes(l.bytes, l.bytes, mask)
	return l
}

// tamper changes a Challenge and its Answer on their way, and then lets all packets pass. That may cost time, and nothing else.
func tamper(t *testing.T, proof int, ofChallenge, ofAnswer []byte) {
	asker, peer := proofs[proof](t)
	if proof < len(proofs)-1 {
		peer.ServiceKey = peer.ServiceKey[:22] // leaves room for a path
	}
	got := asker.ask(Request{Kind: wire.Challenge, To: peer.host, Tries: Insist})
	challenge := masked(asker.take()[0], ofChallenge)
	// A stranger's challenge gives a signed Answer a path.
	stranger := newEnd(3)
	stranger.challenge(peer)
	var flying []letter
	for _, answer := range peer.receive(challenge, stranger.take()[0]) {
		if answer.to != asker.host {
			continue
		}
		if flying = append(flying, masked(answer, ofAnswer)); len(answer.bytes) > len(challenge.bytes) {
			t.Errorf("%d bytes drew %d", len(challenge.bytes), len(answer.bytes))
		}
	}
	for until := asker.Now() + 4*time.Second; got.calls == 0 && asker.Now() < until; asker.pass(step) {
		flying = peer.receive(asker.receive(flying...)...)
	}

	r := got.reply
	// The peer says Wanted to any challenge that does. A link leaves out the flags that say nothing of the peer itself.
	unproved := wire.Wanted
	if proof == len(proofs)-1 {
		unproved |= wire.HasFile | wire.SameFile | wire.Warning
	}
	if r == nil || r.Peer.Key != peer.Signer.Key() || r.Flags&^unproved != peer.flags ||
		r.Peer.ServicePort != peer.ServicePort || r.Peer.ServiceKey != string(peer.ServiceKey) {
		t.Fatalf("proof %d with the masks %x and %x: %+v", proof, ofChallenge, ofAnswer, r)
	}
	// A wrong key that is kept would fail at its next use.
	meet(t, asker, peer, 1)
	if session := r.Peer.Session; session != nil && *session != (seal.Session{}) {
		if !votesIn(peer, *session) {
			t.Errorf("proof %d with the masks %x and %x left a wrong key for votes", proof, ofChallenge, ofAnswer)
		}
	}
}

func TestNoChangedByteOfAHandshakeChangesThePeerOrLosesIt(t *testing.T) {
	t.Parallel()
	for proof := range proofs {
		for at := range wire.ChallengeSize {
			// The top bit is the mark of a length, an ID's sign, and one that X25519 ignores.
			for _, bits := range []byte{0x01, 0x80} {
				mask := append(make([]byte, at), bits)
				tamper(t, proof, mask, nil)
				tamper(t, proof, nil, mask)
			}
		}
	}
}

func FuzzHandshake(f *testing.F) {
	for proof := range proofs {
		f.Add(uint8(proof), make([]byte, wire.ChallengeSize), make([]byte, 150))
	}
	f.Fuzz(func(t *testing.T, proof uint8, ofChallenge, ofAnswer []byte) {
		tamper(t, int(proof)%len(proofs), ofChallenge, ofAnswer)
	})
}
