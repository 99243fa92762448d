package seal

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"

	"github.com/cloudflare/circl/dh/x25519" //nolint:staticcheck // deprecated for fear of quantum computers, which would break the IDs too
	convert "github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const agreementLabel = "peersample vote 1"

// agreement is the part of it that both ends do alike: one X25519, and the one-step key derivation of
// NIST SP 800-56C. HPKE's longer derivation from the same inputs would add a twentieth to a voter's time.
type agreement struct {
	network *wire.Network
	mac     hash.Hash
	// Scratch space.
	in, out, transcript []byte
}

func newAgreement(network *wire.Network) agreement {
	return agreement{network: network, mac: hmac.New(sha256.New, []byte(agreementLabel))}
}

// agree takes one end's secret and the other's public key, unless that is of low order. The session's key is
// for the reply to the ShareQuery, which has the ticket's own key.
func (a *agreement) agree(secret, public [32]byte, share wire.Share, id sign.Key, target prefix.Host) (_ Session, ok bool) {
	var shared x25519.Key
	if !x25519.Shared(&shared, (*x25519.Key)(&secret), (*x25519.Key)(&public)) {
		return Session{}, false
	}
	const counterEnd = 3
	a.in = append(append(append(a.in[:0], 0, 0, 0, 0), shared[:]...), share[:]...)
	a.in, a.out = a.network.AppendParties(a.in, id, target), a.out[:0]
	for range 2 {
		a.in[counterEnd]++
		a.mac.Reset()
		a.mac.Write(a.in)
		a.out = a.mac.Sum(a.out)
	}
	return Session{Key: Key(a.out), Ticket: wire.Ticket(a.out[len(Key{}):])}, true
}

// Share is a caller's key pair. Whoever has its secret can pass as any peer that is asked with it, so it is soon dropped.
type Share struct {
	Public wire.Share
	secret [32]byte
}

// NewShare takes fresh, secret bytes.
func NewShare(secret [32]byte) Share {
	s := Share{secret: secret}
	convert.ScalarBaseMult((*[32]byte)(&s.Public), &secret) // in half of CIRCL's time
	return s
}
