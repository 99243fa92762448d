package core

import (
	"time"

	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/limit"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// A cookie is good in the period of its making and the next.
	cookiePeriod = 2 * time.Minute
	// Requests served each second without a cookie. The busiest honest node
	// gets about 500 challenges and 25 pulls.
	openChallenges = 1000
	openPulls      = 200
)

// responder answers other nodes' requests. It keeps no state about any of them.
type responder struct {
	cookies                 keyed.Hash
	challengeGate, pullGate limit.Gate
}

func (c *Core) initResponder() {
	c.cookies = keyed.New(c.random)
	c.challengeGate = limit.NewGate(c.now, openChallenges, keyed.New(c.random))
	c.pullGate = limit.NewGate(c.now, openPulls, keyed.New(c.random))
}

// cookie returns what only someone who receives packets at h can learn. Its low
// bit is that of the period, so checking it takes one hash.
func (c *Core) cookie(h prefix.Host, period uint64) uint64 {
	return c.cookies.Sum(h.Hi, h.Lo, period<<16|uint64(h.Port))<<1 | period&1
}

func (c *Core) proves(cookie uint64, h prefix.Host) bool {
	period := uint64(c.now / cookiePeriod)
	return cookie != 0 && cookie == c.cookie(h, period-(period^cookie)&1)
}

func (c *Core) cookieFor(h prefix.Host) uint64 { return c.cookie(h, uint64(c.now/cookiePeriod)) }

func (c *Core) onPing(from, local prefix.Host, p *wire.Packet) {
	c.noteCaller(from)
	c.send(local, from, &wire.Packet{Kind: wire.Cookie, Cookie: c.cookieFor(from), Nonce: p.Nonce, Host: from})
}

// admission is how a gate has treated a request.
type admission uint8

const (
	admitted admission = iota
	// redirected: the source may be forged, and has been sent a cookie to retry with.
	redirected
	overQuota
)

func (c *Core) pass(gate *limit.Gate, from, local prefix.Host, p *wire.Packet) admission {
	switch {
	case gate.AdmitAnyone(c.now):
	case !c.proves(p.Cookie, from):
		c.counters.Shed++
		c.onPing(from, local, p)
		return redirected
	case !gate.AdmitProven(c.now, uint64(c.cfg.Rules.Of(from)), from.Subnet()):
		c.counters.Shed++
		return overQuota
	}
	c.noteCaller(from)
	return admitted
}

func (c *Core) onChallenge(from, local prefix.Host, p *wire.Packet) {
	// Signing for another address would let a relay there pass as this node.
	if !c.owns(p.Host, local) {
		c.counters.Inadmissible++
		return
	}
	if c.wantsListOf(from) {
		if !c.proves(p.Cookie, from) {
			c.onPing(from, local, p)
			return
		}
		c.followCaller(from)
	}
	if c.pass(&c.challengeGate, from, local, p) != admitted {
		return
	}
	c.queueChallenge(from, local, p)
	if p.Flags&wire.Seat != 0 && c.offerFlag() == 0 {
		c.noteSeating(from)
	}
}

func (c *Core) onPull(from, local prefix.Host, p *wire.Packet) {
	if c.calledSelf(from, p.Nonce) {
		return
	}
	if c.wantsListOf(from) && c.proves(p.Cookie, from) {
		c.followCaller(from)
	}
	kind := listKindOf(p.Flags)
	switch c.pass(&c.pullGate, from, local, p) {
	case admitted:
	case overQuota:
		// A crowd of newcomers shares few prefixes, and each needs only a way in.
		if kind != holderList {
			return
		}
		kind, p.Flags = briefList, 0
	case redirected:
		return
	}
	reply := wire.Packet{Kind: wire.Peers, Flags: c.offerFlag(), Cookie: c.cookieFor(from), Nonce: p.Nonce}
	reply.Tips = c.tipsFor(kind)
	// A network of under MinPeers prefixes has nothing more to catch up on.
	if c.phase != serving || c.pool.Len() >= MinPeers && !c.Serving(c.now) {
		reply.Flags |= wire.CatchingUp
	}
	c.send(local, from, &reply)
	if p.Flags&wire.Announce != 0 && c.proves(p.Cookie, from) {
		c.announced(from)
	}
}

func (c *Core) onPush(from prefix.Host, p *wire.Packet) {
	if c.isEcho(from, p) {
		return
	}
	if !c.proves(p.Cookie, from) {
		c.counters.BadCookie++
		return
	}
	c.echoes.note(from, p)
	if p.Flags&wire.Announce != 0 {
		c.announced(from)
	}
	if p.Flags&wire.Beg != 0 {
		c.inviteBeggar(from)
	}
	if p.Flags&wire.Check != 0 {
		c.introduce(from)
	}
	if p.Flags&wire.Introduce != 0 {
		c.visit(from, p.Host)
	}
}
