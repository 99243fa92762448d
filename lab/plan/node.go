package plan

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/scenario"
)

// greed is how many times the usual rate a greedy client asks for.
const greed = 10

// addNode makes the next node of a lineage, ready to start with an empty disk.
func (b *builder) addNode(index int, addr prefix.Host, at time.Duration) {
	l := &b.lineages[index]
	n := Node{
		Addr: addr, Start: at, Leave: Never, Link: b.newLink(), NAT: l.nat,
		RoundsPerSecond: b.s.Clients.RoundsPerSecond, NeverReads: l.neverReads, NoClient: l.noClient,
		Host: l.host, Lineage: index,
	}
	n.Link.Faults, n.Link.Place = l.faults, b.homes[l.home].place
	if l.greedy {
		n.RoundsPerSecond = min(greed*n.RoundsPerSecond, scenario.MostRounds)
	}
	if l.joiner != nil && addr == l.first {
		n.Seeds = []prefix.Host{b.lineages[0].first}
	} else {
		n.Seeds = b.drawSeeds(index)
	}
	l.node, l.disk, b.Nodes = len(b.Nodes), scenario.EmptyDisk, append(b.Nodes, n)
}

func (b *builder) newLink() network.Link {
	links, lot := b.s.Links, b.rng.Float64()
	if lot < links.Poor {
		return network.NewLink(b.rng.Float64(), links.PoorLoss, true)
	}
	link := network.NewLink(b.rng.Float64(), links.Loss, false)
	if lot < links.Poor+links.Far*(1-links.Poor) {
		link.DelayMS += uint16(links.FarTrip.Milliseconds() / 2)
	}
	return link
}

// drawSeeds gives a founder other founders, and anyone else the scenario's mix.
func (b *builder) drawSeeds(index int) []prefix.Host {
	seeds := make([]prefix.Host, 0, scenario.SeedsPerNode)
	if index >= b.Founders {
		seeds = b.appendHostileSeeds(seeds)
	}
	honest := scenario.SeedsPerNode - len(seeds)
	for _, i := range b.choose(honest+1, b.Founders) {
		if i != index && len(seeds) < scenario.SeedsPerNode {
			seeds = append(seeds, b.lineages[i].first)
		}
	}
	shuffle(b.rng, seeds)
	return seeds
}

// appendHostileSeeds draws from different prefixes if there are enough, as a
// seed list that is meant to look honest would.
func (b *builder) appendHostileSeeds(seeds []prefix.Host) []prefix.Host {
	count := b.s.Attack.HostileSeeds
	if count > len(b.HostilePrefixes) {
		for _, i := range b.choose(count, len(b.Fakes)) {
			seeds = append(seeds, b.Fakes[i].Addr)
		}
		return seeds
	}
	for _, i := range b.choose(count, len(b.HostilePrefixes)) {
		p := b.HostilePrefixes[i]
		seeds = append(seeds, b.Fakes[p.First+b.rng.IntN(p.Count)].Addr)
	}
	return seeds
}

// markTakenPorts tells each port-rewriting router which ports of its address are others'.
func (b *builder) markTakenPorts() error {
	ports := map[prefix.Host][]uint16{}
	for i := range b.Nodes {
		if n := &b.Nodes[i]; n.NAT == network.Symmetric {
			ports[n.Addr.AnyPort()] = nil
		}
	}
	if len(ports) == 0 {
		return nil
	}
	for h := range b.space.used {
		if taken, shared := ports[h.AnyPort()]; shared && h.Port != 0 {
			ports[h.AnyPort()] = append(taken, h.Port)
		}
	}
	for i := range b.Nodes {
		if n := &b.Nodes[i]; n.NAT == network.Symmetric {
			sorted := slices.Sorted(slices.Values(ports[n.Addr.AnyPort()]))
			n.TakenPorts = slices.DeleteFunc(sorted, func(port uint16) bool { return port == n.Addr.Port })
		}
	}
	return nil
}
