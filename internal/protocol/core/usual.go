package core

import (
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// lostTime is longer than a node takes to notice a cut, during which it already forgets hosts.
const lostTime = time.Minute

// past is what a node keeps of the network that it has served in.
type past struct {
	// whole has a host of each range that the node knew when it last had its usual size. It is nil while it has that.
	// A node forgets the far side of a cut, and a size that is converted by the near side alone can come out far too high or low.
	whole []prefix.Host
	// lost holds the hosts that have gone silent since lostSince, and earlier those of the lostTime before. The draws bound both.
	lost, earlier []prefix.Host
	lostSince     Instant
	// met is the highest floor that the node is known to have met.
	met float64
	// families are those in which a host has replied to the node, or was named to it, in this run.
	families prefix.Family
}

const bothFamilies = prefix.IPv4 | prefix.IPv6

// noteSettled hears of each reply to a request.
func (c *Core) noteSettled(r *exchange.Reply) {
	c.self.NoteSettled(r)
	c.past.families |= r.Host.Family()
}

func (c *Core) noteListed(families prefix.Family) { c.past.families |= families }

func (c *Core) noteLost(host prefix.Host) {
	c.learn.NoteLost(host)
	c.past.lost = append(c.past.lost, host)
}

func (c *Core) notePast(now Instant) {
	if p := &c.past; now-p.lostSince >= lostTime {
		p.lost, p.earlier, p.lostSince = nil, p.lost, now
	}
	size := &c.gate.Size
	usual := math.Round(size.Usual())
	c.past.met = max(c.past.met, usual)
	if c.serving {
		c.past.met = max(c.past.met, float64(size.Floor()))
	}
	switch short := !c.serving || float64(c.memory.Len()) < usual; {
	case usual == 0 || !short:
		c.past.whole = nil
	case c.past.whole == nil:
		c.past.whole = c.oneOfEachRange(c.Known(), c.past.lost, c.past.earlier)
	}
}

// oneOfEachRange returns the first host of each prefix, as they are without an AS map.
func (c *Core) oneOfEachRange(lists ...[]prefix.Host) []prefix.Host {
	plain := c.x.Rules
	plain.AS = nil
	firsts, seen := []prefix.Host{}, map[prefix.Key]bool{}
	for _, host := range slices.Concat(lists...) {
		if key := plain.Of(host); !seen[key] {
			seen[key], firsts = true, append(firsts, host)
		}
	}
	return firsts
}

// withMissing adds to some hosts those of the usual size that they lack. It adds no more than make up
// the old number of ranges, since the rest have been replaced by others.
func (c *Core) withMissing(hosts []prefix.Host) []prefix.Host {
	present := c.oneOfEachRange(hosts)
	missing := c.oneOfEachRange(present, c.past.whole)[len(present):max(len(present), len(c.past.whole))]
	return append(hosts, missing...)
}

// OneFamily reports whether the network may have a part in an address family that the node can't count, under a floor.
// It has one if the node knows of hosts in a family that gives no replies, whatever its routes say. Any public network may
// have one where there is no route. Most private ones have only one family, which shows in that it has met the floor alone.
func (c *Core) OneFamily(floor int) bool {
	switch {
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
