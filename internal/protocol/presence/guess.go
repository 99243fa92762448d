package presence

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// A router may give the node's packets one outside port, and forward another. Anybody who comes in
// at one can name the other. So the node has peers of its own choice ping its
// guess, one at a time, and counts who comes. Until then it neither announces the guess nor signs for it.

const (
	// The guess works once sureLead more have come than have stayed away, and until that lead is gone.
	// Attackers in 15% of the draws reach it once in a billion tries.
	sureLead = 12
	// A peer has comeTime to come. While the lead is none or full, one is asked in each guessPeriod.
	comeTime    = 2 * time.Second
	guessPeriod = 5 * time.Second
	// A node that moves to its guess signs for the old port too for leaveTime, by when its peers know the new one.
	// No seat outlasts that time.
	leaveTime = 30 * time.Second
)

// guessing is the test of the guess.
type guessing struct {
	lead int
	// forwarded says that the tested port works.
	forwarded bool
	// leaving is until when the node still signs for the voted port.
	leaving time.Duration
	// awaited is the peer that was asked at askedAt, until it has come or is given up.
	awaited prefix.Host
	askedAt time.Duration
	// fairTests counts the peers that were fair draws.
	fairTests int
	// latest is the last peer to reply, until it is asked.
	latest exchange.Contact
}

// guess returns where a router may forward the socket's port, if it gives the node's own packets another.
func (a *address) guess() prefix.Host {
	if a.voted.IsZero() || a.port == 0 || a.voted.Port == a.port || a.isTold() || !a.mapped.IsZero() {
		return prefix.Host{}
	}
	return withPort(a.voted, a.port)
}

// tested returns the guess. In a small network the same port is tested if it is advertised or mapped, to tell whether a detour is needed.
func (p *Presence) tested() prefix.Host {
	if own := withPort(p.voted, p.port); !p.voted.IsZero() && own != p.voted && p.isCandidate(own) && p.remembered < smallNetwork {
		return own
	}
	return p.guess()
}

// testGuess asks the next peer, when that is due.
func (p *Presence) testGuess() {
	now, guess := p.x.Now(), p.tested()
	if guess.IsZero() {
		// The lead stays: peers that have come by the forwarded port can win it the vote for a while.
		p.awaited = prefix.Host{}
		return
	}
	if !p.awaited.IsZero() && now-p.askedAt >= comeTime {
		p.scoreGuess(-1)
	}
	decided := p.lead == 0 || p.lead == sureLead
	if !p.awaited.IsZero() || decided && now-p.askedAt < guessPeriod || !p.Offered() {
		return
	}
	// Where most nodes wait for this test, there are few holders until it has passed.
	// But attackers may be all who reply in a cut, so a port that has worked among fair draws is then kept.
	peer := p.latest
	if p.fair {
		peer, _ = p.view.RandomHolder()
	} else if p.fairTests == sureLead && (p.forwarded || p.door(p.voted).entered != longAgo) {
		return
	}
	// A peer that sees another IP address is not told this one: a VPN may be hiding it.
	if sameIP(peer.Observed, guess) {
		p.awaited, p.askedAt, p.latest = peer.Host, now, exchange.Contact{}
		if p.fair {
			p.fairTests = min(p.fairTests+1, sureLead)
		}
		p.x.Call(peer.Host, &wire.Packet{Kind: wire.Push, Flags: p.visitFlags(guess), Cookie: peer.Cookie, Host: guess})
	}
}

// notePing notes a ping. A peer's own router may change its port. One with Seat was not asked for, and a knock takes another way.
func (p *Presence) notePing(from prefix.Host, ping *wire.Packet) {
	if ping.Flags&wire.Seat == 0 && ping.Nonce != (wire.Nonce{}) && !p.awaited.IsZero() && sameIP(from, p.awaited) {
		p.scoreGuess(1)
	}
}

func (p *Presence) scoreGuess(points int) {
	p.awaited, p.lead = prefix.Host{}, min(max(p.lead+points, 0), sureLead)
	was := p.forwarded
	p.forwarded = p.lead == sureLead || was && p.lead > 0
	if p.forwarded != was && !p.guess().IsZero() {
		// Claims so far may have been for the other port.
		p.claimed = p.x.Now()
		p.leaving = p.x.Now() + leaveTime
		p.Renew()
	}
}
