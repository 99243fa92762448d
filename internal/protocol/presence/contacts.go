package presence

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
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

// portBits folds a port into the low half of an address.
func portBits(h prefix.Host) uint64 { return uint64(h.Port) << 48 }

func (c *contacts) add(now time.Duration, h prefix.Host) {
	for i := range c {
		c[i].Add(now, h.Hi, h.Lo^portBits(h))
	}
}

func (c *contacts) has(now time.Duration, h prefix.Host) bool {
	return c[0].Has(now, h.Hi, h.Lo^portBits(h)) || c[1].Has(now, h.Hi, h.Lo^portBits(h))
}

// Warm changes nothing, but makes it cheaper to note many callers next.
func (p *Presence) Warm() {
	for i := range p.contacts {
		p.contacts[i].Warm()
	}
}
