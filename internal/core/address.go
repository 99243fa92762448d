package core

import (
	"iter"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// voteTicks is how often a known address is put to the vote again.
const voteTicks = 4

// locator holds what the node knows of its own address.
type locator struct {
	// address is where most slot holders see the node, and bound the last
	// local address that a peer confirmed.
	address, bound prefix.Host
	// natted is set when address is not a local one, and portRewritten when there is none.
	natted, portRewritten bool
	// halfReached is since when a node that does not serve has reached half of what it needs.
	halfReached Instant
}

// sighting is what a peer's reply said about the node.
type sighting struct {
	cookie  uint64
	address prefix.Host
	// ours says that the address is the node's own, and direct that it is
	// bound or configured rather than learned.
	ours, direct bool
	// warns says that the peer is cut off.
	warns bool
}

// owns reports whether h is the node's own address, given a packet's local address.
func (c *Core) owns(h, local prefix.Host) bool {
	return !h.IsZero() && (h == local || h == c.cfg.Advertise || h == c.address && c.cfg.Advertise.IsZero())
}

func (c *Core) isSelf(h prefix.Host) bool {
	return h == c.address || h == c.bound || h == c.cfg.Advertise
}

func (c *Core) sighting(local prefix.Host, reply *wire.Packet) sighting {
	if reply.Host == local {
		c.bound = local
	}
	ours := c.owns(reply.Host, local)
	return sighting{reply.Cookie, reply.Host, ours, ours && (reply.Host == local || reply.Host == c.cfg.Advertise), reply.Flags&wire.CutOff != 0}
}

// seeksAddress reports whether the node needs slot holders to tell it its address.
func (c *Core) seeksAddress() bool {
	return c.address.IsZero() && c.bound.IsZero() && c.cfg.Advertise.IsZero()
}

// reviewAddress learns the outside IPv4 address from the slot holders. Attackers
// want the node to sign for an address of theirs, so it takes two thirds of the
// IPv4 holders and a third of all, at a time when attackers can't be that many.
func (c *Core) reviewAddress() {
	known := !c.address.IsZero()
	since := c.fairSince()
	if known && (c.phase != serving || c.ticks%voteTicks != 0) {
		return
	}
	// Boyer and Moore's vote: only the survivor can have a majority.
	var leader sighting
	holders, voters, lead := 0, 0, 0
	for holder, seen := range c.sightings(since) {
		if holders++; !holder.Is4() {
			continue
		}
		switch voters++; {
		case lead == 0:
			leader, lead = seen, 1
		case seen.address == leader.address:
			lead++
		default:
			lead--
		}
	}
	if voters < MinPeers || 3*voters < holders || 3*holders < len(c.slots) {
		return
	}
	votes := 0
	for holder, seen := range c.sightings(since) {
		if holder.Is4() && seen.address == leader.address {
			votes++
		}
	}
	c.portRewritten = 3*votes < 2*voters || 3*votes < holders
	if c.portRewritten || leader.address == c.address || !c.cfg.Rules.Admits(leader.address) {
		return
	}
	if known {
		c.forwarded, c.strangerCalled, c.trialEnds = c.forwarded || c.strangerCalled, false, c.now+trialTime
	}
	if known || !leader.direct {
		c.renew()
	}
	c.address, c.natted = leader.address, !leader.direct
}

// fairSince returns the time from which draws have been fair enough for a vote.
// A network that has many nodes behind forwarded ports can't reach its required
// size until they know their addresses, so half of it must do.
func (c *Core) fairSince() Instant {
	switch required := c.reach.Required(); {
	case c.phase == serving:
		c.halfReached = never
		return 0
	case required < MinPeers || !c.reach.Exceeds(required/2):
		c.halfReached = never
	default:
		c.halfReached = min(c.halfReached, c.now)
	}
	return c.halfReached
}

// sightings yields each slot holder that was drawn since a time, and what it said
// about the node.
func (c *Core) sightings(since Instant) iter.Seq2[prefix.Host, sighting] {
	return func(yield func(prefix.Host, sighting) bool) {
		for i := range c.slots {
			if holder := c.view.Holder(c.now, i); holder != nil && holder.Challenged >= since && !yield(holder.Host, c.slots[i].seen) {
				return
			}
		}
	}
}
