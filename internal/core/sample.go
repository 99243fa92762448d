package core

import (
	"cmp"

	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
)

// Sample deals a round into buf, or refuses with a *Refusal. It never waits.
func (c *Core) Sample(now Instant, req Request, buf []*Peer) (Round, error) {
	partial := c.phase == cutOff && req.AllowPartial
	if c.phase != serving && !partial {
		c.counters.Refusals++
		return Round{}, c.refusal(now)
	}
	need := max(MinPeers, req.MinDistinct)
	peers, distinct := c.view.Deal(now, req.Count, need, buf)
	if peers == nil {
		c.counters.Refusals++
		return Round{}, &Refusal{ErrTooFewPeers, distinct, need}
	}
	c.counters.Samples += uint64(len(peers))
	return Round{Peers: peers, Distinct: distinct, Reach: c.reach.Share(), Partial: partial}, nil
}

// Serving reports whether Sample would deal a round.
func (c *Core) Serving(now Instant) bool {
	return c.phase == serving && c.view.Distinct(now, MinPeers) == MinPeers
}

// refusal explains why a node is not serving.
func (c *Core) refusal(now Instant) *Refusal {
	required := int(c.reach.Required() + 0.5)
	switch {
	case c.phase == cutOff && required >= MinPeers:
		return &Refusal{ErrCutOff, int(c.reach.Live()), required}
	case c.phase == cutOff, c.phase == serving, c.pool.Len() < MinPeers:
		return &Refusal{ErrTooFewPeers, min(c.view.Distinct(now, MinPeers), MinPeers-1), MinPeers}
	}
	return &Refusal{ErrCatchingUp, c.pool.Len(), required}
}

// Status describes the node.
func (c *Core) Status(now Instant) Status {
	c.now = now
	s := Status{
		Since:         c.changed,
		Offered:       c.offerFlag() == 0,
		Verified:      c.view.Distinct(now, len(c.slots)),
		Remembered:    c.pool.Len(),
		Live:          int(c.reach.Live() + 0.5),
		Usual:         int(c.reach.Usual() + 0.5),
		Required:      int(c.reach.Required() + 0.5),
		Reach:         c.reach.Share(),
		Address:       cmp.Or(c.cfg.Advertise, c.address, c.bound),
		PortRewritten: c.portRewritten || !c.cfg.Advertise.IsZero() && !c.address.IsZero() && c.address != c.cfg.Advertise,
		Reachability:  c.reachabilityStatus(),
		Seated:        !c.lastSeater.IsZero(),
		LastSeated:    c.lastSeated,
		Counters:      c.counters,
	}
	s.Live = max(s.Live, s.Verified)
	if !c.Serving(now) {
		s.Refusal = c.refusal(now)
	}
	if c.refusing != (s.Refusal != nil) {
		s.Since = now
	}
	for _, seed := range c.seeds {
		s.Seeds = append(s.Seeds, SeedStatus{seed.host, seed.state})
	}
	return s
}

// Snapshot returns what is worth keeping across a restart. One place of each
// prefix is left out, so that after a long time down a crowded prefix full of
// dead hosts still has room for a live one.
func (c *Core) Snapshot() Snapshot {
	s := Snapshot{Usual: c.reach.Usual(), Hosts: make([]prefix.Host, 0, 2*c.pool.Len())}
	var places [pool.Places]prefix.Host
	for cell := range c.pool.Cells() {
		_, hosts := c.pool.Hosts(pool.Cell(cell), places[:0])
		s.Hosts = append(s.Hosts, hosts[:min(len(hosts), pool.Places-1)]...)
	}
	return s
}

func (c *Core) restore(s Snapshot) {
	for _, host := range s.Hosts {
		if c.admits(host) {
			c.pool.Vouch(c.cfg.Rules.Of(host), host)
		}
	}
	c.lastKnown = DefaultMinReach * s.Usual
}

// SetFamilies changes the address families that the node can send to, as when
// an interface comes up after the start. Zero means both.
func (c *Core) SetFamilies(families prefix.Family) {
	c.cfg.Families = cmp.Or(families, prefix.IPv4|prefix.IPv6)
	for i := range c.seeds {
		if s := &c.seeds[i]; s.state == SeedNotAdmitted && c.admits(s.host) {
			s.state = SeedSilent
		}
	}
}
