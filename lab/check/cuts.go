package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// A node must refuse under the prefixes that it requires, but its count of them is
// noisy. So the judge has a band on either side, in which either answer is right.
const (
	// bearableLoss is the share of a network whose loss may stop no node that has the right floor.
	bearableLoss = 1.0 / 8
	// backstop is the share of its usual size that a node requires, however stale its floor.
	backstop = floorShare
	// A node may go by visitors that have stayed for mayHold, and must by those that have for mustHold.
	mayHold, mustHold = 45 * time.Second, 3 * time.Minute
)

// stretch is a time in which nothing changes for the nodes on one side of every cut.
type stretch struct {
	Span
	// usual is the most prefixes that the side has reached. Most also counts the visitors that its nodes may go by, and need not.
	reach, floor, usual, most int
	// minReach replaces backstop, if it is set.
	minReach float64
}

// required returns the most that its nodes may require.
func (s *stretch) required() float64 { return s.requiredFor(max(s.usual, s.most)) }

func (s *stretch) requiredFor(size int) float64 {
	return max(float64(s.floor), cmp.Or(s.minReach, backstop)*float64(size))
}

// short reports whether the side reaches so few prefixes that its nodes may refuse.
func (s *stretch) short() bool {
	// A floor is rounded up, which must not widen the band.
	network := (s.required() - 1) / floorShare
	return float64(s.reach) < (1-bearableLoss)*network
}

// under reports whether it reaches less than a share of the network that their requirement stands for.
func (s *stretch) under(share float64) bool {
	return float64(s.reach) < share*s.requiredFor(s.usual)/floorShare
}

// share returns how much of the network it reaches. The network is at least as large as its floor implies.
func (s *stretch) share() float64 {
	return min(1, float64(s.reach)/max(float64(s.usual), float64(s.floor)/floorShare))
}

// side is the nodes that every cut treats alike, and that so reach the same prefixes.
type side struct {
	plan      *plan.Plan
	link      network.Link
	stretches []stretch
	truth     []Truth
	exposures []Exposure
	// duty is that of its nodes, and shunned that of those toward which attackers go silent.
	duty, shunned duty
}

// addCuts works out, from what each node can reach, when it may and must refuse.
func (w *World) addCuts(p *plan.Plan) {
	w.Splits = append(w.Splits, "wait for the floor")
	sides := map[network.Link]*side{}
	for i := range p.Nodes {
		link := p.Side(p.Nodes[i].Link)
		s := sides[link]
		if s == nil {
			s = newSide(w, p, link)
			sides[link] = s
		}
		n, duty := &w.Nodes[i], s.duty
		if n.Shunned {
			duty = s.shunned
		}
		n.Truth, n.Borne, n.Each = s.truth, duty.network, duty.each
		for _, e := range s.exposures {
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

func newSide(w *World, p *plan.Plan, link network.Link) *side {
	s := &side{plan: p, link: link}
	s.findStretches()
	s.findTruth(w.seconds())
	s.findExposures()
	s.duty, s.shunned = s.findDuty(0), s.findDuty(p.AttackedPrefixes())
	return s
}

func (s *side) findStretches() {
	p, reached := s.plan, s.plan.Reach(s.link)
	var times []time.Duration
	for _, c := range slices.Concat(reached, p.Floors) {
		times = append(times, c.From)
	}
	for _, window := range p.Network.Windows {
		times = append(times, window.From)
		if window.To < p.Duration {
			times = append(times, window.To)
		}
	}
	slices.Sort(times)
	times = append(slices.Compact(times), Forever)
	usual, most := 0, 0
	visited := slices.ContainsFunc(p.Scenario.Faults, func(f scenario.Fault) bool { return f.Kind == scenario.Join })
	for i, from := range times[:len(times)-1] {
		now := stretch{Span: Span{from, times[i+1]}, reach: reached.At(from), floor: p.Floors.At(from), minReach: p.Scenario.Node.MinReach}
		if now.floor < p.Floors.At(from-1) {
			usual, most = 0, 0 // with a lower floor the lab accepts the network as it is
		}
		usual = max(usual, min(now.reach, p.Size)) // churn is no growth
		if visited {
			usual, most = max(usual, held(reached, from-mustHold, from)), max(most, held(reached, from-mayHold, from))
		}
		now.usual, now.most = usual, most
		s.stretches = append(s.stretches, now)
	}
}

// held returns the least of the counts from one time until just before another.
func held(counts plan.Counts, from, to time.Duration) int {
	least := counts.At(from)
	for _, c := range counts.After(from) {
		if c.From >= to {
			break
		}
		least = min(least, c.Prefixes)
	}
	return least
}

func (s *side) findTruth(seconds int) {
	s.truth = slices.Repeat([]Truth{{Prefixes: math.MaxInt32, Low: 1}}, seconds)
	hidden := s.plan.Scenario.Attack.Sleepers(s.plan.AttackedPrefixes())
	for _, at := range s.stretches {
		share := float32(at.share())
		for sec := second(at.From); sec < seconds && sec <= second(at.To+MaxAge); sec++ {
			t := &s.truth[sec]
			t.Low, t.High = min(t.Low, share), max(t.High, share)
			t.Prefixes = min(t.Prefixes, int32(at.reach-hidden))
		}
	}
}

// findExposures joins the successive stretches that excuse the same.
func (s *side) findExposures() {
	p, launching, rising := s.plan, true, true
	for _, at := range s.stretches {
		launching, rising = launching && at.reach < at.floor, rising && at.short()
		// While the network first grows, a node may refuse until it can meet its floor.
		e := Exposure{Span: at.Span, Launch: launching, Cut: at.reach < at.floor || !rising && at.short()}
		window := s.cutAt(at.From)
		if window == nil && !e.Cut {
			continue
		}
		e.Split = len(p.Scenario.Faults)
		if !launching {
			e.Split = s.cause(at.From, window)
		}
		s.exposures = extend(s.exposures, e, &at)
	}
}

// extend adds e to the last exposure if it continues it. An exposure keeps its
// first part at each depth.
func extend(all []Exposure, e Exposure, at *stretch) []Exposure {
	if n := len(all); n == 0 || all[n-1].To != e.From || all[n-1].Cut != e.Cut || all[n-1].Launch != e.Launch {
		all = append(all, e)
	}
	last := &all[len(all)-1]
	last.To = e.To
	for i, cut := range deepCuts {
		if at.under(cut.reach) {
			last.Deep[i].carryOn(e.Span)
		}
	}
	return all
}

// carryOn adds the next span, if s is empty or ends where that begins.
func (s *Span) carryOn(next Span) {
	if *s == (Span{}) {
		*s = next
	} else if s.To == next.From {
		s.To = next.To
	}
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
		able := slices.Contains([]scenario.Kind{scenario.Kill, scenario.Pause, scenario.Isolate, scenario.Join, scenario.Floor, scenario.Publish}, f.Kind)
		if able && f.At.Duration <= t && (cause == len(faults) || f.At.Duration > faults[cause].At.Duration) {
			cause = i
		}
	}
	return cause
}
