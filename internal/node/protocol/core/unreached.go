package core

// Unreached reports whether peers have tried the node's outside address in vain, whatever they get through to in IPv6.
func (c *Core) Unreached(now Instant) bool {
	c.x.Begin(now, nil)
	return c.self.Unreached()
}

// BehindNAT reports whether the node's IPv4 packets pass one.
func (c *Core) BehindNAT() bool { return c.self.BehindNAT() }

// NoteKnock notes whether a Config.Knock has had a reply.
func (c *Core) NoteKnock(now Instant, answered bool) {
	c.x.Begin(now, nil)
	c.self.NoteKnock(answered)
}
