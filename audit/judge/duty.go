package judge

import (
	"cmp"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

// A trial names no splits. When a node must refuse, and when it may, follows
// from who was on offer and from the node's own settings, second by second.

const (
	// The usual size is learned in the first 50 s of serving. A record shows serving only to the second.
	learningTime = 55
	// Live prefixes are an estimate, so a count within this share over the required ones is not judged.
	requiredMargin = 0.075
	// A shorter trouble, such as a mass restart, excuses only those who were up to see it begin.
	shortestExcuse = 10.0
	// Peers still call a node that ran for knownAfter, and has been down for under knownFor.
	knownAfter, knownFor = 60.0, 120.0
)

// deepCuts are the shares of the network at which a node must refuse, and the seconds in which it must notice.
// At the first, attackers in a tenth are due 14.3%.
var deepCuts = []struct{ reach, notice float64 }{{0.7, 40}, {0.6, 20}}

// bar is a time in which a node must refuse, once it has had so many seconds of notice.
type bar struct {
	span
	notice float64
}

// second is what a node should find in one second.
type second struct {
	live, floor float64
	// Its usual size lies between these. The least is zero until it must have been learned.
	leastUsual, mostUsual float64
}

func (s second) required(usual float64) float64 { return max(s.floor, minReach*usual) }

func (s second) reach(usual float64) float64 { return min(1, s.live/max(1, s.floor/floorShare, usual)) }

func (s second) under(reach float64) bool { return s.live <= reach*s.required(s.leastUsual)/floorShare }

func (s second) mustRefuse() bool { return s.under(deepCuts[0].reach) }

func (s second) mayRefuse() bool { return s.live < (1+requiredMargin)*s.required(s.mostUsual) }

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

// findDuties sets each node's seconds, bars and cuts. Each address of a trial has a prefix of its own.
func (r *run) findDuties() {
	offered := r.offered()
	for _, n := range r.nodes {
		peers := r.possiblePeers(n)
		n.seconds = make([]second, int(r.end)+1)
		for s := range n.seconds {
			middle := float64(s) + 0.5
			n.seconds[s].floor = float64(n.settingsAt(middle).floor)
			for _, address := range peers {
				_, up := find(offered[address], middle)
				_, severed := find(n.severed[address], middle)
				if up && !severed {
					n.seconds[s].live++
				}
			}
		}
		n.learnUsual()
	}
	r.hearPeers()
	for _, n := range r.nodes {
		for _, cut := range deepCuts {
			for _, s := range inner(r.seconds(func(s int) bool { return n.seconds[s].under(cut.reach) })) {
				n.bars = append(n.bars, bar{s, cut.notice})
			}
		}
		n.excuse(r.seconds(func(s int) bool { return n.seconds[s].mayRefuse() })...)
		n.excuse(n.conditions[record.Congested]...) // linksRecover allows half of the usual time
		for i, l := range n.lives {
			known := i > 0 && n.lives[i-1].to-n.lives[i-1].from >= knownAfter && l.from-n.lives[i-1].to < knownFor
			served, _ := n.roundsAround(l.from)
			if known || l.keptMemory() && served > -forever {
				continue
			}
			if alone := (span{l.from, r.firstSeed(n, l)}); alone.to-alone.from >= shortestExcuse {
				n.excuse(alone)
			}
		}
	}
}

func (l *life) keptMemory() bool { return l.disk == "good" }

// learnUsual bounds the usual size by what was live in the node's first seconds of serving.
// A lost memory, reset-reach and a file that tells of a loss begin that afresh. No trial has a later growth that could make it halt.
func (n *node) learnUsual() {
	forgets, starts, serves := map[int]bool{}, map[int]bool{}, map[int]bool{}
	for _, l := range n.lives {
		starts[int(l.from+0.5)], forgets[int(l.from+0.5)] = true, !l.keptMemory()
	}
	for _, at := range n.resets {
		forgets[int(at+0.5)] = true
	}
	n.each(record.Round, func(e *record.Event) { serves[int(e.T)] = true })
	served, least, most := 0, forever, 0.0
	for i := range n.seconds {
		s := &n.seconds[i]
		switch {
		case forgets[i]:
			served, least, most = 0, forever, 0
		case starts[i] && served < learningTime:
			served = 0
		}
		if serves[i] && served < learningTime {
			served, least, most = served+1, min(least, s.live), max(most, s.live)
		}
		if s.mostUsual = most; served == learningTime {
			s.leastUsual = least
		}
	}
}

// hearPeers holds a node that was never reset to the size that half of the running nodes have, if that is over its own.
func (r *run) hearPeers() {
	for s := range int(r.end) + 1 {
		var sizes []float64
		for _, n := range r.nodes {
			if n.upAt(s) {
				sizes = append(sizes, n.seconds[s].leastUsual)
			}
		}
		slices.Sort(sizes)
		for _, n := range r.nodes {
			reset := slices.ContainsFunc(n.resets, func(at float64) bool { return at <= float64(s)+1 })
			if now := &n.seconds[s]; !reset && len(sizes) > 0 {
				stated := sizes[len(sizes)/2]
				now.leastUsual, now.mostUsual = max(now.leastUsual, stated), max(now.mostUsual, stated)
			}
		}
	}
}

// firstSeed gives when a life first had a running seed, or else its end. A founder needs none.
func (r *run) firstSeed(n *node, l *life) float64 {
	for t := l.from; t < l.to; t++ {
		seeds := n.settingsAt(t).seeds
		if len(seeds) == 0 || slices.ContainsFunc(seeds, func(address string) bool {
			seed := r.byAddress[address]
			return seed != nil && seed != n && absence(seed.running(), t) == 0
		}) {
			return t
		}
	}
	return l.to
}

// eventsFrom gives the node's events from a time on.
func (n *node) eventsFrom(t float64) []*record.Event {
	first, _ := slices.BinarySearchFunc(n.events, t, func(e *record.Event, t float64) int { return cmp.Compare(e.T, t) })
	return n.events[first:]
}

// answers gives the node's rounds and refusals in a span.
func (n *node) answers(s span) []*record.Event {
	var found []*record.Event
	for _, e := range n.eventsFrom(s.from) {
		if e.T >= s.to {
			break
		}
		if e.Kind == record.Round || e.Kind == record.Refusal {
			found = append(found, e)
		}
	}
	return found
}

// roundsAround gives the times of the last round before t, and of the first from then on.
func (n *node) roundsAround(t float64) (before, after float64) {
	before, after = -forever, forever
	n.each(record.Round, func(e *record.Event) {
		if e.T < t {
			before = e.T
		} else {
			after = min(after, e.T)
		}
	})
	return before, after
}
