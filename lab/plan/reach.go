package plan

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/tessellate/peersample/lab/network"
)

// Counts is a number of prefixes over time. It is sorted, and begins at time 0.
type Counts []Count

// Count holds until the next.
type Count struct {
	From     time.Duration
	Prefixes int
}

// At returns the number at a time.
func (c Counts) At(at time.Duration) int { return c[max(0, len(c)-len(c.After(at))-1)].Prefixes }

// After returns the changes that come after a time.
func (c Counts) After(at time.Duration) Counts {
	return c[sort.Search(len(c), func(i int) bool { return c[i].From > at }):]
}

// set gives the number from a time on, which is no earlier than the last.
func (c *Counts) set(from time.Duration, prefixes int) {
	if n := len(*c); n > 0 && (*c)[n-1].From == from {
		*c = (*c)[:n-1]
	}
	if n := len(*c); n == 0 || (*c)[n-1].Prefixes != prefixes {
		*c = append(*c, Count{from, prefixes})
	}
}

// turn is a moment at which a node begins or ceases to run or, if node is
// negative, at which a cut begins or ends.
type turn struct {
	at   time.Duration
	node int
	runs bool
}

func (p *Plan) turns() (turns []turn) {
	for i := range p.Nodes {
		n, runs := &p.Nodes[i], false
		if !n.NAT.Reachable() {
			continue
		}
		for _, e := range n.Events {
			if e.Kind.leavesRunning() != runs {
				runs = !runs
				turns = append(turns, turn{e.At, i, runs})
			}
		}
	}
	for _, w := range p.Network.Windows {
		if w.Cuts() {
			turns = append(turns, turn{at: w.From, node: -1}, turn{at: w.To, node: -1})
		}
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.at, b.at) })
	return turns
}

// Reach returns how many prefixes answer a node with that link: the attackers',
// and those with a reachable honest node that runs, and that no fault parts from it.
func (p *Plan) Reach(link network.Link) Counts {
	answering := p.fakeTally.clone()
	reach := Counts{{0, answering.Count(p.asCap)}}
	runs, counted := make([]bool, len(p.Nodes)), make([]bool, len(p.Nodes))
	recount := func(at time.Duration, i int) {
		n := &p.Nodes[i]
		if counted[i] == (runs[i] && p.Network.Connected(at, link, n.Link)) {
			return
		}
		if counted[i] = !counted[i]; counted[i] {
			answering.Add(n.Addr)
		} else {
			answering.remove(n.Addr)
		}
	}
	for _, t := range p.turns() {
		switch {
		case t.at >= p.Duration:
			return reach
		case t.node >= 0:
			runs[t.node] = t.runs
			recount(t.at, t.node)
		default:
			for i := range p.Nodes {
				recount(t.at, i)
			}
		}
		reach.set(t.at, answering.Count(p.asCap))
	}
	return reach
}

// Side returns one link for all those that every cut treats as it does l.
func (p *Plan) Side(l network.Link) network.Link {
	same := network.Link{DelayMS: 1, Place: network.Places}
	for _, window := range p.Network.Windows {
		if window.Cuts() {
			same.Faults |= l.Faults & window.Bit
		}
		if l.Place < window.Hidden {
			same.Place = min(same.Place, window.Hidden-1)
		}
	}
	return same
}

// LastingPrefixes returns the live prefixes once all that leave for good have left.
func (p *Plan) LastingPrefixes() int {
	staying := p.fakeTally.clone()
	for i := range p.Nodes {
		if n := &p.Nodes[i]; n.Leave == Never && n.NAT.Reachable() {
			staying.Add(n.Addr)
		}
	}
	return staying.Count(p.asCap)
}
