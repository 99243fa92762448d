package judge

import (
	"math"
	"net/netip"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

// A trial names no splits. When a node must refuse, and when it may, follows
// from who was running and from the node's own settings, second by second.

// bar is a reason for which the documents have a node refuse.
type bar int

const (
	lostNetwork bar = iota
	underMinimum
	warnedOff
	seedless
)

const (
	// "Usual" follows shrinking at 3% a minute.
	usualKept = 0.97
	// Live prefixes are an estimate, so a count within a tenth of min-prefixes is not judged.
	minimumMargin = 0.9
	// A warned node joins again when under an eighth of its view warn it.
	fewWarners = 0.1
	// A shorter trouble, such as a mass restart, excuses only those who were up to see it begin.
	shortestExcuse = 10.0
)

// seconds gives the spans of the whole seconds for which is holds.
func (r *run) seconds(is func(second int) bool) []span {
	var spans []span
	for s := 0; s <= int(r.end); s++ {
		switch t := float64(s); {
		case !is(s):
		case len(spans) > 0 && spans[len(spans)-1].to == t:
			spans[len(spans)-1].to++
		default:
			spans = append(spans, span{t, t + 1})
		}
	}
	return spans
}

// inner takes a second off each end of spans, whose ends are known no better.
func inner(spans []span) []span {
	for i := range spans {
		spans[i].from++
		spans[i].to--
	}
	return spans
}

func (n *node) excuse(spans ...span) {
	for _, s := range spans {
		if s.to-s.from >= shortestExcuse || n.upAt(int(s.from)) {
			n.cuts = append(n.cuts, s)
		}
	}
}

// upAt takes the middle of a second, since a trial's steps fall on its start.
func (n *node) upAt(second int) bool {
	return slices.ContainsFunc(n.lives, func(l *life) bool { return l.has(float64(second) + 0.5) })
}

// remembers reports whether a life began with a memory of the network.
func (n *node) remembers(l *life) bool { return n.remembersUntil(l.from) > l.from }

func (n *node) resetAfter(t float64) float64 {
	for _, at := range n.resets {
		if at >= t {
			return at
		}
	}
	return forever
}

// findDuties sets each node's reach, bars and cuts.
func (r *run) findDuties() {
	live := make([]float64, int(r.end)+1)
	for s := range live {
		set := map[netip.Prefix]bool{}
		for _, n := range r.nodes {
			if n.upAt(s) {
				set[n.prefix] = true
			}
		}
		live[s] = float64(len(set))
	}
	for _, n := range r.nodes {
		n.reach = n.trueReach(live)
		least := float64(n.lives[0].minPrefixes)
		n.bars = map[bar][]span{
			lostNetwork:  inner(r.seconds(func(s int) bool { return n.reach[s] <= minReach-reachMargin })),
			underMinimum: inner(r.seconds(func(s int) bool { return least > 0 && live[s] <= least*minimumMargin })),
		}
		n.excuse(r.seconds(func(s int) bool { return n.reach[s] < minReach+reachMargin })...)
		n.excuse(r.seconds(func(s int) bool { return (live[s]-1)*minimumMargin < least })...)
	}
	warners := make([]float64, len(live))
	for s := range warners {
		for _, n := range r.nodes {
			if n.upAt(s) && n.reach[s] < minReach {
				warners[s] += 1 / live[s]
			}
		}
	}
	some := r.seconds(func(s int) bool { return warners[s] >= fewWarners })
	many := r.seconds(func(s int) bool { return warners[s] >= warningShare })
	for _, n := range r.nodes {
		for _, l := range n.lives {
			if n.remembers(l) {
				continue
			}
			end := min(l.to, n.resetAfter(l.from))
			if s, ok := find(some, l.from); ok {
				n.excuse(span{l.from, min(s.to, end)})
			}
			if s, ok := find(many, l.from); ok {
				n.bars[warnedOff] = append(n.bars[warnedOff], span{max(l.from, s.from+cutOffTime), min(s.to-1, end)})
			}
			if alone := (span{l.from, min(r.firstSeed(n, l), end)}); alone.to-alone.from >= shortestExcuse {
				n.excuse(alone)
				n.bars[seedless] = append(n.bars[seedless], alone)
			}
		}
	}
}

// trueReach gives the live prefixes as a share of the node's usual ones, in each second.
func (n *node) trueReach(live []float64) []float64 {
	forgets := map[int]bool{}
	for _, l := range n.lives {
		if !n.remembers(l) {
			forgets[int(l.from)] = true
		}
	}
	for _, at := range n.resets {
		forgets[int(at)] = true
	}
	reach, usual := make([]float64, len(live)), 0.0
	for s := range reach {
		if forgets[s] || float64(s) < n.lives[0].from {
			usual = 0
		}
		if live[s] >= minReach*usual {
			usual = max(1, live[s], usual*math.Pow(usualKept, 1.0/60))
		}
		reach[s] = live[s] / usual
	}
	return reach
}

// firstSeed gives when one of a life's seeds was first running. A founder needs none.
func (r *run) firstSeed(n *node, l *life) float64 {
	if len(l.seeds) == 0 {
		return l.from
	}
	first := forever
	for _, address := range l.seeds {
		if seed := r.byAddress[address]; seed != nil && seed != n {
			for _, s := range seed.running() {
				if s.to > l.from {
					first = min(first, max(s.from, l.from))
				}
			}
		}
	}
	return first
}

// answers gives the node's rounds and refusals in a span.
func (n *node) answers(s span) []*record.Event {
	first, _ := slices.BinarySearchFunc(n.events, s.from, func(e *record.Event, t float64) int {
		if e.T < t {
			return -1
		}
		return 1
	})
	var found []*record.Event
	for _, e := range n.events[first:] {
		if e.T >= s.to {
			break
		}
		if e.Kind == record.Round || e.Kind == record.Refusal {
			found = append(found, e)
		}
	}
	return found
}
