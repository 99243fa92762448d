package seal

import (
	"crypto/cipher"
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Key seals and opens boxes.
type Key [chacha20poly1305.KeySize]byte

// Session is a key, and the ticket for a caller's later queries.
type Session struct {
	Key    Key
	Ticket wire.Ticket
	// Kept says that a handshake has left it, and not a ShareQuery. Key then begins with the Secret.
	Kept bool
}

// Kind returns that of the queries with its ticket.
func (s *Session) Kind() wire.Kind {
	if s.Kept {
		return wire.KeptQuery
	}
	return wire.TicketQuery
}

// cipher fails only where Check does.
func (k *Key) cipher() (cipher.AEAD, error) { return chacha20poly1305.NewX(k[:]) }

// Check returns an error if the caller may not use the cipher, as under GODEBUG=fips140=only. Nothing is then sealed or opened.
func Check() error {
	if _, err := new(Key).cipher(); err != nil {
		return fmt.Errorf("the protocol needs XChaCha20-Poly1305, so use GODEBUG=fips140=on in place of fips140=only: %w", err)
	}
	return nil
}

// must is for HKDF, which refuses only long outputs, secrets of under 14 bytes, and hashes other than SHA-2 and SHA-3.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const nonceSize = chacha20poly1305.NonceSizeX

// appendVote appends what a vote's tag or salt is a hash of. Its first byte is under 5, so it is never an Answer's transcript.
func appendVote(b []byte, query *wire.PollPacket, text []byte) []byte {
	return wire.AppendSealedQuery(append(binary.BigEndian.AppendUint16(b, uint16(len(text))), text...), query)
}

// appendNonce appends a box's nonce, to which each end gives a part.
func appendNonce(b []byte, query *wire.PollPacket, salt wire.Salt) []byte {
	return append(append(b, query.Nonce[:]...), salt[:]...)
}
