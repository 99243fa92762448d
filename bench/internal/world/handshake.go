//go:build linux

package world

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tessellate/peersample/bench/internal/former"
	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/seal"
	"github.com/tessellate/peersample/internal/protocol/sign"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// form is the proof that a challenge asks for, or that an Answer gives.
type form uint8

const (
	signed form = iota
	withShare
	withTicket
)

// mostHolders is more callers than ever hold a ticket of the mean node.
const mostHolders = 1 << 15

// handshakes is the other nodes' side of challenges, in both directions.
type handshakes struct {
	tree   wire.Tree
	opener *seal.Caller
	// offers says that the daemon offers anyone a share, and so the others do too.
	offers bool
	// holders are callers that have agreed a key with the daemon.
	holders []holder
	// keys spares an ageing world from working out a node's keys at each meeting.
	keys map[prefix.Host]*nodeKeys
}

type offer struct {
	form    form
	share   seal.Share
	session seal.Session
	// sent is the challenge.
	sent []byte
}

type holder struct {
	host    prefix.Host
	session seal.Session
}

type nodeKeys struct {
	sign.Signer
	*seal.Responder
}

// fake is an attacker's key at one address. It takes a fresh one for each meeting, unless it may still hold a seat and wants its votes to count.
type fake struct {
	number uint64
	met    time.Duration
}

// seedOf returns the secret of the node at an address.
func (q *Queue) seedOf(at prefix.Host) (seed [32]byte) {
	binary.LittleEndian.PutUint64(seed[:], at.Lo)
	if f, ok := q.rekeyed.Load(at); ok {
		binary.LittleEndian.PutUint64(seed[8:], f.(fake).number)
	}
	return seed
}

// meet returns the keys of a node that the daemon challenges.
func (w *world) meet(at prefix.Host) *nodeKeys {
	keys := w.keys[at]
	if isHostile(prefixOf(at)) && w.Life > 0 {
		last, _ := w.polls.rekeyed.Load(at)
		f, known := last.(fake)
		if !known || w.now-f.met > seatedFor+time.Second {
			f.number, keys = f.number+1, nil
		}
		w.polls.rekeyed.Store(at, fake{f.number, w.now})
	}
	if keys == nil {
		seed := w.polls.seedOf(at)
		keys = &nodeKeys{sign.Ed25519{}.Signer(seed), seal.NewResponder(w.network, seed)}
		if len(w.keys) >= mostHolders {
			clear(w.keys)
		}
		if !isHostile(prefixOf(at)) {
			w.keys[at] = keys
		}
	}
	return keys
}

// answer takes up any offer that it can. A signed Answer gets the longest path, since most draws go to the busiest nodes.
// It returns what the challenge asked for, and what it got.
func (w *world) answer(at prefix.Host, challenge *wire.Packet, packet []byte) (_ []byte, asked, given form) {
	keys := w.meet(at)
	answer := wire.Packet{Kind: wire.Answer, Flags: wire.Seals, Nonce: challenge.Nonce, Cookie: at.Lo, Host: w.daemon, Key: keys.Key()}
	if w.Service != nil {
		answer.ServicePort, answer.ServiceKey = w.Service(at.AddrPort().Addr())
	}
	if challenge.Flags&wire.WantsFacts != 0 {
		answer.Facts = wire.Facts{Clock: uint32((time.Duration(w.born.UnixNano()) + w.now) / (time.Second / wire.ClockTicks)), Size: uint16(w.Prefixes)}
	}
	old := former.Challenge(packet)
	w.offers = w.offers || old.IsFor(sign.Key{})
	if asked = map[wire.Kind]form{wire.ShareQuery: withShare, wire.TicketQuery: withTicket}[old.Kind()]; old.IsFor(answer.Key) {
		answer.Signature = old.Box(w.network, w.polls.seedOf(at), at, w.network.AppendTranscript(nil, &answer, at))
		return w.network.AppendMarshal(nil, &answer), asked, asked
	}
	w.tree.Build(slices.Repeat([]wire.Nonce{challenge.Nonce}, wire.Leaves(answer.ServiceKey)))
	w.tree.Address(&answer, 0)
	answer.Signature = keys.Sign(w.network.AppendTranscript(nil, &answer, at))
	return w.network.AppendMarshal(nil, &answer), asked, signed
}

// usualForm is that of a caller that has never met the daemon.
func (w *world) usualForm() form {
	if w.offers {
		return withShare
	}
	return signed
}

// challenger returns an honest caller and its offer. A ticket is one that this caller has had from the daemon.
func (w *world) challenger(f form) (prefix.Host, offer) {
	for f == withTicket && len(w.holders) > 0 {
		i, last := w.random.IntN(len(w.holders)), len(w.holders)-1
		if h := w.holders[i]; w.answers(h.host) {
			return h.host, offer{form: f, session: h.session}
		}
		w.holders[i], w.holders = w.holders[last], w.holders[:last]
	}
	return w.honestHost(), freshOffer(f)
}

// freshOffer has a new share, unless a signature is wanted.
func freshOffer(f form) offer {
	if f == signed {
		return offer{}
	}
	return offer{form: withShare, share: seal.NewShare(keyed.Fresh())}
}

// challenge returns a request's packet and its nonce.
func (w *world) challenge(cookie uint64, o *offer) ([]byte, wire.Nonce) {
	p := wire.Packet{Kind: wire.Challenge, Flags: wire.Seat | wire.WantsFacts, Cookie: cookie, Nonce: w.nonce(), Host: w.daemon}
	o.sent = w.network.AppendMarshal(nil, &p)
	switch o.form {
	case withTicket:
		former.Challenge(o.sent).Offer(wire.TicketQuery, *w.polls.id.Load(), o.session.Ticket[:])
	case withShare:
		former.Challenge(o.sent).Offer(wire.ShareQuery, sign.Key{}, o.share.Public[:])
	case signed:
	}
	return o.sent, p.Nonce
}

// hostileChallenge is one of a flood. Its share has no secret, since nobody opens the Answer.
func (w *world) hostileChallenge(from caller) []byte {
	var o offer
	if w.offers || w.FloodKind == Shares {
		o.form = withShare
		binary.LittleEndian.PutUint64(o.share.Public[1:], w.random.Uint64())
	}
	packet, _ := w.challenge(from.cookie, &o)
	return packet
}

// verifies reports whether the daemon's Answer proves its key, and leaves any session to the caller's polls.
func (w *world) verifies(at prefix.Host, answer *wire.Packet, o offer) bool {
	w.polls.met.Delete(at)
	transcript := w.network.AppendTranscript(nil, answer, w.daemon)
	if !former.IsBox(answer.Signature) {
		// Most of an ageing world's time would go into signatures that a measured one checks anyway.
		claim := []sign.Claim{{Key: answer.Key, Signature: answer.Signature, Message: transcript, Valid: w.ageing}}
		if !w.ageing {
			sign.Ed25519{}.Verify(claim)
		}
		return claim[0].Valid
	}
	if o.form == withShare {
		o.session, _ = w.opener.Agree(&o.share, answer.Key, w.daemon)
	}
	session, opened := former.Challenge(o.sent).Open(o.session, answer.Signature, transcript)
	if opened && w.Seated != nil && !w.ageing {
		w.polls.met.Store(at, session)
	}
	if opened && o.form == withShare && !isHostile(prefixOf(at)) {
		w.holders = append(w.holders[max(0, len(w.holders)-mostHolders):], holder{at, session})
	}
	return opened
}
