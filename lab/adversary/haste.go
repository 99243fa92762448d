package adversary

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

// shortlistShare of the honest prefixes and the attackers' tenth are 84% of the network: enough for a quick proof of the floor.
const shortlistShare = 0.82

// nearest marks the honest prefixes of the shortlist: those that answer soonest.
func (a *Army) nearest() []bool {
	order, near := make([]int, len(a.honest)), make([]bool, len(a.honest))
	delays := make([]time.Duration, len(a.honest))
	for i, first := range a.firsts {
		owner, _ := a.plan.Lookup(first)
		order[i], delays[i] = i, owner.Link.Delay()
	}
	slices.SortStableFunc(order, func(x, y int) int { return cmp.Compare(delays[x], delays[y]) })
	for _, i := range order[:int(shortlistShare*float64(len(order)))] {
		near[i] = true
	}
	return near
}

// shortlist appends a list in which every host is live, so that it passes any audit. The attackers want a
// newcomer to know all of their prefixes, and to serve before it knows more honest ones than its floor takes.
func (g *Agent) shortlist(now time.Duration, fake prefix.Host, pull wire.Flags, hosts []prefix.Host) []prefix.Host {
	a := g.army
	if pull&wire.Sector != 0 && wire.Sectors(a.plan.Floors.At(now)) > 1 {
		return g.stretch(now, a.tour, ownOnly, g.stretch(now, a.sector(now, fake), shortlisted, hosts))
	}
	if g.random.oneIn(3) {
		return g.stretch(now, a.tour, ownOnly, hosts)
	}
	return g.stretch(now, a.tour, shortlisted, hosts)
}

// HoldsUp returns how much later a packet from the victim reaches an honest node. Attackers carry
// no honest traffic, but may keep those who give lists busy, so that their own lists come first.
func (g *Agent) HoldsUp(now time.Duration, packet []byte) time.Duration {
	var p wire.Packet
	if wire.KindOf(packet) != wire.Pull || !g.uses(now, scenario.SlowLists) || g.army.network.Parse(packet, &p) != nil || p.Flags&wire.Crawl == 0 {
		return 0
	}
	return g.army.attack.ListDelay.Duration
}
