package exchange

import (
	"cmp"
	"time"

	"github.com/tessellate/peersample/internal/protocol/keyring"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/seal"
	"github.com/tessellate/peersample/internal/protocol/sign"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// A challenge may offer a share. A peer that takes it up proves its ID by a box, and hands over a secret to keep.
// The later handshakes are short, and as fresh as signed ones: their tag covers the same transcript.
//
// An agreement costs both ends what three signed handshakes do. A voter needs one for each seat anyway. For other
// nodes it pays only if both will live to meet again. So each Answer says whether its sender has lived long enough for that,
// and a sampler agrees keys only if it has, and most of its draws say so too. Attackers are too few to decide that.
//
// An attacker wants the dear agreements made in vain. So a responder makes few, and none in a flood, where most
// would be the attackers'. And a sampler offers none where a host has changed its ID. Whatever fails, the peer signs.

const (
	// A sampler is old enough once it has sent oldChallenges for each prefix beyond fewPrefixes. Among 12,000 that takes half an
	// hour. Among few it meets each peer again within minutes, so it only waits for the firstChallenges, which fill its view.
	oldChallenges, fewPrefixes, firstChallenges = 4, 1500, 500
	// Where over mostOld of the last oldDraws are old, a peer is met again three times on average.
	mostOld, oldDraws = 2.0 / 3, 256
	// floodTime is how long a flood of offers is held against later ones.
	floodTime = 2 * time.Second
)

// allowance bounds a responder's agreements. It gains rate a second, up to burst. An agreement costs one, and any offer the toll.
type allowance struct{ rate, burst, toll float64 }

var (
	// A voter takes up 100 offers a second, and none of 200.
	ofVoters = allowance{rate: 200, burst: 200, toll: 1}
	// A sampler takes up 8, and none of 256. But every node of a small network that has just started calls a lone host within seconds.
	ofSamplers = allowance{rate: 8, burst: 2048, toll: 1.0 / 32}
)

// Use is what decides whether agreements pay.
type Use struct {
	// Prefixes is among how many the node draws.
	Prefixes int
	// Votes says that its seats are for polls, and Serving that it deals them.
	Votes, Serving bool
}

type keys struct {
	use Use
	// These three are nil in a node that only signs.
	ring      *keyring.Ring
	caller    *seal.Caller
	responder *seal.Responder
	// old is the share of the latest Answers that say Old.
	old float64
	// spent is how much of the allowance was gone at spentAt.
	spent   float64
	spentAt time.Duration
}

// KeepKeys gives the node its keyring. Without a KeySeed it has no use for one.
func (x *Exchange) KeepKeys(ring *keyring.Ring) {
	if x.KeySeed != [32]byte{} {
		x.keys.ring, x.keys.caller, x.keys.responder = ring, seal.NewCaller(x.network), x.NewSealer()
	}
}

// ForgetKeys is for a machine whose clock has stood still, so that no key outlasts its day.
func (x *Exchange) ForgetKeys() {
	if x.keys.ring != nil {
		x.keys.ring.Expire()
	}
}

// SetUse says how the node is used.
func (x *Exchange) SetUse(use Use) { x.keys.use = use }

// NewSealer returns what seals the node's Answers or votes.
func (x *Exchange) NewSealer() *seal.Responder { return seal.NewResponder(x.network, x.KeySeed) }

// OldAfter returns how many challenges a sampler among so many prefixes sends before it is old.
func OldAfter(prefixes int) uint64 {
	return uint64(max(firstChallenges, oldChallenges*(prefixes-fewPrefixes)))
}

func (x *Exchange) isOld() bool { return x.Counters.Challenges >= OldAfter(x.keys.use.Prefixes) }

func (x *Exchange) expectsToMeetAgain() bool { return x.isOld() && x.keys.old > mostOld }

func (k *keys) noteAge(flags wire.Flags) {
	if k.old -= k.old / oldDraws; flags&wire.Old != 0 {
		k.old += 1.0 / oldDraws
	}
}

// chooseProof finds a challenge the host's key, and a share to offer in the long form.
func (x *Exchange) chooseProof(r *request) {
	if x.keys.ring == nil {
		return
	}
	kept, keeps := x.keys.ring.Find(x.now, x.Rules.Of(r.To), r.To)
	r.kept, r.short = kept, kept != nil
	use := &x.keys.use
	r.offers = !r.Unchecked && (use.Votes && use.Serving || keeps && x.expectsToMeetAgain())
}

// addProof completes a challenge. Only its first try is short, since the peer may have changed.
func (x *Exchange) addProof(r *request, p *wire.Packet) {
	if r.short = r.short && r.tries == 1; r.short {
		p.Short, p.Ticket, p.Room = true, r.kept.Ticket, wire.ShortAnswerSize(r.To, r.kept.ServiceKey)
		return
	}
	if r.echo = p.Echo(); r.offers && r.share == nil {
		r.share = x.keys.ring.Share(x.now)
	}
	if r.share != nil {
		p.Share = r.share.Public
	}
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
	answer := x.newAnswer(s)
	answer.Short, answer.Host, answer.Nonce, answer.Facts = challenge.Short, from, challenge.Nonce, x.factsFor(challenge)
	switch {
	case !challenge.Short && !x.keys.responder.Box(&answer, challenge.Share, s.target):
		return false
	case !challenge.Short:
	case wire.ShortAnswerSize(from, len(x.ServiceKey)) > challenge.Room:
		return true // the challenger's next try has room
	default:
		x.keys.responder.Tag(&answer, challenge.Ticket, s.target)
	}
	x.Send(s.local, from, &answer)
	return true
}

// mayAgree counts an offer, and reports whether to take it up.
func (x *Exchange) mayAgree() bool {
	k, a := &x.keys, &ofSamplers
	if k.use.Votes {
		a = &ofVoters
	}
	k.spent, k.spentAt = max(k.spent-a.rate*(x.now-k.spentAt).Seconds(), 0), x.now
	k.spent = min(k.spent+a.toll, a.burst+a.rate*floodTime.Seconds())
	if k.spent+1 > a.burst || !k.use.Votes && !x.expectsToMeetAgain() {
		return false
	}
	k.spent++
	return true
}

// checkTag reads a short Answer into the peer. A wrong tag means that the host has another key by now, so it is asked again at once.
func (x *Exchange) checkTag(r *request, p *wire.Packet, peer *Peer) bool {
	if !x.keys.caller.HasTag(p, &r.kept.Secret, r.To) {
		if r.short {
			r.short = false
			x.transmit(r)
		}
		return false
	}
	peer.Key, peer.Session = r.kept.ID, new(r.kept.Secret.Session(r.kept.Ticket))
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
