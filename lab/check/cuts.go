package check

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// The product refuses when it has lost a third of the network, and its estimate
// is noisy. Up to mildLoss a node must serve, and beyond deepLoss it must refuse.
const (
	mildLoss = 0.27
	deepLoss = 0.42
)

// stretch is a time in which nothing changes for the nodes on one side of every cut.
type stretch struct {
	Span
	reach, floor int
	// size is what the network has lastingly been, and at least what the floor implies.
	size float64
}

func (s *stretch) loss() float64 { return 1 - float64(s.reach)/s.size }

// sizeOf returns the size of the network for which a floor is right.
func sizeOf(floor int) float64 { return 1.5 * float64(floor) }

// side is the nodes that the same cuts pick, and so reach the same prefixes.
type side struct {
	plan      *plan.Plan
	link      network.Link
	stretches []stretch
	truth     []Truth
	// known are the exposures of a node that has seen the whole network. One that
	// has not can tell a deep cut only by its floor, and has those in fresh.
	known, fresh []Exposure
}

// addCuts works out, from what each node can reach, when it may and must refuse.
func (w *World) addCuts(p *plan.Plan) {
	w.Splits = append(w.Splits, "wait for the floor")
	var cutting uint32
	for _, window := range p.Network.Windows {
		if window.Cuts() {
			cutting |= window.Bit
		}
	}
	sides := map[uint32]*side{}
	for i := range p.Nodes {
		n := &p.Nodes[i]
		s := sides[n.Link.Faults&cutting]
		if s == nil {
			s = newSide(w, p, n.Link.Faults&cutting)
			sides[s.link.Faults] = s
		}
		w.Nodes[i].Truth = s.truth
		for k, e := range s.known {
			if e != s.fresh[k] && startsAfresh(n, Span{e.From - Grace, e.To}) {
				e, w.Nodes[i].Truth = s.fresh[k], nil
			}
			w.expose(i, e)
		}
	}
	w.FloorMet = Forever
	for _, live := range p.Reach(network.Link{}) {
		if live.Prefixes >= p.Floors.At(live.From) {
			w.FloorMet = min(w.FloorMet, live.From)
		}
	}
}

func startsAfresh(n *plan.Node, within Span) bool {
	return slices.ContainsFunc(n.Events, func(e plan.Event) bool {
		return e.Kind == plan.Up && within.holds(e.At) && StartOf(n, e) != GoodDisk
	})
}

func newSide(w *World, p *plan.Plan, faults uint32) *side {
	// Hiding its own prefix from a few nodes costs a node next to nothing.
	s := &side{plan: p, link: network.Link{Faults: faults, DelayMS: 1, Place: network.Places}}
	s.findStretches()
	s.findTruth(w.seconds())
	s.findExposures(w)
	return s
}

func (s *side) findStretches() {
	p, reach := s.plan, s.plan.Reach(s.link)
	var times []time.Duration
	for _, c := range slices.Concat(reach, p.Floors) {
		times = append(times, c.From)
	}
	for _, window := range p.Network.Windows {
		if times = append(times, window.From); window.To < p.Duration {
			times = append(times, window.To)
		}
	}
	slices.Sort(times)
	times = append(slices.Compact(times), Forever)
	usual := 0
	for i, from := range times[:len(times)-1] {
		now := stretch{Span: Span{from, times[i+1]}, reach: reach.At(from), floor: p.Floors.At(from)}
		if now.floor < p.Floors.At(from-1) {
			usual = 0 // a lower floor accepts the network as it is
		}
		usual = min(max(usual, now.reach), p.Size) // visitors do not count
		now.size = max(float64(usual), sizeOf(now.floor))
		s.stretches = append(s.stretches, now)
	}
}

func (s *side) findTruth(seconds int) {
	s.truth = slices.Repeat([]Truth{{Low: 1}}, seconds)
	for _, at := range s.stretches {
		reach := float32(min(1, 1-at.loss()))
		for sec := second(at.From); sec < seconds && sec <= second(at.To+MaxAge); sec++ {
			t := &s.truth[sec]
			if t.Low, t.High = min(t.Low, reach), max(t.High, reach); sec <= second(at.To) {
				t.Prefixes = int32(at.reach)
			}
		}
	}
}

// findExposures joins the successive stretches that excuse the same.
func (s *side) findExposures(w *World) {
	p, launching, rising := s.plan, true, true
	for _, at := range s.stretches {
		launching, rising = launching && at.reach < at.floor, rising && at.loss() > mildLoss
		// While the network first grows, a node may refuse until it can meet its floor.
		e := Exposure{Span: at.Span, Launch: launching, Cut: at.reach < at.floor || !rising && at.loss() > mildLoss}
		window := s.cutAt(at.From)
		if window == nil && !e.Cut {
			continue
		}
		// The margin under the limit is the one that short windows get. Hiding is an
		// attack on the node, which must refuse or stay fair.
		e.Judged = launching || window != nil && window.Effect == network.Hide ||
			!e.Cut && ratio(p.AttackedPrefixes(), at.reach) <= fairRatio*w.limitAt(second(at.From))
		if e.Split = len(p.Scenario.Faults); !launching {
			e.Split = s.cause(at.From, window)
		}
		s.known = extend(s.known, e, at.loss() > deepLoss)
		s.fresh = extend(s.fresh, e, float64(at.reach) < (1-deepLoss)*sizeOf(at.floor))
	}
}

// extend adds e to the last exposure if it continues it. An exposure keeps its
// first deep part, and is judged only if all of it is.
func extend(all []Exposure, e Exposure, deep bool) []Exposure {
	if n := len(all); n == 0 || all[n-1].To != e.From || all[n-1].Cut != e.Cut || all[n-1].Launch != e.Launch {
		all = append(all, e)
	}
	last := &all[len(all)-1]
	last.To, last.Judged = e.To, last.Judged && e.Judged
	if deep && last.Deep == (Span{}) {
		last.Deep = e.Span
	} else if deep && last.Deep.To == e.From {
		last.Deep.To = e.To
	}
	return all
}

// cutAt returns the latest of the side's cuts that are open at t, or nil.
// Cutting off a few nodes is no split for the others.
func (s *side) cutAt(t time.Duration) *network.Window {
	for _, w := range slices.Backward(s.plan.Network.Windows) {
		if w.From <= t && t < w.To && w.Cuts() && (w.Effect == network.Split || w.Effect == network.OneWay || w.Picks(s.link)) {
			return &w
		}
	}
	return nil
}

// cause returns the fault after which to name an exposure that begins at t: that
// of the window, or else the latest that can leave nodes short of their floor.
func (s *side) cause(t time.Duration, window *network.Window) int {
	faults := s.plan.Scenario.Faults
	cause := len(faults)
	for i, f := range faults {
		if window != nil && window.Bit == 1<<i {
			return i
		}
		able := slices.Contains([]scenario.Kind{scenario.Kill, scenario.Pause, scenario.Isolate, scenario.Floor}, f.Kind)
		if able && f.At.Duration <= t && (cause == len(faults) || f.At.Duration > faults[cause].At.Duration) {
			cause = i
		}
	}
	return cause
}
