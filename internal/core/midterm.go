package core

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
)

// This file holds the ways into a slot in the middle of a tenure.

const (
	// maxBeggars is how many samples of one tenure may go to hosts that beg.
	maxBeggars = 1
	// usualSamples is what a client takes each second.
	usualSamples = 80
	// guestNotice is the tenure that must be left for a guest: time to be
	// verified, and for a client at the usual rate to come round to the slot.
	guestNotice = 4000 * time.Millisecond
)

// offerNewcomer lets a prefix that has just entered the memory challenge for
// the slots in which it outranks the holder.
func (c *Core) offerNewcomer(key prefix.Key, host prefix.Host, cell pool.Cell) {
	// A prefix that holds a slot is no newcomer. Otherwise an attacker could
	// collect slots by leaving and returning.
	if c.phase != serving || c.view.Find(key) >= 0 {
		return
	}
	for i := range c.slots {
		if s := &c.slots[i]; s.ranking.Prefers(cell) && c.openToCallers(s) && c.takeTry() {
			s.inviting = true
			c.challenge(host, forNewcomer, i)
		}
	}
}

// shareSeat gives each of a new holder's spare samples to another host of its
// prefix, if that is crowded. A crowd is then seen four times as often.
func (c *Core) shareSeat(i int) {
	holder := c.view.Holder(c.now, i)
	if c.phase != serving || holder == nil || c.dinOf(holder.Prefix) < crowdDin {
		return
	}
	var places [pool.Places]prefix.Host
	_, hosts := c.pool.Hosts(c.slots[i].ranking.Last(), places[:0])
	room := min(usualSamples/c.cfg.DrawsPerSecond, pool.Places) - 1
	for _, host := range slices.Backward(hosts) {
		if host == holder.Host || c.cfg.Rules.Of(host) != holder.Prefix {
			continue
		}
		switch room--; {
		case room > 0:
			c.challenge(host, forGuest, i)
		case room == 0:
			// A beggar may yet take this sample, so the host is not told that it is seated.
			c.challenge(host, forSpare, i)
		}
	}
}

// inviteBeggar gives a host one sample of a slot, if its prefix holds one. That
// moves samples within a prefix, and never between prefixes.
func (c *Core) inviteBeggar(host prefix.Host) {
	i := c.view.Find(c.cfg.Rules.Of(host))
	if c.phase != serving || i < 0 {
		return
	}
	if s := &c.slots[i]; s.beggars < maxBeggars && c.openToCallers(s) {
		s.beggars++
		c.challenge(host, forGuest, i)
	}
}

func (c *Core) openToCallers(s *slot) bool {
	return s.stage == holding && !s.inviting && s.ends-c.now >= guestNotice
}
