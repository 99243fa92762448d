package presence

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	// A contact is remembered in two filters that are wiped half a period apart, and
	// so for at least five minutes, by when a NAT has forgotten it too. At 20 draws
	// a second a filter of contactBytes stays nine tenths empty.
	contactBytes  = 8 << 10
	contactPeriod = 10 * time.Minute
)

// contacts remembers the hosts for which a NAT or a firewall may hold a hole open.
// It can take a stranger for a contact, but never a contact for a stranger.
type contacts [2]limit.Recent

func newContacts(x *exchange.Exchange) contacts {
	hash := keyed.New(x.Random)
	return contacts{
		limit.NewRecent(x.Now(), contactBytes, contactPeriod, hash),
		limit.NewRecent(x.Now()-contactPeriod/2, contactBytes, contactPeriod, hash),
	}
}

// sum hashes a host for both filters, which have one key. The port is folded into the low half of the address.
func (c *contacts) sum(h prefix.Host) uint64 { return c[0].Sum(h.Hi, h.Lo^uint64(h.Port)<<48) }

func (c *contacts) add(now time.Duration, h prefix.Host) {
	sum := c.sum(h)
	for i := range c {
		c[i].AddSum(now, sum)
	}
}

func (c *contacts) has(now time.Duration, h prefix.Host) bool {
	sum := c.sum(h)
	return c[0].HasSum(now, sum) || c[1].HasSum(now, sum)
}

// Warm changes nothing, but makes it cheaper to note many callers next.
func (p *Presence) Warm() {
	for i := range p.contacts {
		p.contacts[i].Warm()
	}
}
