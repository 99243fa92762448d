package seal

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"

	"github.com/dchest/siphash"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	convert "github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Responder seals a node's replies. The same query and reply always give the same box, in any
// run of the node and in any copy of it. It is not safe for concurrent use.
type Responder struct {
	agreement agreement
	id        sign.Key
	// secret is that of the ID, as X25519 has it.
	secret [32]byte
	// keys is behind the keys that ShareQueries are handed, secrets behind those that challengers keep, and salts behind the salts of boxes.
	keys    [32]byte
	secrets Secret
	salts   [16]byte

	// Scratch space.
	buffer, box []byte
}

// NewResponder takes the seed of the node's Ed25519 key.
func NewResponder(network *wire.Network, seed [32]byte) *Responder {
	private := ed25519.NewKeyFromSeed(seed[:])
	r := &Responder{agreement: newAgreement(network), id: sign.Key(private[ed25519.SeedSize:]), secret: [32]byte(convert.EdPrivateKeyToX25519(private))}
	salts := derive([]byte("peersample salts 1\x00"), network, r.id, seed)
	r.keys, r.salts = derive([]byte("peersample tickets 1\x00"), network, r.id, seed), [16]byte(salts[:])
	secrets := derive([]byte("peersample secrets 1\x00"), network, r.id, seed)
	r.secrets = Secret(secrets[:])
	return r
}

// CookieSecret returns the secret behind a node's cookies in one period.
func CookieSecret(network *wire.Network, id sign.Key, seed [32]byte, period uint64) [32]byte {
	return derive(binary.BigEndian.AppendUint64([]byte("peersample cookies 1\x00"), period), network, id, seed)
}

func derive(label []byte, network *wire.Network, id sign.Key, seed [32]byte) [32]byte {
	info := network.AppendParties(label, id, prefix.Host{})
	return [32]byte(must(hkdf.Key(sha256.New, seed[:], nil, string(info), sha256.Size)))
}

// Seal returns the reply to a query, which is good until the next call.
// It refuses a share of low order, since anyone would know the key.
func (r *Responder) Seal(query *wire.PollPacket, flags wire.Flags, data []byte) (reply wire.PollPacket, ok bool) {
	plain := append(r.box[:0], byte(flags))
	if query.Kind == wire.KeptQuery {
		plain = append(plain, data...)
		r.buffer = appendVote(r.buffer[:0], query, plain)
		tag := r.secretOf(query.Ticket).sum(r.buffer)
		r.box = append(plain, tag[:]...)
		return wire.PollPacket{Kind: wire.TaggedReply, Nonce: query.Nonce, Data: r.box}, true
	}
	var key Key
	if query.Kind.HasShare() {
		session, agreed := r.agreement.agree(r.secret, query.Share, query.Share, r.id, query.Target)
		if key = session.Key; !agreed {
			return reply, false
		}
		if query.Kind == wire.OfferQuery {
			plain = append(plain, r.secretOf(TicketOf(query.Share))[:]...)
		} else {
			next := r.keyOf(session.Ticket)
			plain = append(plain, next[:]...)
		}
	} else {
		key = r.keyOf(query.Ticket)
	}
	cipher, err := key.cipher()
	if err != nil {
		return reply, false
	}
	plain = append(plain, data...)

	reply = wire.PollPacket{Kind: wire.SealedReply, Nonce: query.Nonce, Salt: r.saltOf(query, plain)}
	r.buffer = wire.AppendSealedQuery(appendNonce(r.buffer[:0], query, reply.Salt), query)
	r.box = cipher.Seal(plain[:0], r.buffer[:nonceSize], plain, r.buffer[nonceSize:])
	reply.Data = r.box
	return reply, true
}

// keyOf is the one-step derivation with a plain hash. Its input has a fixed length, and fits in one block.
func (r *Responder) keyOf(ticket wire.Ticket) Key {
	r.buffer = append(append(append(r.buffer[:0], 0, 0, 0, 1), r.keys[:]...), ticket[:]...)
	return sha256.Sum256(r.buffer)
}

// saltOf hashes all that goes into a box, so a nonce comes again only with the same box. A counter or
// a random number would not do: a machine that is restored from a snapshot repeats those.
func (r *Responder) saltOf(query *wire.PollPacket, plain []byte) (salt wire.Salt) {
	r.buffer = appendVote(r.buffer[:0], query, plain)
	order := binary.LittleEndian
	order.PutUint64(salt[:], siphash.Hash(order.Uint64(r.salts[:]), order.Uint64(r.salts[8:]), r.buffer))
	return salt
}
