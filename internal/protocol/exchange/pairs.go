package exchange

import (
	"encoding/binary"
	"time"

	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/seal"
	"github.com/tessellate/peersample/internal/protocol/sign"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// In a small network a node meets the same peers again and again, and checking their signatures is a third
// of its work. So a meeting soon after the last agrees a key, as a first query does, and later Answers are sealed
// under it. They are as fresh as signed ones, since the box covers the same transcript.
//
// A node that polls must agree a key with each peer that it seats anyway. So it offers that at the first
// meeting, in a network of any size, and spares both ends the signature.
//
// An attacker wants the dear agreements made in vain. So a caller offers one only to a drawn host that it will
// poll or whose ID has just signed, and a responder makes few. Whatever fails, the peer signs instead.

const (
	// An agreement costs both ends what five signatures do. Among fewPrefixes a peer is drawn 24 times in
	// pairTime, which also bounds what a key that is stolen from a caller is good for.
	fewPrefixes = 1500
	pairTime    = 30 * time.Minute
	// Four boxes pay for an agreement. A host that is drawn again within soonTime probably gives those in a minute or two.
	soonTime = 20 * time.Second
	// maxPairs leaves room for the honest hosts, though every draw of an attacker is of a new one.
	maxPairs = 8192
	// A node agrees keys with so many callers each second, which takes a twentieth of a percent of a core.
	// But every node of a network that has just started calls a lone host within seconds.
	agreementsPerSecond, agreementBurst = 8, 2048
	// After a poll a node offers anyone an agreement for pollingTime. All the offers of one shareTime have the same share.
	pollingTime, shareTime = time.Second, time.Second
)

// pairs are the peers that have signed for the node lately. All are forgotten at once, at until.
type pairs struct {
	// known is nil in a large network.
	known      map[prefix.Host]pair
	until      time.Duration
	caller     *seal.Caller
	responder  *seal.Responder
	agreements limit.Bucket
	// votes says that the node uses polls. Until pollsUntil it offers anyone a share, which it keeps until shareUntil.
	votes                  bool
	pollsUntil, shareUntil time.Duration
	share                  seal.Share
}

type pair struct {
	id sign.Key
	// session has zeros until a handshake or a poll has agreed it. A challenge before offerUntil offers that.
	session    *seal.Session
	offerUntil time.Duration
}

// offer is what a challenge has offered to take in place of a signature. Its id is zero if anyone may take it up.
type offer struct {
	id      sign.Key
	session seal.Session
	kind    wire.Kind
	share   seal.Share
}

// SetPrefixes says among how many prefixes the node draws.
func (x *Exchange) SetPrefixes(count int) {
	p := &x.pairs
	if x.now >= p.shareUntil {
		p.share = seal.Share{}
	}
	switch {
	case count > fewPrefixes || x.KeySeed == [32]byte{}:
		p.known = nil
	case p.known == nil || x.now >= p.until:
		p.known, p.until = map[prefix.Host]pair{}, x.now+pairTime
		x.makeSeals()
	}
}

func (x *Exchange) makeSeals() {
	if p := &x.pairs; p.caller == nil {
		p.caller, p.responder = seal.NewCaller(x.network), seal.NewResponder(x.network, x.KeySeed)
		p.agreements, p.pollsUntil = limit.NewBucket(x.now, agreementsPerSecond, agreementBurst), x.now
	}
}

// LendSealer is for the node's polls. From now on it takes up offers in a network of any size.
func (x *Exchange) LendSealer() *seal.Responder {
	x.makeSeals()
	x.pairs.votes = x.KeySeed != [32]byte{}
	return x.pairs.responder
}

// NotePoll says that the node is polling its peers.
func (x *Exchange) NotePoll() { x.pairs.pollsUntil = x.now + pollingTime }

func (p *pairs) keep(host prefix.Host, met pair) {
	if _, known := p.known[host]; known || p.known != nil && len(p.known) < maxPairs {
		p.known[host] = met
	}
}

// noteSigned remembers the ID at a host.
func (p *pairs) noteSigned(r *Reply) {
	if p.known == nil {
		return
	}
	met, known := p.known[r.Host]
	if !known || met.id != r.Peer.Key {
		met = pair{id: r.Peer.Key, session: new(seal.Session)}
	}
	met.offerUntil, r.Peer.Session = r.Peer.Challenged+soonTime, met.session
	p.keep(r.Host, met)
}

// offerTo returns nil if the host has to sign.
func (x *Exchange) offerTo(host prefix.Host) *offer {
	p := &x.pairs
	switch met, known := p.known[host]; {
	case known && *met.session != seal.Session{}:
		return &offer{id: met.id, kind: wire.TicketQuery, session: *met.session}
	case p.votes && x.now < p.pollsUntil:
		return &offer{kind: wire.ShareQuery, share: x.share()}
	case known && x.now < met.offerUntil:
		return &offer{id: met.id, kind: wire.ShareQuery, share: x.share()}
	}
	return nil
}

func (x *Exchange) share() seal.Share {
	p := &x.pairs
	if p.share == (seal.Share{}) {
		var secret [32]byte
		for i := 0; i < len(secret); i += 8 {
			binary.LittleEndian.PutUint64(secret[i:], x.Random.Uint64())
		}
		p.share, p.shareUntil = seal.NewShare(secret), x.now+shareTime
	}
	return p.share
}

func (r *request) query() wire.PollPacket {
	return wire.PollPacket{Kind: r.offer.kind, Nonce: r.echo, Target: r.To, Share: r.offer.share.Public, Ticket: r.offer.session.Ticket, ForAnswer: true}
}

// answerSealed takes up a challenge's offer, and reports whether it has.
func (x *Exchange) answerSealed(from prefix.Host, s *statement, challenge *wire.Packet) bool {
	p := &x.pairs
	if p.known == nil && !p.votes {
		return false
	}
	query, offered := challenge.OfferTo(x.Signer.Key())
	if !offered || query.Kind == wire.ShareQuery && !x.mayAgree() {
		return false
	}
	answer := x.newAnswer(s)
	answer.Host, answer.Nonce, answer.Facts = from, challenge.Nonce, x.factsFor(challenge)
	x.transcript = x.network.AppendTranscript(x.transcript[:0], &answer, s.target)
	query.Data = x.transcript
	reply, ok := p.responder.Seal(&query, 0, nil)
	if ok {
		answer.SetBox(&reply)
		x.Send(s.local, from, &answer)
	}
	return ok
}

// mayAgree spends one agreement. A voter would make it at the first query otherwise, so it refuses only a flood.
func (x *Exchange) mayAgree() bool {
	if x.pairs.votes {
		return !x.answerer.crowded(x.now)
	}
	return x.pairs.agreements.Take(x.now)
}

// openBox returns the peer's session if an Answer proves its key by a box, or else nil.
// A bad box withdraws the offer, so it costs one agreement at most.
func (x *Exchange) openBox(r *request, p *wire.Packet) *seal.Session {
	o := r.offer
	if o == nil || p.Key != o.id && o.id != (sign.Key{}) {
		return nil
	}
	reply, boxed := p.Box(o.kind)
	if !boxed {
		return nil
	}
	query, session, ok := r.query(), o.session, true
	if o.kind == wire.ShareQuery {
		session, ok = x.pairs.caller.Agree(&o.share, p.Key, r.To)
	}
	x.transcript = x.network.AppendTranscript(x.transcript[:0], p, r.To)
	query.Data = x.transcript
	vote, opened := x.pairs.caller.Open(session, &query, &reply)
	if !ok || !opened {
		r.offer = nil
		delete(x.pairs.known, r.To)
		return nil
	}
	next := new(vote.Next)
	if o.kind == wire.ShareQuery {
		x.pairs.keep(r.To, pair{id: p.Key, session: next})
	}
	return next
}
