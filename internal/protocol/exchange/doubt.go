package exchange

import (
	"bytes"
	"time"

	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// A responder that signs several challenges at once shows each challenger another's nonce, and an
// attacker who forges its address can then answer in its place. So a nonce does not show who sent an
// Answer. The challenge's token does, since no responder passes that on.
//
// An Answer without the token is in doubt. It counts only if its cookie is the one that the
// host gives in reply to a Ping, whose nonce is the token. That takes a second round trip, within
// the time that the request has anyway.

const (
	// lateDoubtTime is how long one late Answer without the token makes all challenges bring their Ping along.
	lateDoubtTime = 20 * time.Second
	// A large network draws that host again only after many minutes, so its own challenges do so for up to
	// lateHostTime. LateHostBytes remember which hosts those are. One that is taken for another only gets a Ping.
	lateHostTime  = 24 * time.Hour
	lateHostBytes = 8 << 10
)

// lateDoubts says which challenges have no time for a second round trip.
type lateDoubts struct {
	allUntil time.Duration
	// hosts is nil until the first late Answer.
	hosts *limit.Recent
}

func (x *Exchange) noteLateDoubt(h prefix.Host) {
	l := &x.requests.lateDoubts
	if l.hosts == nil {
		l.hosts = new(limit.NewRecent(x.now, lateHostBytes, lateHostTime, keyed.New(x.Random)))
	}
	l.allUntil = x.now + lateDoubtTime
	l.hosts.Add(x.now, h.Hi, h.Lo)
}

func (l *lateDoubts) covers(now time.Duration, h prefix.Host) bool {
	return l.hosts != nil && (now < l.allUntil || l.hosts.Has(now, h.Hi, h.Lo))
}

// doubt is what a challenge has learned of a host that does not return the token.
type doubt struct {
	// held is the first Answer that waits for the cookie.
	held *answer
	// cookie is that of the host's last reply to the Ping, if known is set.
	cookie uint64
	known  bool
}

// onAnswer passes an Answer on to have its signature checked, once it is known to be the host's.
func (x *Exchange) onAnswer(r *request, reply *Reply, p *wire.Packet) Fate {
	d := &r.doubt
	hasToken := bytes.Equal(p.Path, r.token[:])
	if !hasToken && reply.Took >= waits[0] {
		x.noteLateDoubt(r.To)
	}
	if hasToken || d.known && p.Cookie == d.cookie {
		x.queueAnswer(r, x.readAnswer(r, reply, p))
		return Taken
	}
	if d.held != nil {
		return Unrequested
	}
	d.held = new(x.readAnswer(r, reply, p))
	// A cookie that is known and differs may have been renewed. Only a repeat asks again, or forgeries would draw Pings.
	if !d.known {
		x.askCookie(r)
	}
	return Taken
}

func (x *Exchange) askCookie(r *request) {
	x.Call(r.To, &wire.Packet{Kind: wire.Ping, Flags: wire.Seat, Nonce: r.token, Host: r.To})
}

// onCookie takes the host's reply to the Ping.
func (x *Exchange) onCookie(r *request, cookie uint64) {
	held := r.doubt.held
	r.doubt, r.Cookie = doubt{cookie: cookie, known: true}, cookie
	switch {
	case held == nil:
	case held.Cookie == cookie:
		held.Took = x.now - r.sent
		x.queueAnswer(r, *held)
	default:
		// The true Answer may have come second, and been dropped.
		x.transmit(r)
	}
}

// try sends a request, with its Ping if that is needed, or would come too late on so slow a link.
func (x *Exchange) try(r *request) {
	x.transmit(r)
	if r.doubt.held != nil || r.Kind == wire.Challenge && !r.doubt.known && x.requests.lateDoubts.covers(x.now, r.To) {
		x.askCookie(r)
	}
}
