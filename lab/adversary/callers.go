package adversary

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	// maxCallers identities hold a cookie at a time. They are replaced within
	// seconds, long before a cookie expires.
	maxCallers = 64
	// nattedCallers is smaller, because the victim calls only about two fakes a
	// second, and its NAT soon forgets them.
	nattedCallers = 16

	// recruitsPerSecond brings each of 1,200 hostile prefixes to the victim in
	// 100 s; a heavy flood recruits faster.
	recruitsPerSecond = 12
	floodPerRecruit   = 24
	// politeRecruits is the rate without a flood: enough to get known.
	politeRecruits = 0.5
)

// caller is an identity that has proved its address to the victim. The host is
// spelled out so that two callers fit in a cache line.
type caller struct {
	hi, lo uint64
	cookie uint64
	port   uint16
	// victimPort differs for each caller if the victim's NAT rewrites ports.
	victimPort uint16
}

// callers is a ring of the newest callers.
type callers struct {
	size, filled   int
	oldest, cursor int
	ring           [maxCallers]caller
}

func (c *callers) add(fake, victim prefix.Host, cookie uint64) {
	c.ring[c.oldest] = caller{fake.Hi, fake.Lo, cookie, fake.Port, victim.Port}
	c.oldest = (c.oldest + 1) % c.size
	c.filled = min(c.filled+1, c.size)
}

// nextCaller returns the callers in turn. There must be one.
func (g *Agent) nextCaller() (fake, victim prefix.Host, cookie uint64) {
	c := &g.callers
	if c.cursor++; c.cursor >= c.filled {
		c.cursor = 0
	}
	next := &c.ring[c.cursor]
	victim = g.victim
	victim.Port = next.victimPort
	return prefix.Host{Hi: next.hi, Lo: next.lo, Port: next.port}, victim, next.cookie
}

// recruit has new identities ask the victim for cookies.
func (g *Agent) recruit(now time.Duration, count int, out Outbox) {
	favourNeighbours := g.uses(now, scenario.Neighbours)
	for ; count > 0; count -= maxVolley {
		// Each identity misses the cache. In a loop of their own the misses overlap.
		fakes := make([]prefix.Host, maxVolley)[:min(count, maxVolley)]
		for i := range fakes {
			if favourNeighbours && g.random.oneIn(2) {
				fakes[i] = g.neighbour()
			} else {
				fakes[i] = g.own()
			}
		}
		ping := g.encode(&wire.Packet{Kind: wire.Ping, Host: g.victim})
		for _, fake := range fakes {
			stampNonce(ping, purposeCookie, g.random.Uint64())
			out.Send(fake, g.victim, ping, 0)
		}
	}
}

func (g *Agent) askCookie(fake, victim prefix.Host, out Outbox) {
	out.Send(fake, victim, g.encode(&wire.Packet{Kind: wire.Ping, Nonce: g.nonce(purposeCookie), Host: victim}), 0)
}

// enlist makes a caller of an identity that got its cookie, and announces it.
func (g *Agent) enlist(fake, victim prefix.Host, cookie uint64, out Outbox) {
	g.callers.add(fake, victim, cookie)
	push := wire.Packet{Kind: wire.Push, Flags: wire.Announce, Cookie: cookie}
	out.Send(fake, victim, g.encode(&push), 0)
}
