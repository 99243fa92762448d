package sim

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/plan"
)

// What a run needs, fitted to measured runs of the production core.
const (
	baseBytes = 192 << 20
	// nodeBytes is for each running node, and prefixBytes for each prefix that it remembers.
	nodeBytes   = 660 << 10
	prefixBytes = 28
	// roundBytes comes on top of a node for each round a second beyond usualRounds, since it takes more slots.
	roundBytes  = 16 << 10
	usualRounds = 4
	// wideBytes comes on top for an IPv6 prefix.
	wideBytes = 80
	// mappedBytes comes on top for a prefix under an AS map.
	mappedBytes = 16
	// savedBytes is for each prefix on the disk of a node that restarts.
	savedBytes = 24
	// routerBytes is for the flows of a node behind a router, under the full flood.
	routerBytes = 1150 << 10
	// pressedBytes is for the extra slots of a node that serves while from leastLost to mostLost of the prefixes are gone.
	pressedBytes        = 1550 << 10
	leastLost, mostLost = 0.15, 0.3
	// cutBytes is for the soundings of a node that has lost more, until it stops.
	cutBytes = 800 << 10
)

// Footprint estimates the memory that a run of the plan needs, in bytes.
func Footprint(p *plan.Plan) int64 {
	lineages, restarting, wide, routed := 0, 0, 0, 0
	isUp := func(e plan.Event) bool { return e.Kind == plan.Up }
	for i := range p.Nodes {
		lineages = max(lineages, p.Nodes[i].Lineage+1)
		if slices.ContainsFunc(p.Nodes[i].Events[1:], isUp) {
			restarting++
		}
		if !p.Nodes[i].Addr.Is4() {
			wide++
		}
		if p.Nodes[i].NAT != network.Open {
			routed++
		}
	}
	prefixes := max(p.LivePrefixes(p.Duration), p.LivePrefixes(min(p.Scenario.StartWithin.Duration, p.Duration)))
	each := int64(prefixBytes + wideBytes*wide/len(p.Nodes))
	if p.Rules.AS != nil {
		each += mappedBytes
	}
	node := nodeBytes + routerBytes*int64(routed)/int64(len(p.Nodes))
	node += roundBytes * int64(max(p.Scenario.Clients.RoundsPerSecond-usualRounds, 0))
	node += each * int64(prefixes)
	return baseBytes + max(int64(lineages)*node, mostInALoss(p, node)) + int64(restarting)*savedBytes*int64(prefixes)
}

// mostInALoss returns the most that the running nodes need while some have lost prefixes, if each usually needs so much.
func mostInALoss(p *plan.Plan, node int64) (most int64) {
	const every = 5 * time.Second
	type side struct {
		reach plan.Counts
		usual int
		// each is what one of its nodes needs now.
		each int64
	}
	sides, sideOf := map[network.Link]*side{}, make([]*side, len(p.Nodes))
	for i := range p.Nodes {
		link := p.Side(p.Nodes[i].Link)
		if sides[link] == nil {
			sides[link] = &side{reach: p.Reach(link), usual: 1}
		}
		sideOf[i] = sides[link]
	}
	for at := time.Duration(0); at < p.Duration; at += every {
		for _, s := range sides {
			s.usual = max(s.usual, s.reach.At(at))
			s.each = node + lossBytes(1-float64(s.reach.At(at))/float64(s.usual))
		}
		var all int64
		for i := range p.Nodes {
			if p.Nodes[i].Running(at) {
				all += sideOf[i].each
			}
		}
		most = max(most, all)
	}
	return most
}

// lossBytes returns what comes on top for a node that has lost a share of the prefixes.
func lossBytes(lost float64) int64 {
	switch {
	case lost < leastLost:
		return 0
	case lost <= mostLost:
		return pressedBytes
	}
	return cutBytes
}
