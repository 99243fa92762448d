package exchange

import (
	"cmp"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyring"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// After one long handshake with a host, the later ones are short and need no public-key work. They are as fresh as signed ones.
//
// A voter needs a secret for each seat, so its challenge offers a share. A peer that takes that up proves its ID by a box, and
// hands over a secret to keep. An agreement costs both ends what three signed handshakes do, so other nodes never make one. They
// start a hash chain (seal/chain.go), which costs so little that it need not be known whether the two will meet again.
//
// An attacker wants either made in vain. So a responder makes only so many. Whatever fails, the peer signs.

const (
	// A voter gains agreeRate tokens a second, and keeps as many. An offer costs one, and an agreement another.
	// So it takes up 100 offers a second, and none of 200, where most would be the attackers'. Those are held against later ones for floodTime.
	agreeRate, floodTime = 200, 2 * time.Second
	// A node starts chainRate chains a second. Every node of a small network that has just started calls a lone host within seconds.
	chainRate, chainBurst = 64, 2048
	// A node that has stood still for chainPause may have been restored from a snapshot, and have shown its next links since that was taken.
	chainPause = 10 * time.Second
)

type keys struct {
	// votes says that the node's seats are for polls.
	votes bool
	// These four are nil in a node that only signs.
	ring      *keyring.Ring
	caller    *seal.Caller
	chains    *seal.Chains
	responder *seal.Responder
	// These are for the callers' shares and chains.
	agreements, anchors limit.Bucket
}

// KeepKeys gives the node its keyring. Without a KeySeed it has no use for one.
func (x *Exchange) KeepKeys(ring *keyring.Ring) {
	if x.KeySeed != [32]byte{} {
		x.keys = keys{
			ring: ring, caller: seal.NewCaller(x.network), chains: seal.NewChains(x.network, seal.Secret(x.newNonce())), responder: x.NewSealer(),
			agreements: limit.NewBucket(x.now, agreeRate, agreeRate), anchors: limit.NewBucket(x.now, chainRate, chainBurst),
		}
	}
}

// ForgetKeys is for a machine whose clock has stood still, so that no key outlasts its day.
func (x *Exchange) ForgetKeys() {
	if x.keys.ring != nil {
		x.keys.ring.Expire()
	}
}

// SetVotes says whether the node's seats are for polls.
func (x *Exchange) SetVotes(votes bool) { x.keys.votes = votes }

// NewSealer returns what seals the node's Answers or votes.
func (x *Exchange) NewSealer() *seal.Responder { return seal.NewResponder(x.network, x.KeySeed) }

// chooseProof finds a challenge what is kept for its host, and decides what its long form offers.
func (x *Exchange) chooseProof(r *request) {
	if x.keys.ring == nil {
		return
	}
	kept, keeps := x.keys.ring.Take(x.now, x.Rules.Of(r.To), r.To)
	r.offers, r.chains = x.keys.votes && !r.Unchecked, !x.keys.votes && keeps && !r.Unchecked
	if kept != nil && (!kept.Chained || !r.offers) {
		r.kept, r.short, r.shortNonce = kept, true, r.nonce.Short()
	}
}

// addProof completes a challenge. Only its first try is short, since the peer may have changed.
func (x *Exchange) addProof(r *request, p *wire.Packet) {
	if r.short = r.short && r.tries == 1; r.short {
		p.Short, p.Ticket, p.Room = true, r.kept.Ticket, wire.ShortAnswerSize(r.To, r.kept.ServiceKey)
		if r.kept.Chained {
			p.Flags, p.Ticket = p.Flags|wire.Chained, wire.Ticket(x.keys.chains.Link(r.kept.Chain(), r.To))
		}
		return
	}
	if r.chains {
		if r.chain == (seal.Chain{}) {
			r.chain = seal.NewChain(x.Random.Uint64())
			r.nonce = wire.Nonce(x.keys.chains.Link(&r.chain, r.To))
		}
		p.Flags, p.Nonce = p.Flags|wire.Chained, r.nonce
	}
	if r.echo = p.Echo(); r.offers && r.share == nil {
		r.share = x.keys.ring.Share(x.now)
	}
	if r.share != nil {
		p.Share = r.share.Public
	}
}

// keepChain is for a signed Answer that has started one.
func (x *Exchange) keepChain(r *request, peer *Peer) {
	key := keyring.Key{ID: peer.Key, Secret: seal.Secret(r.chain), Chained: true, ServiceKey: len(peer.ServiceKey)}
	x.keys.ring.Replace(x.now, peer.Prefix, r.To, key, x.keys.ring.Share(x.now))
}

// dropKey is for a host whose key has not served, as when it has gone back to an earlier release.
func (x *Exchange) dropKey(r *request, proved sign.Key) {
	if r.kept != nil {
		x.keys.ring.Replace(x.now, x.Rules.Of(r.To), r.To, keyring.Key{ID: cmp.Or(proved, r.kept.ID)}, nil)
	}
}

// answerUnsigned answers a short challenge, or takes up a long one's offer. It reports whether no signature is needed.
func (x *Exchange) answerUnsigned(from prefix.Host, s *statement, challenge *wire.Packet) bool {
	if x.keys.ring == nil || !challenge.Short && (challenge.Share == wire.Share{} || !x.mayAgree()) {
		return challenge.Short
	}
	answer, proved := x.newAnswer(s), true
	answer.Short, answer.Host, answer.Nonce, answer.Facts = challenge.Short, from, challenge.Nonce, x.factsFor(challenge)
	switch {
	case !challenge.Short:
		proved = x.keys.responder.Box(&answer, challenge.Share, s.target)
	case wire.ShortAnswerSize(from, len(x.ServiceKey)) > challenge.Room:
		proved = false // the challenger's next try has room
	case challenge.Flags&wire.Chained != 0:
		var link seal.Link
		link, proved = x.keys.responder.Link(&answer, seal.Link(challenge.Ticket), s.target)
		answer.Tag = wire.Tag(link)
	default:
		x.keys.responder.Tag(&answer, challenge.Ticket, s.target)
	}
	if proved {
		x.Send(s.local, from, &answer)
	}
	return proved || challenge.Short
}

// mayAgree counts an offer, and reports whether to take it up.
func (x *Exchange) mayAgree() bool {
	tokens := &x.keys.agreements
	if tokens.Has(x.now + floodTime) {
		tokens.Spend(x.now)
	}
	return x.keys.votes && tokens.Take(x.now)
}

// anchorFor returns the node's link 0, if a long challenge is to start a chain.
func (x *Exchange) anchorFor(s *statement, challenge *wire.Packet) (_ wire.Nonce, ok bool) {
	if x.keys.ring == nil || challenge.Flags&wire.Chained == 0 || challenge.Nonce[0] != 0 || wire.Leaves(x.ServiceKey) == 1 || !x.keys.anchors.Take(x.now) {
		return wire.Nonce{}, false
	}
	link, ok := x.keys.responder.Link(new(x.newAnswer(s)), seal.Link(challenge.Nonce), s.target)
	return wire.Nonce(link), ok
}

// checkShort reads a short Answer into the peer. A wrong one means that the host has changed, so it is asked again at once.
func (x *Exchange) checkShort(r *request, p *wire.Packet, peer *Peer) bool {
	switch kept := r.kept; {
	case kept.Chained && x.keys.chains.HasLink(kept.Chain(), p, r.To):
	case !kept.Chained && x.keys.caller.HasTag(p, &kept.Secret, r.To):
		peer.Session = new(kept.Secret.Session(kept.Ticket))
	case r.short:
		r.short = false
		x.transmit(r)
		return false
	default:
		return false
	}
	peer.Key = r.kept.ID
	return true
}

// checkBox reads a boxed Answer into the peer, and keeps its secret. The offer ends either way, so it costs one agreement at most.
func (x *Exchange) checkBox(r *request, p *wire.Packet, peer *Peer) bool {
	share := r.share
	r.offers, r.share = false, nil
	secret, ok := x.keys.caller.Unbox(p, &share.Share, r.To)
	if ok {
		peer.Session = new(secret.Session(share.Ticket))
		x.keys.ring.Replace(x.now, x.Rules.Of(r.To), r.To, keyring.Key{ID: p.Key, Secret: secret, ServiceKey: len(p.ServiceKey)}, share)
	}
	return ok
}
