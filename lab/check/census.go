package check

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// panelSize bounds the nodes whose counts a host reports in a run on many hosts.
const panelSize = 6000

// countedSeconds marks when the network has settled: two minutes into the run
// (or half way through a short one), and a grace after each outage.
func countedSeconds(w *World) []bool {
	counted, width := make([]bool, w.seconds()), w.binWidth()
	for sec := range counted {
		from := time.Duration(sec/width*width) * time.Second
		to := from + time.Duration(width)*time.Second
		counted[sec] = from >= min(MaxUnseen, w.Duration/2) &&
			!slices.ContainsFunc(w.Outages, func(s Span) bool { return s.From < to && from < s.To+Grace })
	}
	return counted
}

// census knows what the plan makes each prefix and each node due.
type census struct {
	world     *World
	directory *directory
	// steady are the prefixes without attackers in which one node was live at
	// every counted time, and long enough before.
	steady []steadyPrefix
	// beside marks the honest prefixes that hold attackers too, and elsewhere
	// counts the attackers' other prefixes.
	beside    []bool
	elsewhere int
	// members are the nodes, and then the fakes in their prefixes.
	members            []member
	subnets, addresses int
}

type steadyPrefix struct {
	prefix int32
	// slow says that all its nodes have poor links, and fast that none has.
	slow, fast bool
	nodes      int
}

type member struct{ prefix, subnet, address int32 }

func newCensus(w *World, d *directory) *census {
	c := &census{world: w, directory: d, beside: make([]bool, len(d.prefixes))}
	subnets, addresses := map[uint64]int32{}, map[prefix.Host]int32{}
	join := func(index int32, h prefix.Host) {
		h.Port = 0
		c.members = append(c.members, member{index, number(subnets, h.Subnet()), number(addresses, h)})
	}
	for i, p := range d.nodes {
		join(p.prefix, d.hosts[i])
	}
	elsewhere := map[prefix.Key]bool{}
	for _, fake := range w.Fakes {
		key := w.Rules.Of(fake)
		if index, shared := d.prefixes[key]; shared {
			c.beside[index] = true
			join(index, fake)
		} else {
			elsewhere[key] = true
		}
	}
	c.elsewhere, c.subnets, c.addresses = len(elsewhere), len(subnets), len(addresses)
	c.findSteady()
	return c
}

func number[K comparable](numbers map[K]int32, key K) int32 {
	n, known := numbers[key]
	if !known {
		n = int32(len(numbers))
		numbers[key] = n
	}
	return n
}

func (c *census) findSteady() {
	var times []time.Duration
	for sec, counted := range countedSeconds(c.world) {
		if t := time.Duration(sec) * time.Second; counted && t < c.world.Duration && sec%c.world.binWidth() == 0 {
			times = append(times, t)
		}
	}
	if len(times) == 0 {
		return
	}
	all, anchored := make([]steadyPrefix, len(c.beside)), make([]bool, len(c.beside))
	for i := range all {
		all[i] = steadyPrefix{prefix: int32(i), slow: true, fast: true}
	}
	for i := range c.world.Nodes {
		n, p := &c.world.Nodes[i], &all[c.members[i].prefix]
		if n.Unreachable || len(n.Up) == 0 || n.Skipped > 0 {
			continue
		}
		p.slow, p.fast = p.slow && n.Slow, p.fast && !n.Slow
		if anyHolds(n.Up, times[0]) {
			p.nodes++
		}
		if !anchored[p.prefix] && n.Up[0].From <= times[0]/2 && anyHolds(n.Up, c.world.Duration-1) {
			anchored[p.prefix] = !slices.ContainsFunc(times, func(t time.Duration) bool { return !anyHolds(n.Up, t) })
		}
	}
	c.steady = slices.DeleteFunc(all, func(p steadyPrefix) bool { return !anchored[p.prefix] || c.beside[p.prefix] })
}

// panel returns the nodes whose counts are reported: all of them from one host,
// and from many an even selection that keeps the attackers' neighbours.
func (c *census) panel(hosts int) (nodes []int) {
	stride := 1
	if hosts > 1 {
		stride = len(c.world.Nodes)/panelSize + 1
	}
	neighbours := 0
	for i := range c.world.Nodes {
		beside := c.beside[c.members[i].prefix] && neighbours < panelSize/4
		if beside {
			neighbours++
		}
		if !c.world.Nodes[i].Unreachable && (beside || i%stride == 0) {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

// sharing is a way of dividing a prefix's samples among its hosts.
type sharing uint8

const (
	// bySubnet: its /24s share equally, then their addresses, then their ports.
	bySubnet sharing = iota
	// byHost: all its hosts share equally, the fakes too.
	byHost
	// bothWays, which is how nodes share: half of the samples in each way.
	bothWays
)

// shares returns each node's part of its prefix at t, or zero if it is not live.
// It also counts the live prefixes, less those that are over the cap of their AS.
func (c *census) shares(t time.Duration, way sharing) (shares []float64, live int) {
	nodes := c.world.Nodes
	isLive := func(i int) bool { return i >= len(nodes) || !nodes[i].Unreachable && anyHolds(nodes[i].Up, t) }
	// These count the live hosts and /24s of each prefix, the addresses of each /24, and the ports of each address.
	hosts, subnets := make([]int32, len(c.beside)), make([]int32, len(c.beside))
	addresses, ports := make([]int32, c.subnets), make([]int32, c.addresses)
	live = c.elsewhere - c.world.OverCap
	for i, m := range c.members {
		if !isLive(i) {
			continue
		}
		if hosts[m.prefix] == 0 {
			live++
		}
		if addresses[m.subnet] == 0 {
			subnets[m.prefix]++
		}
		if ports[m.address] == 0 {
			addresses[m.subnet]++
		}
		hosts[m.prefix]++
		ports[m.address]++
	}
	shares = make([]float64, len(nodes))
	for i, m := range c.members[:len(nodes)] {
		if !isLive(i) {
			continue
		}
		nested := 1 / (float64(subnets[m.prefix]) * float64(addresses[m.subnet]) * float64(ports[m.address]))
		even := 1 / float64(hosts[m.prefix])
		shares[i] = [...]float64{bySubnet: nested, byHost: even, bothWays: (nested + even) / 2}[way] * (1 - nodes[i].Skipped)
	}
	return shares, max(live, 1)
}
