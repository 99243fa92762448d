package exchange

import (
	"math/rand/v2"
	"time"

	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

const (
	// A cookie is good in the period of its making and the next.
	cookiePeriod = 2 * time.Minute
	// openChallenges are served each second before quotas apply. The busiest honest node gets about 500.
	openChallenges = 1000
)

// gates decide whose requests are served. They keep no state about any caller.
type gates struct {
	cookies    keyed.Hash
	challenges limit.Gate
}

func newGates(now time.Duration, random *rand.Rand) gates {
	return gates{keyed.New(random), limit.NewGate(now, openChallenges, keyed.New(random))}
}

// cookie returns what only someone who receives packets at h can learn. Its low
// bit is that of the period, so checking it takes one hash.
func (g *gates) cookie(h prefix.Host, period uint64) uint64 {
	return g.cookies.Sum(h.Hi, h.Lo, period<<16|uint64(h.Port))<<1 | period&1
}

// CookieFor returns the cookie to give a caller.
func (x *Exchange) CookieFor(h prefix.Host) uint64 {
	return x.gates.cookie(h, uint64(x.now/cookiePeriod))
}

// Proves reports whether a cookie shows that its sender receives packets at h.
func (x *Exchange) Proves(cookie uint64, h prefix.Host) bool {
	period := uint64(x.now / cookiePeriod)
	return cookie != 0 && cookie == x.gates.cookie(h, period-(period^cookie)&1)
}

// SendCookie answers a Ping, or asks for another request to be repeated with a cookie.
func (x *Exchange) SendCookie(from, local prefix.Host, p *wire.Packet, flags wire.Flags) {
	x.Send(local, from, &wire.Packet{Kind: wire.Cookie, Flags: flags, Cookie: x.CookieFor(from), Nonce: p.Nonce, Host: from})
}

// Admit reports whether to serve a Challenge or a Pull. A source that may be
// forged gets no list, nor a signature from a busy node, but a cookie to retry with.
func (x *Exchange) Admit(from, local prefix.Host, p *wire.Packet) bool {
	gate := &x.gates.challenges
	admitted := p.Kind == wire.Challenge && gate.AdmitAnyone(x.now)
	switch {
	case admitted:
	case x.Proves(p.Cookie, from):
		admitted = p.Kind == wire.Pull || gate.AdmitProven(x.now, uint64(x.Rules.Of(from)), from.Subnet())
	default:
		x.SendCookie(from, local, p, 0)
	}
	if !admitted {
		x.Counters.Shed++
	}
	return admitted
}
