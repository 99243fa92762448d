//go:build linux

package world

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tessellate/peersample/bench/internal/former"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// form is the proof that a challenge asks for, or that an Answer gives.
type form uint8

const (
	signed form = iota
	withShare
	withTicket
	// withAnchor is signed too, and starts a chain.
	withAnchor
	withLink
)

func (f form) isShort() bool { return f == withTicket || f == withLink }

// mostHolders is more callers than ever hold a ticket of the mean node.
const mostHolders = 1 << 15

// handshakes is the other nodes' side of challenges, in both directions.
type handshakes struct {
	tree   wire.Tree
	opener *seal.Caller
	chains *seal.Chains
	// offers says that the daemon offers shares, and former that it does so as release 0.8 did. Its callers then do too.
	offers, former bool
	// chaining says that it starts chains.
	chaining bool
	// holders are callers that have agreed a key with the daemon, or started a chain.
	holders []holder
	// keys spares an ageing world from working out a node's keys at each meeting.
	keys map[prefix.Host]*nodeKeys
}

type offer struct {
	form    form
	share   seal.Share
	session seal.Session
	secret  seal.Secret
	chain   seal.Chain
	// sent is the challenge, and echo what a Cookie would repeat of it.
	sent []byte
	echo wire.Nonce
}

type holder struct {
	host    prefix.Host
	session seal.Session
	secret  seal.Secret
	chain   seal.Chain
}

type nodeKeys struct {
	sign.Signer
	*seal.Responder
}

// fake is an attacker's key at one address. It takes a fresh one for each meeting, unless it may still hold a seat and wants its votes to count.
type fake struct {
	number uint64
	// It has had that key since taken, and was last challenged at met.
	taken, met time.Duration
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
			f.number, f.taken = f.number+1, w.now
		}
		w.polls.rekeyed.Store(at, fake{f.number, f.taken, w.now})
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

// isRekeyed reports whether an attacker has just taken a fresh key.
func (w *world) isRekeyed(at prefix.Host) bool {
	last, known := w.polls.rekeyed.Load(at)
	return known && last.(fake).taken == w.now
}

// answer returns a node's Answer, and how that proves its key. A signed one gets the longest path, since most draws go to the busiest nodes.
func (w *world) answer(at prefix.Host, challenge *wire.Packet, packet []byte) ([]byte, form) {
	keys := w.meet(at)
	answer := wire.Packet{Kind: wire.Answer, Flags: wire.Seals, Nonce: challenge.Nonce, Cookie: at.Lo, Host: w.daemon, Key: keys.Key()}
	if w.Service != nil {
		answer.ServicePort, answer.ServiceKey = w.Service(at.AddrPort().Addr())
	}
	if challenge.Flags&wire.WantsFacts != 0 {
		answer.Facts = wire.Facts{Clock: uint32((time.Duration(w.born.UnixNano()) + w.now) / (time.Second / wire.ClockTicks)), Size: uint16(w.Prefixes)}
	}
	old, given, chained := former.Challenge(packet), withShare, challenge.Flags&wire.Chained != 0
	w.former = w.former || old.Kind() != 0
	w.chaining = w.chaining || chained
	w.offers = w.offers || old.IsFor(sign.Key{}) || challenge.Share != wire.Share{}
	switch {
	case old.IsFor(answer.Key):
		answer.Signature = old.Box(w.network, w.polls.seedOf(at), at, w.network.AppendTranscript(nil, &answer, at))
		if old.Kind() == wire.TicketQuery {
			given = withTicket
		}
	case challenge.Short && chained:
		link, _ := keys.Link(&answer, seal.Link(challenge.Ticket), at)
		answer.Short, answer.Tag, given = true, wire.Tag(link), withLink
	case challenge.Short:
		answer.Short, given = true, withTicket
		keys.Tag(&answer, challenge.Ticket, at)
	case challenge.Share != wire.Share{} && w.takesUp(at, ofShares):
		keys.Box(&answer, challenge.Share, at)
	default:
		nonces := slices.Repeat([]wire.Nonce{challenge.Nonce}, wire.Leaves(answer.ServiceKey))
		if given = signed; chained && len(nonces) > 1 && w.takesUp(at, ofChains) {
			anchor, _ := keys.Link(&answer, seal.Link(challenge.Nonce), at)
			w.tree.Build(nonces[:len(nonces)/2], slices.Repeat([]wire.Nonce{wire.Nonce(anchor)}, len(nonces)/2)...)
			given = withAnchor
		} else {
			w.tree.Build(nonces)
		}
		w.tree.Address(&answer, 0)
		answer.Signature = keys.Sign(w.network.AppendTranscript(nil, &answer, at))
	}
	return w.network.AppendMarshal(nil, &answer), given
}

// usualForm is that of a caller that has never met the daemon.
func (w *world) usualForm() form {
	if w.offers && w.Seated != nil {
		return withShare
	}
	if w.chaining {
		return withAnchor
	}
	return signed
}

// challenger returns an honest caller and its offer. A ticket or a chain is one that this caller has had from the daemon.
func (w *world) challenger(f form) (prefix.Host, offer) {
	for f.isShort() && len(w.holders) > 0 {
		i, last := w.random.IntN(len(w.holders)), len(w.holders)-1
		if h := &w.holders[i]; w.answers(h.host) && (f == withLink) == (h.chain != seal.Chain{}) && (f == withTicket || h.chain.Advance()) {
			return h.host, offer{form: f, session: h.session, secret: h.secret, chain: h.chain}
		}
		w.holders[i], w.holders = w.holders[last], w.holders[:last]
	}
	return w.honestHost(), w.freshOffer(f)
}

// freshOffer has a new share or a new chain, unless a signature is wanted.
func (w *world) freshOffer(f form) offer {
	switch f {
	case signed:
		return offer{}
	case withAnchor, withLink:
		return offer{form: withAnchor, chain: seal.NewChain(w.random.Uint64())}
	default:
		return offer{form: withShare, share: seal.NewShare(keyed.Fresh())}
	}
}

// hostileOffer has both a share and a chain, so the daemon takes up whichever it would.
func (w *world) hostileOffer() offer {
	o := offer{form: withShare, chain: seal.NewChain(w.random.Uint64())}
	binary.LittleEndian.PutUint64(o.share.Public[1:], w.random.Uint64())
	return o
}

// challenge returns a request's packet and its nonce.
func (w *world) challenge(cookie uint64, o *offer) ([]byte, wire.Nonce) {
	p := wire.Packet{Kind: wire.Challenge, Flags: wire.Seat | wire.WantsFacts, Cookie: cookie, Nonce: w.nonce(), Host: w.daemon}
	if !w.former {
		p.Short, p.Ticket, p.Share = o.form.isShort(), o.session.Ticket, o.share.Public
	}
	if !w.former && o.chain != (seal.Chain{}) {
		link := w.chains.Link(&o.chain, w.daemon)
		if p.Flags, p.Ticket = p.Flags|wire.Chained, wire.Ticket(link); !p.Short {
			p.Nonce = wire.Nonce(link)
		}
	}
	if p.Short {
		p.Nonce = p.Nonce.Short()
	}
	o.echo = p.Echo()
	switch o.sent = w.network.AppendMarshal(nil, &p); {
	case w.former && o.form == withTicket:
		former.Challenge(o.sent).Offer(wire.TicketQuery, *w.polls.id.Load(), o.session.Ticket[:])
	case w.former && o.form == withShare:
		former.Challenge(o.sent).Offer(wire.ShareQuery, sign.Key{}, o.share.Public[:])
	}
	return o.sent, p.Nonce
}

// hostileChallenge is one of a flood. Its share has no secret, since nobody opens the Answer.
func (w *world) hostileChallenge(from caller) []byte {
	var o offer
	if w.FloodKind == Shares {
		o = w.hostileOffer()
	}
	packet, _ := w.challenge(from.cookie, &o)
	return packet
}

// verifies reports whether the daemon's Answer proves its key, and leaves any session to the caller's polls.
func (w *world) verifies(at prefix.Host, answer *wire.Packet, o offer) bool {
	w.polls.met.Delete(at)
	transcript, proved := w.network.AppendTranscript(nil, answer, w.daemon), false
	switch _, boxed := answer.Box(); {
	case answer.Short && o.form == withLink:
		return w.chains.HasLink(&o.chain, answer, w.daemon)
	case answer.Short:
		proved = w.opener.HasTag(answer, &o.secret, w.daemon)
	case !boxed:
		// Most of an ageing world's time would go into signatures that a measured one checks anyway.
		batch := []sign.Signed{{Key: answer.Key, Signature: answer.Signature, Message: transcript, Valid: w.ageing}}
		if !w.ageing {
			sign.Ed25519{}.Verify(batch)
		}
		if o.form == withAnchor && answer.Flags&wire.NotServing == 0 && w.chains.Anchor(&o.chain, answer, w.daemon) {
			w.hold(holder{host: at, chain: o.chain})
		}
		return batch[0].Valid
	case w.ageing && isHostile(prefixOf(at)):
		return true
	case w.former:
		if o.form == withShare {
			o.session, _ = w.opener.Agree(&o.share, answer.Key, w.daemon)
		}
		o.session, proved = former.Challenge(o.sent).Open(o.session, answer.Signature, transcript)
	default:
		o.secret, proved = w.opener.Unbox(answer, &o.share, w.daemon)
		o.session = o.secret.Session(seal.TicketOf(o.share.Public))
	}
	if proved && w.Seated != nil && !w.ageing {
		w.polls.met.Store(at, o.session)
	}
	if proved && o.form == withShare && !isHostile(prefixOf(at)) {
		w.hold(holder{host: at, session: o.session, secret: o.secret})
	}
	return proved
}

func (w *world) hold(h holder) { w.holders = append(w.holders[max(0, len(w.holders)-mostHolders):], h) }
