package presence

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Anybody who comes in at one of a router's addresses can name another. So no caller's word proves an address that the
// node's packets don't leave by. The node has peers of its own choice ping it there, one at a time, and counts who comes.

const (
	// The address works once sureLead more have come than have stayed away, and until that lead is gone.
	// Attackers in 15% of the draws reach it once in a billion tries.
	sureLead = 12
	// A peer has comeTime to come. While the lead is none or full, one is asked in each visitPeriod.
	comeTime    = 2 * time.Second
	visitPeriod = 5 * time.Second
)

// visits is that test.
type visits struct {
	lead   int
	passed bool
	// turned is when passed last changed.
	turned time.Duration
	// awaited is the peer that was asked at askedAt, until it has come or is given up.
	awaited exchange.Contact
	askedAt time.Duration
	// fairTests counts the peers that were fair draws.
	fairTests int
	// latest is the last IPv4 peer to reply, until it is asked.
	latest exchange.Contact
}

// tested returns the port of the node's router that the visits are for, or zero.
func (p *Presence) tested() prefix.Host {
	switch candidate := p.candidate(); {
	case !p.guess().IsZero():
		return p.guess()
	case !p.ownPortAside().IsZero(), p.Rewritten() && sameIP(candidate, p.voted) && p.stands(p.visited[ipv4].of(candidate)):
		return candidate
	}
	return prefix.Host{}
}

// ownPortAside returns the guess, or in a small network a port of the same router that is advertised or mapped.
func (p *Presence) ownPortAside() prefix.Host {
	if own := p.candidate(); !p.voted.IsZero() && own != p.voted && sameIP(own, p.voted) && p.remembered < smallNetwork {
		return own
	}
	return p.guess()
}

// visitFlags returns those that ask a peer to visit an address of the node.
func (p *Presence) visitFlags(h prefix.Host) wire.Flags {
	if p.visits.passed && p.needsKnocks(h) && p.x.Now() >= p.door(h).knocked+restTime/2 {
		return wire.Introduce | wire.Knocks
	}
	return wire.Introduce
}

// needsKnocks reports whether visits alone can't show that a port of the node's router is still forwarded.
// In a small network every peer has a flow through it, which outlasts the router's rule.
func (p *Presence) needsKnocks(h prefix.Host) bool {
	return p.remembered < smallNetwork && p.peersKnock() && p.Rewritten() && sameIP(h, p.voted)
}

// isInDoubt reports whether the visits are for an address, and have not confirmed it.
func (p *Presence) isInDoubt(h prefix.Host) bool {
	return h == p.tested() && (!p.visits.passed || p.needsKnocks(h) && !p.stands(p.door(h).entered))
}

// askForVisit asks the next peer, when that is due.
func (p *Presence) askForVisit() {
	now, v, target := p.x.Now(), &p.visits, p.tested()
	if target.IsZero() {
		// The lead stays: peers that have come by the forwarded port can win it the vote for a while.
		v.awaited = exchange.Contact{}
		return
	}
	if !v.awaited.Host.IsZero() && now-v.askedAt >= comeTime {
		p.scoreVisit(-1)
	}
	decided := v.lead == 0 || v.lead == sureLead
	if !v.awaited.Host.IsZero() || decided && now-v.askedAt < visitPeriod || !p.Offered() && target == p.guess() {
		return
	}
	// Where most nodes wait for this test, there are few holders until it has passed.
	// But attackers may be all who reply in a cut, so a port that has worked among fair draws is then kept.
	peer := v.latest
	if p.fair {
		peer = p.drawVisitor(target)
	} else if v.fairTests == sureLead && (v.passed || p.door(p.voted).entered != longAgo) {
		return
	}
	// A peer is told no IP address that it does not see: a VPN may be hiding it.
	if peer.Host.IsZero() || !sameIP(peer.Observed, target) {
		return
	}
	v.awaited, v.askedAt, v.latest = peer, now, exchange.Contact{}
	if p.fair {
		v.fairTests = min(v.fairTests+1, sureLead)
	}
	if p.scattered.IsZero() {
		p.invite(peer, target)
		return
	}
	// A cookie is for one source port, and such a router gives another once it has forgotten the flow.
	p.x.Ask(exchange.Request{Kind: wire.Ping, Flags: wire.Seat, To: peer.Host, Tries: exchange.Once, Aside: true, Done: func(r *exchange.Reply) {
		if r != nil && v.awaited == peer && sameIP(r.Observed, peer.Observed) {
			v.awaited, v.askedAt = r.Contact, p.x.Now()
			p.invite(r.Contact, target)
		}
	}})
}

// drawVisitor returns a holder to ask. One that has called first sees the node at the target, and so sends no ping there.
// It is replaced only once, or attackers could be most of those that are left. Beside a forwarded
// port it is not, since such peers are newcomers, and the router may shut out the others.
func (p *Presence) drawVisitor(target prefix.Host) exchange.Contact {
	peer, _ := p.view.RandomHolder()
	if peer.Observed == target && (!p.scattered.IsZero() || p.ownPortAside().IsZero()) {
		peer, _ = p.view.RandomHolder()
	}
	return peer
}

func (p *Presence) invite(peer exchange.Contact, target prefix.Host) {
	p.x.Call(peer.Host, &wire.Packet{Kind: wire.Push, Flags: p.visitFlags(target), Cookie: peer.Cookie, Host: target})
}

// noteVisit notes a ping or a challenge, which may be the ping that a peer was asked for.
func (p *Presence) noteVisit(from prefix.Host, packet *wire.Packet) {
	// A ping with Seat was not asked for, and a knock takes another way. A peer's own router may change its port.
	peer, asked := p.visits.awaited, packet.Kind == wire.Ping && packet.Flags&wire.Seat == 0 && packet.Nonce != wire.Nonce{}
	if asked && !peer.Host.IsZero() && sameIP(from, peer.Host) && packet.Cookie == wire.Receipt(peer.Cookie) {
		p.scoreVisit(1)
	}
}

func (p *Presence) scoreVisit(points int) {
	v := &p.visits
	v.awaited, v.lead = exchange.Contact{}, min(max(v.lead+points, 0), sureLead)
	was := v.passed
	v.passed = v.lead == sureLead || was && v.lead > 0
	if v.passed != was {
		v.turned = p.x.Now()
	}
	if v.passed != was && !p.guess().IsZero() {
		// The pings that it has asked for so far may go to the other port.
		p.expectUntil = p.x.Now()
		p.leaving = p.x.Now() + leaveTime
		p.Renew()
	}
}
