package core

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// past is what a node keeps of the network that it has served in.
type past struct {
	// met is the highest floor that the node is known to have met.
	met float64
	// families are those in which a host has replied to the node, or was named to it, in this run.
	families prefix.Family
	// replied is when one last did. WasAway is set from a long time without any, until the node serves.
	replied Instant
	wasAway bool
	// rejoined is when the latest fresh start is over at the latest, and relearned is that of the Status.
	rejoined, relearned Instant
	// gap is the wait after that fresh start, or zero if the node has served since.
	gap time.Duration
	// won counts the winners since the node last served.
	won int
}

const bothFamilies = prefix.IPv4 | prefix.IPv6

// noteSettled hears of each reply to a request.
func (c *Core) noteSettled(r *exchange.Reply) {
	c.self.NoteSettled(r)
	c.past.wasAway = c.past.wasAway || c.x.Now() >= c.past.replied+longAbsence
	c.past.replied = c.x.Now()
	c.past.families |= r.Host.Family()
}

func (c *Core) noteListed(families prefix.Family) { c.past.families |= families }

func (c *Core) notePast() {
	size := &c.gate.Size
	own := size.Own()
	if c.barred {
		own = 0
	}
	c.x.StateSize(wire.Terms{Unit: c.x.Rules.Unit, ShrunkAt: uint32(size.ShrunkAt())}, int(own))
	c.past.met = max(c.past.met, math.Round(size.Usual()))
	if c.serving {
		c.past.won = 0
		c.past.met = max(c.past.met, float64(size.Floor()))
	}
}

// OneFamily reports whether the network may have a part in an address family that the node can't count, under a floor.
// It has one if the node knows of hosts in a family that gives no replies, whatever its routes say. Any public network may
// have one where there is no route. Most private ones have only one family, which shows in that it has met the floor alone.
func (c *Core) OneFamily(floor int) bool {
	switch {
	case c.x.Rules.Family != 0:
		return false
	case c.past.families&^c.x.Replying() != 0:
		return true
	case !c.x.Rules.Private:
		return c.x.Routed != bothFamilies
	}
	var drawn prefix.Family
	for nth := range c.winners.Len() {
		drawn |= c.winners.Latest(nth).Family()
	}
	return drawn != bothFamilies && c.past.met < float64(floor)
}
