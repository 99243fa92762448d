package seal

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

var network, target = wire.NewNetwork("test"), prefix.V4(20<<24|1, 7946)

var caller = NewCaller(network)

func shareQuery(share wire.Share) *wire.PollPacket {
	return &wire.PollPacket{Kind: wire.ShareQuery, Nonce: wire.Nonce{1}, Target: target, Share: share, Data: []byte("colour?")}
}

// meet returns the session that a first query leaves, and a query with its ticket.
func meet(t testing.TB, r *Responder, share Share) (Session, *wire.PollPacket) {
	query := shareQuery(share.Public)
	reply, _ := r.Seal(query, 0, []byte("blue"))
	session, _ := caller.Agree(&share, r.id, target)
	vote, ok := caller.Open(session, query, &reply)
	if !ok || string(vote.Data) != "blue" {
		t.Fatalf("the first reply is %q, valid: %t", vote.Data, ok)
	}
	return vote.Next, &wire.PollPacket{Kind: wire.TicketQuery, Nonce: wire.Nonce{2}, Ticket: vote.Next.Ticket, Data: query.Data}
}

func TestTheAgreementIsWhatTheStandardLibraryComputes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for range 100 {
		var seed, secret [32]byte
		_, _ = random.Read(seed[:])
		_, _ = random.Read(secret[:])
		id, expanded := sign.Ed25519{}.Signer(seed).Key(), sha512.Sum512(seed[:])
		public := must(ecdh.X25519().NewPrivateKey(secret[:])).PublicKey()
		shared := must(must(ecdh.X25519().NewPrivateKey(expanded[:32])).ECDH(public))
		block := func(counter byte) []byte {
			input := slices.Concat([]byte{0, 0, 0, counter}, shared, public.Bytes(), network.AppendParties(nil, id, target))
			return must(hkdf.Extract(sha256.New, input, []byte(agreementLabel)))
		}
		want := Session{Key: Key(block(1)), Ticket: wire.Ticket(block(2))}

		share := NewShare(secret)
		query := shareQuery(share.Public)
		reply, _ := NewResponder(network, seed).Seal(query, 0, nil)
		got, _ := caller.Agree(&share, id, target)
		if _, opens := caller.Open(want, query, &reply); got != want || !opens {
			t.Fatalf("the caller has %v, and the library %v, which opens the reply: %t", got, want, opens)
		}
	}
}

func TestNoPointOfLowOrderGivesAKey(t *testing.T) {
	r, share := NewResponder(network, [32]byte{1}), NewShare([32]byte{2})
	// These are 0, 1, the two of order 8, and p-1, p and p+1.
	for _, point := range []string{
		"00", "01",
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
		"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		for _, topBit := range []byte{0, 0x80} {
			var low wire.Share
			copy(low[:], must(hex.DecodeString(point)))
			low[31] |= topBit
			if _, ok := r.Seal(shareQuery(low), 0, nil); ok {
				t.Errorf("the share %x gets a reply", low)
			}
		}
	}
	for _, point := range curve.EIGHT_TORSION {
		id := sign.Key(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point))
		if _, ok := caller.Agree(&share, id, target); ok {
			t.Errorf("the ID %x gives a session", id)
		}
	}
}

// X25519 can't tell a point from its negative, nor from its sum with one of low order.
func TestAReplyDoesNotPassAsThatOfARelatedID(t *testing.T) {
	r, share := NewResponder(network, [32]byte{1}), NewShare([32]byte{2})
	query := shareQuery(share.Public)
	reply, _ := r.Seal(query, 0, nil)
	own := must(curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&r.id)))
	for _, point := range []*curve.EdwardsPoint{own, curve.NewEdwardsPoint().Neg(own)} {
		for _, low := range curve.EIGHT_TORSION {
			id := sign.Key(*curve.NewCompressedEdwardsY().SetEdwardsPoint(curve.NewEdwardsPoint().Add(point, low)))
			session, _ := caller.Agree(&share, id, target)
			if _, ok := caller.Open(session, query, &reply); ok != (id == r.id) {
				t.Errorf("the reply of %x is valid for %x: %t", r.id, id, ok)
			}
		}
	}
}

func TestCopiesOfANodeUseANonceForOneBoxOnly(t *testing.T) {
	_, later := meet(t, NewResponder(network, [32]byte{1}), NewShare([32]byte{2}))
	boxes := map[wire.Salt][]byte{}
	for range 2 {
		r := NewResponder(network, [32]byte{1})
		for _, query := range []*wire.PollPacket{shareQuery(NewShare([32]byte{2}).Public), later} {
			// The attacker replays a query, with any text and cookie, while the node changes its mind.
			for i := range 1000 {
				replayed := *query
				replayed.Data, replayed.Cookie = make([]byte, i%10), rand.Uint64()
				reply, _ := r.Seal(&replayed, wire.Flags(i/10%2), make([]byte, i/20))
				if earlier, used := boxes[reply.Salt]; used && !bytes.Equal(earlier, reply.Data) {
					t.Fatalf("the salt %x has sealed %x and %x", reply.Salt, earlier, reply.Data)
				}
				boxes[reply.Salt] = bytes.Clone(reply.Data)
			}
		}
	}
	if len(boxes) != 2000 {
		t.Errorf("%d salts for 2,000 different boxes", len(boxes))
	}
}

func TestATicketOutlastsARestartAndServesOnlyItsCaller(t *testing.T) {
	r := NewResponder(network, [32]byte{1})
	session, query := meet(t, r, NewShare([32]byte{1: 2}))
	other, _ := meet(t, r, NewShare([32]byte{1: 3}))
	longest := bytes.Repeat([]byte{7}, wire.MaxPollData)
	reply, _ := NewResponder(network, [32]byte{1}).Seal(query, wire.Declined, longest)
	if vote, ok := caller.Open(session, query, &reply); !ok || vote.Flags != wire.Declined || !bytes.Equal(vote.Data, longest) || vote.Next != session {
		t.Errorf("valid: %t, flags %#x, %d bytes", ok, vote.Flags, len(vote.Data))
	}
	if _, ok := caller.Open(other, query, &reply); ok || bytes.Contains(reply.Data, longest[:8]) {
		t.Error("another can read the reply")
	}
}

// Only the peer can make such a box.
func TestAValidBoxOfAWrongLengthIsNoVote(t *testing.T) {
	var session Session
	for _, wrong := range []struct {
		kind   wire.Kind
		length int
	}{{wire.ShareQuery, 0}, {wire.ShareQuery, len(Key{})}, {wire.TicketQuery, 0}, {wire.TicketQuery, wire.MaxPollData + 2}} {
		query := &wire.PollPacket{Kind: wrong.kind}
		box := must(session.Key.cipher()).Seal(nil, appendNonce(nil, query, wire.Salt{}), make([]byte, wrong.length), wire.AppendSealedQuery(nil, query))
		if _, ok := caller.Open(session, query, &wire.PollPacket{Data: box}); ok {
			t.Errorf("%+v", wrong)
		}
	}
}

func BenchmarkVote(b *testing.B) {
	r, share, data := NewResponder(network, [32]byte{1}), NewShare([32]byte{2}), make([]byte, 32)
	session, later := meet(b, r, share)
	first := shareQuery(share.Public)
	reply, _ := NewResponder(network, [32]byte{1}).Seal(later, 0, data)
	for name, work := range map[string]func(){
		"share":      func() { NewShare([32]byte{2}) },
		"agree":      func() { caller.Agree(&share, r.id, target) },
		"seal first": func() { r.Seal(first, 0, data) },
		"seal later": func() { r.Seal(later, 0, data) },
		"open":       func() { caller.Open(session, later, &reply) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				work()
			}
		})
	}
}
