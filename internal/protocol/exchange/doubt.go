package exchange

import (
	"bytes"
	"time"

	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// A responder that puts bare nonces in its tree shows each challenger another's, and an attacker who
// forges its address can then answer in its place. So a nonce does not show who sent an Answer. The
// challenge's token does, since no responder passes that on.
//
// An Answer that is not brief has no room for the token beside a service key of over 48 bytes, and a
// forger can claim such a key. So an Answer without the token is in doubt. It counts only if its cookie
// is the one that the host gives in reply to a Ping, whose nonce is the token. That takes a second
// round trip, within the time that the request has anyway.

// Over a very long round trip two don't fit. So a host whose Answer came late and without the token is marked
// for up to farTime, and gets the Ping along with each challenge. One that is taken for another only gets a Ping.
const farTime, farBytes = 24 * time.Hour, 8 << 10

func (x *Exchange) markFar(h prefix.Host) {
	if x.requests.far == nil {
		x.requests.far = new(limit.NewRecent(x.now, farBytes, farTime, keyed.New(x.Random)))
	}
	x.requests.far.Add(x.now, h.Hi, h.Lo)
}

func (x *Exchange) isFar(h prefix.Host) bool {
	return x.requests.far != nil && x.requests.far.Has(x.now, h.Hi, h.Lo)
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
	// A brief Answer is matched by the hash of its token.
	hasToken := p.Brief || bytes.Equal(p.Path, r.token[:])
	if !hasToken && reply.Took >= waits[0] {
		x.markFar(r.To)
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

// try sends a request, with its Ping if an Answer waits for that, or would leave it no time.
func (x *Exchange) try(r *request) {
	x.transmit(r)
	if r.doubt.held != nil || r.Kind == wire.Challenge && !r.doubt.known && x.isFar(r.To) {
		x.askCookie(r)
	}
}
