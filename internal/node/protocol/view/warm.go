package view

import "github.com/tessellate/peersample/internal/node/protocol/cache"

// Warm brings the indexes of the slots into the processor's cache. A step uses too few of the slots themselves.
func (v *View) Warm() {
	cache.WarmOne(v)
	cache.Warm(v.slots)
	cache.Warm(v.alarms)
	cache.Warm(v.until)
	cache.Warm(v.numbers)
	for _, index := range [][]uint16{v.siblings, v.held.members, v.held.places} {
		cache.Warm(index)
	}
}

// Warm brings the client's record into the processor's cache, for several rounds in a row.
func (c *Client) Warm() {
	if u := c.user; u != nil {
		cache.WarmOne(u)
		cache.Warm(u.rested)
		cache.Warm(u.resting)
	}
}
