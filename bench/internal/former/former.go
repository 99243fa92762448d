// Package former has the boxed answers of release 0.8, so that a daemon of that release is measured among its own kind.
//
//	offer  kind(1) ID(32) share(32) or ticket(16), after a Challenge's token
//	box    salt(8) sealed flags and any ticket's key, zeros, 255, in the place of an Answer's signature
//
// It works on a Challenge's bytes, and must stay as it is whatever becomes of the protocol.
package former

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
	"golang.org/x/crypto/chacha20poly1305"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	nonceAt, targetAt, tokenAt, kindAt, idAt, shareAt = 17, 33, 51, 67, 68, 100
	saltSize, boxMark, answerBit                      = 8, 0xff, 0x80
)

// Challenge is a whole packet.
type Challenge []byte

// Kind returns ShareQuery or TicketQuery if the challenge has such an offer, and otherwise zero.
func (c Challenge) Kind() wire.Kind {
	if len(c) != wire.ChallengeSize || c[kindAt] != byte(wire.ShareQuery) && c[kindAt] != byte(wire.TicketQuery) {
		return 0
	}
	return wire.Kind(c[kindAt])
}

// IsFor reports whether it has an offer to the owner of an ID.
func (c Challenge) IsFor(id sign.Key) bool {
	return c.Kind() != 0 && (sign.Key(c[idAt:]) == id || c.Kind() == wire.ShareQuery && sign.Key(c[idAt:]) == sign.Key{})
}

// Offer writes an offer into it.
func (c Challenge) Offer(kind wire.Kind, id sign.Key, shareOrTicket []byte) {
	copy(c[kindAt:], slices.Concat([]byte{byte(kind)}, id[:], shareOrTicket))
}

// sealing returns the nonce and the associated data of its box.
func (c Challenge) sealing(salt, transcript []byte) (nonce, data []byte) {
	offered := c[shareAt:][:len(wire.Ticket{})]
	if c.Kind() == wire.ShareQuery {
		offered = slices.Concat(c[targetAt:tokenAt], c[shareAt:][:len(wire.Share{})])
	}
	return slices.Concat(c[nonceAt:targetAt], salt), slices.Concat([]byte{c[kindAt] | answerBit}, c[nonceAt:][:wire.ShortNonce], offered, transcript)
}

// Box takes up the offer, as the node with this seed does. Its tickets serve the votes of package seal.
func (c Challenge) Box(network *wire.Network, seed [32]byte, at prefix.Host, transcript []byte) (box sign.Signature) {
	private := ed25519.NewKeyFromSeed(seed[:])
	id, offered := sign.Key(private[ed25519.SeedSize:]), c[shareAt:][:len(wire.Share{})]
	secret, _ := hkdf.Key(sha256.New, seed[:], nil, string(network.AppendParties([]byte("peersample tickets 1\x00"), id, prefix.Host{})), sha256.Size)
	keyOf := func(ticket []byte) []byte {
		return new(sha256.Sum256(slices.Concat([]byte{0, 0, 0, 1}, secret, ticket[:len(wire.Ticket{})])))[:]
	}
	key, plain := keyOf(offered), []byte{0}
	if c.Kind() == wire.ShareQuery {
		shared, _ := x25519.X25519(x25519.EdPrivateKeyToX25519(private), offered) // or the box will not open
		derive := func(counter byte) []byte {
			mac := hmac.New(sha256.New, []byte("peersample vote 1"))
			mac.Write(network.AppendParties(slices.Concat([]byte{0, 0, 0, counter}, shared, offered), id, at))
			return mac.Sum(nil)
		}
		key, plain = derive(1), append(plain, keyOf(derive(2))...)
	}
	cipher, _ := chacha20poly1305.NewX(key) // the size is right
	nonce, data := c.sealing(box[:saltSize], transcript)
	copy(box[saltSize:], cipher.Seal(nil, nonce, plain, data))
	box[len(box)-1] = boxMark
	return box
}

// Open returns the session for later queries, if a box was sealed for this challenge in the session that it offered.
func (c Challenge) Open(session seal.Session, box sign.Signature, transcript []byte) (_ seal.Session, ok bool) {
	size := 1 + chacha20poly1305.Overhead
	if c.Kind() == wire.ShareQuery {
		size += len(session.Key)
	}
	cipher, _ := chacha20poly1305.NewX(session.Key[:]) // the size is right
	nonce, data := c.sealing(box[:saltSize], transcript)
	plain, err := cipher.Open(nil, nonce, box[saltSize:][:size], data)
	if err == nil {
		copy(session.Key[:], plain[1:])
	}
	return session, err == nil
}
