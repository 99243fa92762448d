package core

// Sample deals a round into buf, or refuses with a *Refusal. It never waits.
func (c *Core) Sample(now Instant, req Request, buf []*Peer) (Round, error) {
	partial := (c.phase == cutOff || c.warned()) && req.AllowPartial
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
	return Round{Peers: peers, Distinct: distinct, Reach: c.reachShare(), Partial: partial}, nil
}

// ServiceKeys returns those of the last round's distinct peers, until the next Sample.
func (c *Core) ServiceKeys() []string { return c.view.DealtKeys() }

// Serving reports whether Sample would deal a round.
func (c *Core) Serving(now Instant) bool {
	return c.phase == serving && c.view.Distinct(now, MinPeers) == MinPeers
}
