package tradeoffs

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io"
	"testing"

	"github.com/flynn/noise"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
)

// A poll can be sealed in place of signed. The caller knows the peer's key, so the pattern is
// Noise NK: the query goes in the first message and the reply in the second, in one round trip.
// Later polls of that peer can use the session, if both ends keep it. After the usual header:
//
//	opening query   session(8) 0(8) ephemeral key(32) sealed query(n+16)
//	opening reply   session(8) 0(8) ephemeral key(32) sealed reply(n+16)
//	later, both     session(8) counter(8) sealed data(n+16)

const (
	sealedHeader = 17 + 8 + 8
	// maxSessions is what a node alone in its prefix needs: 83 new callers a second, for 30 s.
	maxSessions = 2500
)

var errNoSession = errors.New("no such session")

// quickDH is X25519 from the library that signs, whose key generation is the quicker.
type quickDH struct{ noise.DHFunc }

func (quickDH) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	var private, public [32]byte
	_, err := io.ReadFull(random, private[:])
	x25519.ScalarBaseMult(&public, &private)
	return noise.DHKey{Private: private[:], Public: public[:]}, err
}

func (quickDH) DH(private, public []byte) ([]byte, error) { return x25519.X25519(private, public) }

var suite = noise.NewCipherSuite(quickDH{noise.DH25519}, noise.CipherChaChaPoly, noise.HashSHA256)

// prologue binds the network and the responder's address.
var prologue = make([]byte, 32+18)

type session struct {
	handshake      *noise.HandshakeState
	queries, reply noise.Cipher
	id, counter    uint64
}

func sealedStart(id, counter uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 17, 512), id), counter)
}

func sealedNumbers(packet []byte) (id, counter uint64) {
	return binary.BigEndian.Uint64(packet[17:]), binary.BigEndian.Uint64(packet[25:])
}

// ask returns the packet for a query. The first one opens the session.
func (s *session) ask(peer ed25519.PublicKey, query []byte) (packet []byte, err error) {
	if s.queries != nil {
		s.counter++
		return s.queries.Encrypt(sealedStart(s.id, s.counter), s.counter, nil, query), nil
	}
	static, ok := x25519.EdPublicKeyToX25519([]byte(peer))
	if !ok {
		return nil, errors.New("a bad key")
	}
	s.handshake, err = noise.NewHandshakeState(noise.Config{CipherSuite: suite, Pattern: noise.HandshakeNK, Initiator: true, Prologue: prologue, PeerStatic: static})
	if err != nil {
		return nil, err
	}
	packet, _, _, err = s.handshake.WriteMessage(sealedStart(s.id, 0), query)
	return packet, err
}

// open returns the reply in a packet, if it is to the latest query.
func (s *session) open(packet []byte) ([]byte, error) {
	if s.queries != nil {
		return s.reply.Decrypt(nil, s.counter, nil, packet[sealedHeader:])
	}
	reply, queries, replies, err := s.handshake.ReadMessage(nil, packet[sealedHeader:])
	if err == nil {
		s.queries, s.reply = queries.Cipher(), replies.Cipher()
	}
	return reply, err
}

type sealedResponder struct {
	key      ed25519.PublicKey
	static   noise.DHKey
	sessions [maxSessions]session
}

func newSealedResponder(seed byte) *sealedResponder {
	private := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))
	r := &sealedResponder{key: private.Public().(ed25519.PublicKey)}
	r.static.Private = x25519.EdPrivateKeyToX25519([]byte(private))
	r.static.Public, _ = x25519.EdPublicKeyToX25519([]byte(r.key))
	return r
}

func (r *sealedResponder) answer(packet, reply []byte) ([]byte, error) {
	id, counter := sealedNumbers(packet)
	s := &r.sessions[id%maxSessions]
	if counter == 0 {
		return r.accept(s, packet, reply)
	}
	// To seal another reply under a counter that was used would give the key stream away.
	// So a query that is asked again needs a new counter, or its reply must be kept.
	if s.id != id || s.queries == nil || counter <= s.counter {
		return nil, errNoSession
	}
	if _, err := s.queries.Decrypt(nil, counter, nil, packet[sealedHeader:]); err != nil {
		return nil, err
	}
	s.counter = counter
	return s.reply.Encrypt(sealedStart(id, counter), counter, nil, reply), nil
}

func (r *sealedResponder) accept(s *session, packet, reply []byte) ([]byte, error) {
	handshake, err := noise.NewHandshakeState(noise.Config{CipherSuite: suite, Pattern: noise.HandshakeNK, Prologue: prologue, StaticKeypair: r.static})
	if err != nil {
		return nil, err
	}
	if _, _, _, err := handshake.ReadMessage(nil, packet[sealedHeader:]); err != nil {
		return nil, err
	}
	id, _ := sealedNumbers(packet)
	sealed, queries, replies, err := handshake.WriteMessage(sealedStart(id, 0), reply)
	if err == nil {
		*s = session{id: id, queries: queries.Cipher(), reply: replies.Cipher()}
	}
	return sealed, err
}

func TestASealedReplyOpensOnlyUnchangedAndForItsQuery(t *testing.T) {
	responder, s := newSealedResponder(1), session{id: 7}
	var earlier []byte
	for range 3 {
		query, err := s.ask(responder.key, pollQuery)
		must(t, err)
		if _, err := newSealedResponder(2).answer(query, pollReply); err == nil {
			t.Error("another key has answered")
		}
		sealed, err := responder.answer(query, pollReply)
		must(t, err)
		changed := bytes.Clone(sealed)
		changed[len(changed)-20] ^= 1
		for _, bad := range [][]byte{changed, earlier} {
			if bad == nil {
				continue
			}
			if reply, err := s.open(bad); err == nil {
				t.Errorf("%x has opened", reply)
			}
		}
		if reply, err := s.open(sealed); err != nil || !bytes.Equal(reply, pollReply) {
			t.Fatalf("%x, error %v", reply, err)
		}
		earlier = sealed
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
