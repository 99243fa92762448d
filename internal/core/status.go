package core

import "cmp"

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
		Reach:         c.reachShare(),
		Address:       cmp.Or(c.cfg.Advertise, c.address, c.bound),
		PortRewritten: c.portRewritten || !c.cfg.Advertise.IsZero() && !c.address.IsZero() && c.address != c.cfg.Advertise,
		Reachability:  c.reachabilityStatus(),
		Seated:        !c.lastSeater.IsZero(),
		LastSeated:    c.lastSeated,
		Strained:      c.Strained(),
		Counters:      c.counters,
	}
	if c.phase != cutOff {
		// The estimate lags, and is noisy in a small network.
		s.Live = max(s.Live, s.Verified)
	}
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
