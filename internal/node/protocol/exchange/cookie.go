package exchange

import (
	"math/rand/v2"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A cookie is good in the period of its making and the next.
const cookiePeriod = 2 * time.Minute

// runBits of a cookie prove nothing. They tell the node's own from those of a copy that has its key.
const runBits = 0xffff << 48

// cookies are what only someone who receives packets at an address can learn. The node keeps
// no state about any caller. Each period has a new secret, and a cookie's low bit says which it is of.
type cookies struct {
	secrets [2]keyed.Hash
	// period is the latest that has its secret.
	period uint64
	// run is behind the runBits.
	run keyed.Hash
}

func (x *Exchange) startCookies() {
	c := &x.cookies
	if x.KeySeed != [32]byte{} {
		c.run = keyed.New(x.Random)
	}
	c.period = x.period()
	for bit := range uint64(2) {
		c.secrets[bit] = x.cookieSecret(c.period - (c.period+bit)%2)
	}
}

func (x *Exchange) period() uint64 { return uint64(x.now+x.stated.epoch) / uint64(cookiePeriod) }

// cookieSecret is the same in each run of a node. A query that a restart has lost would have no time for both a repeat and a Retry.
func (x *Exchange) cookieSecret(period uint64) keyed.Hash {
	if x.KeySeed == [32]byte{} {
		return keyed.New(x.Random)
	}
	return keyed.New(rand.NewChaCha8(seal.CookieSecret(x.network, x.Signer.Key(), x.KeySeed, period)))
}

// cookie returns that of the present period or the last, whichever has this low bit.
func (x *Exchange) cookie(h prefix.Host, bit uint64) uint64 {
	c, period := &x.cookies, x.period()
	if period > c.period+1 {
		c.secrets[(period-1)%2] = x.cookieSecret(period - 1)
	}
	if period > c.period {
		c.secrets[period%2], c.period = x.cookieSecret(period), period
	}
	return c.secrets[bit].Sum(h.Hi, h.Lo, uint64(h.Port))<<1 | bit
}

// CookieFor returns the cookie to give a caller.
func (x *Exchange) CookieFor(h prefix.Host) uint64 { return x.ofThisRun(x.cookie(h, x.period()%2)) }

func (x *Exchange) ofThisRun(cookie uint64) uint64 {
	return cookie&^runBits | x.cookies.run.Sum(cookie&^runBits, 0, 0)&runBits
}

// Proves reports whether a cookie shows that its sender receives packets at h.
func (x *Exchange) Proves(cookie uint64, h prefix.Host) bool {
	return cookie != 0 && (cookie^x.cookie(h, cookie%2))&^runBits == 0
}

// made reports whether this very run of the node has made a cookie for h.
func (x *Exchange) made(cookie uint64, h prefix.Host) bool {
	return x.Proves(cookie, h) && cookie == x.ofThisRun(cookie)
}

// SendCookie answers a Ping, or asks for another request to be repeated with a cookie.
func (x *Exchange) SendCookie(from, local prefix.Host, p *wire.Packet, flags wire.Flags) {
	x.Send(local, from, &wire.Packet{Kind: wire.Cookie, Flags: flags, Nonce: p.Echo(), Host: from})
}
