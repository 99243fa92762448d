package core

import (
	"time"

	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
)

// This file holds the two ways into a slot in the middle of a tenure.

const (
	// maxGuests is how many samples of one tenure may go to hosts that beg.
	maxGuests = 2
	// guestNotice is the tenure that must be left for a guest: time to be
	// verified, and for a client at the usual rate to come round to the slot.
	guestNotice = 4000 * time.Millisecond
	// lastCall is the end of the time for invitations, in which one need not beg.
	lastCall = 1500 * time.Millisecond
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
		if s := &c.slots[i]; s.ranking.Prefers(cell) && c.openToCallers(s) && c.tries.Take(c.now) {
			s.inviting = true
			c.challenge(host, forNewcomer, i)
		}
	}
}

// inviteGuest gives a host that begs one sample of a slot, if its prefix holds
// one. That moves samples within a prefix, and never between prefixes. A host
// that has only announced itself in a crowd competes for the last invitation, so
// that pretending to seat it does not shut it out.
func (c *Core) inviteGuest(host prefix.Host, begs bool) {
	if c.phase != serving {
		return
	}
	i := c.view.Find(c.cfg.Rules.Of(host))
	if i < 0 {
		return
	}
	s := &c.slots[i]
	free := begs && s.guests == 0 || s.guests < maxGuests && s.ends-c.now < guestNotice+lastCall
	if free && c.openToCallers(s) && !c.view.GuestWaiting(i) {
		s.guests++
		s.inviting = true
		c.challenge(host, forGuest, i)
	}
}

func (c *Core) openToCallers(s *slot) bool {
	return s.stage == holding && !s.inviting && s.ends-c.now >= guestNotice
}
