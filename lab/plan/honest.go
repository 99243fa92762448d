package plan

import (
	"cmp"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/scenario"
)

// usualPrefixes is a fit to how Ethereum's 17,354 nodes spread over 6,125 /16s.
func usualPrefixes(nodes int) int {
	n := float64(nodes)
	return max(1, int(min(0.8*n, 6125*math.Pow(n/17354, 0.55))))
}

// skewed deals total items to n places: one each, and the rest at random with
// weight (rank + offset)^-exponent.
func skewed(rng *rand.Rand, total, n int, offset, exponent float64) []int {
	counts, cumulative, sum := make([]int, n), make([]float64, n), 0.0
	for i := range n {
		sum += math.Pow(float64(i+1)+offset, -exponent)
		counts[i], cumulative[i] = 1, sum
	}
	for range total - n {
		counts[sort.SearchFloat64s(cumulative, rng.Float64()*sum)]++
	}
	return counts
}

// settleHonest makes the homes and lineages of the start.
func (b *builder) settleHonest() error {
	if b.s.Layout != nil {
		b.settleLayout()
	} else if err := b.settleGenerated(); err != nil {
		return err
	}
	b.Founders = min(len(b.lineages), cmp.Or(b.s.Population.Founders, max(scenario.SeedsPerNode, len(b.lineages)/100)))
	window := min(b.s.StartWithin.Duration, b.Duration/2)
	for i := b.Founders; i < len(b.lineages); i++ {
		b.lineages[i].start = time.Duration(b.rng.Float64() * float64(window)).Truncate(time.Millisecond)
	}
	b.assignRoles()
	return nil
}

func (b *builder) addLineage(home int, addr prefix.Host) {
	b.homes[home].members++
	b.lineages = append(b.lineages, lineage{home: home, first: addr})
}

func (b *builder) settleLayout() {
	homeOf := map[netip.Prefix]int{}
	for _, addr := range b.s.Layout.Honest {
		block := blockOf(addr)
		if _, ok := homeOf[block]; !ok {
			homeOf[block] = len(b.homes)
			b.homes = append(b.homes, home{block: block})
			b.space.reserve(block)
		}
		addr, _ = b.space.takeHonest(addr) // a layout repeats no address
		b.addLineage(homeOf[block], addr)
	}
	shuffle(b.rng, b.lineages)
}

func (b *builder) settleGenerated() error {
	pop := b.s.Population
	ordinary := b.s.Nodes - pop.Crowd - pop.Neighbours
	prefixes := cmp.Or(pop.Prefixes, usualPrefixes(ordinary))
	for _, members := range skewed(b.rng, ordinary, prefixes, 20, 1.2) {
		if err := b.addHome(members, b.rng.Float64() < pop.IPv6); err != nil {
			return err
		}
	}
	// The founders come from the front, so they are ordinary nodes.
	shuffle(b.rng, b.lineages)
	if pop.Crowd > 0 {
		if err := b.addHome(pop.Crowd, false); err != nil {
			return err
		}
	}
	if pop.Neighbours > 0 {
		return b.addNeighbours(pop.Neighbours)
	}
	return nil
}

// addHome makes a home in a new prefix, with members anywhere in it.
func (b *builder) addHome(members int, ipv6 bool) error {
	block, err := b.space.newBlock(&b.space.free, ipv6)
	if err != nil {
		return err
	}
	b.homes = append(b.homes, home{block: block})
	for range members {
		b.addLineage(len(b.homes)-1, b.space.newHonest(block))
	}
	return nil
}

// addNeighbours makes the last home, whose members each have a /24 of their own.
func (b *builder) addNeighbours(members int) error {
	if err := b.addHome(0, false); err != nil {
		return err
	}
	last := len(b.homes) - 1
	for b.homes[last].members < members {
		if h := b.space.at(b.homes[last].block, b.rng.Uint64()); h.Scope() == prefix.Public && !b.space.honestSubnets[h.Subnet()] {
			b.addLineage(last, b.space.newHonest(subnetOf(h)))
		}
	}
	return nil
}

// assignRoles hands out NATs and unusual clients. Founders get no NAT: a seed
// that nobody can reach is no seed.
func (b *builder) assignRoles() {
	n, pop := len(b.lineages), b.s.Population
	for _, i := range b.choose(portion(b.s.Clients.Greedy, n), n) {
		b.lineages[i].greedy = true
	}
	for _, i := range b.choose(portion(b.s.Clients.NeverRead, n), n) {
		b.lineages[i].neverReads = true
	}
	for _, i := range b.choose(portion(b.s.Clients.None, n), n-b.Founders) {
		b.lineages[b.Founders+i].noClient = true
	}
	kinds := slices.Concat(
		slices.Repeat([]network.NATKind{network.Forwarded}, portion(pop.Forwarded, n)),
		slices.Repeat([]network.NATKind{network.Cone}, portion(pop.Cone, n)),
		slices.Repeat([]network.NATKind{network.Symmetric}, portion(pop.Symmetric, n)),
	)
	owned := map[prefix.Host]bool{}
	for k, i := range b.choose(len(kinds), n-b.Founders) {
		l := &b.lineages[b.Founders+i]
		if l.nat = kinds[k]; l.nat == network.Symmetric {
			// A layout may put several nodes on one IP address; only one can own its ports.
			if owned[l.first.AnyPort()] {
				l.nat = network.Cone
			}
			owned[l.first.AnyPort()] = true
		}
	}
}

// addJoiners adds the flash crowds. Unless they bring prefixes, they move into existing
// ones, which keeps the attackers' share of prefixes what the scenario says.
func (b *builder) addJoiners() error {
	var hosts []int // lineages whose homes can take a joiner
	for i, l := range b.lineages {
		if l.nat.Reachable() && !b.InHostilePrefix(l.first) {
			hosts = append(hosts, i)
		}
	}
	if len(hosts) == 0 {
		hosts = []int{0}
	}
	starting := len(b.homes)
	for i, f := range b.s.Faults {
		if f.Kind != scenario.Join {
			continue
		}
		count := cmp.Or(f.Count, portion(f.Share, b.s.Nodes))
		if f.Unit() == scenario.Prefixes {
			count = cmp.Or(f.Count, portion(f.Share, starting))
		}
		if err := tooBig("nodes", float64(len(b.lineages)+count), scenario.MaxNodes); err != nil {
			return err
		}
		for k := range count {
			start := f.At.Duration + stagger(f, k, count)
			if start >= b.Duration {
				break
			}
			if f.Unit() == scenario.Nodes {
				beside := b.lineages[hosts[b.rng.IntN(len(hosts))]]
				b.addLineage(beside.home, b.addressBeside(beside.first))
			} else if err := b.addHome(1, false); err != nil {
				return err
			}
			l := &b.lineages[len(b.lineages)-1]
			l.start, l.joiner = start, &b.s.Faults[i]
		}
	}
	b.place()
	return nil
}

// addressBeside returns a new address in the same prefix. In a hostile prefix
// it is in the same /24 too, since the others may be the attackers'.
func (b *builder) addressBeside(old prefix.Host) prefix.Host {
	if b.InHostilePrefix(old) {
		return b.space.newHonest(subnetOf(old))
	}
	return b.space.newHonest(blockOf(old))
}

// nextAddress returns the address that follows old in a lineage.
func (b *builder) nextAddress(l *lineage, old prefix.Host) prefix.Host {
	if b.homes[l.home].members == 1 && !b.InHostilePrefix(old) {
		// A very long run can use up the prefixes; homes then stay where they are.
		if block, err := b.space.newBlock(&b.space.free, !old.Is4()); err == nil {
			return b.space.newHonest(block)
		}
	}
	return b.addressBeside(old)
}

// place gives every host the same number of nodes and a like load. Prefixes are
// drawn evenly, so a node answers in inverse proportion to its prefix's size;
// founders also serve the newcomers. Dealing the nodes in that order, back and
// forth over the hosts, evens out both.
func (b *builder) place() {
	lightness := func(i int) int {
		switch l := &b.lineages[i]; {
		case i < b.Founders:
			return 0
		case l.joiner != nil:
			return math.MaxInt
		case !l.nat.Reachable():
			return math.MaxInt - 1
		default:
			return b.homes[l.home].members
		}
	}
	order := make([]int, len(b.lineages))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return cmp.Or(cmp.Compare(lightness(i), lightness(j)), i-j) })
	for k, i := range order {
		turn := k % (2 * b.Hosts)
		b.lineages[i].host = min(turn, 2*b.Hosts-1-turn)
	}
}
