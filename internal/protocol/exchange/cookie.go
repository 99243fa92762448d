package exchange

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// A cookie is good in the period of its making and the next.
const cookiePeriod = 2 * time.Minute

// cookies are what only someone who receives packets at an address can learn. The node keeps
// no state about any caller. Each period has a new secret, and a cookie's low bit says which it is of.
type cookies struct {
	secrets [2]keyed.Hash
	// period is the latest that has its secret.
	period uint64
}

// cookie returns that of the present period or the last, whichever has this low bit.
func (x *Exchange) cookie(h prefix.Host, bit uint64) uint64 {
	c, period := &x.cookies, uint64(x.now/cookiePeriod)
	if period > c.period+1 {
		c.secrets[(period-1)%2] = keyed.New(x.Random)
	}
	if period > c.period {
		c.secrets[period%2], c.period = keyed.New(x.Random), period
	}
	return c.secrets[bit].Sum(h.Hi, h.Lo, uint64(h.Port))<<1 | bit
}

// CookieFor returns the cookie to give a caller.
func (x *Exchange) CookieFor(h prefix.Host) uint64 { return x.cookie(h, uint64(x.now/cookiePeriod)%2) }

// Proves reports whether a cookie shows that its sender receives packets at h.
func (x *Exchange) Proves(cookie uint64, h prefix.Host) bool {
	return cookie != 0 && cookie == x.cookie(h, cookie%2)
}

// SendCookie answers a Ping, or asks for another request to be repeated with a cookie.
func (x *Exchange) SendCookie(from, local prefix.Host, p *wire.Packet, flags wire.Flags) {
	x.Send(local, from, &wire.Packet{Kind: wire.Cookie, Flags: flags, Nonce: p.Nonce, Host: from})
}
