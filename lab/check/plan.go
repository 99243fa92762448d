package check

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/adversary"
	"github.com/tessellate/peersample/lab/check/measure"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// source is what World.Source holds.
type source struct {
	Scenario *scenario.Scenario
	Hosts    int
}

// FromPlan returns the World of a plan, with the same node indexes. The caller
// sets Command.
func FromPlan(p *plan.Plan) *World {
	w := &World{Name: p.Scenario.Name, Duration: p.Duration, Rules: p.Rules, Size: p.Size, OverCap: p.OverCap()}
	w.Source, _ = json.Marshal(source{p.Scenario, p.Hosts}) // a valid scenario is plain, finite data
	w.Floor, w.Launched = p.Floors.At(0), p.Scenario.StartWithin.Duration
	w.RightFloor = rightFloor(p.Size)
	w.weighAttack(p)
	for _, fake := range p.Fakes {
		w.Fakes = append(w.Fakes, fake.Addr)
	}
	w.Nodes = make([]Node, len(p.Nodes))
	for i := range p.Nodes {
		n := &p.Nodes[i]
		w.Nodes[i] = Node{
			Host: n.Addr, Skipped: 1 - p.Weight(n.Addr),
			Up: upSpans(n.Events), Unreachable: !n.NAT.Reachable() || n.NoClient, NoClient: n.NoClient, Slow: n.Link.Poor(),
			Shunned: p.Scenario.Attack.Shuns() && adversary.SinglesOut(p.Scenario, i),
			Rate:    n.RoundsPerSecond * scenario.RoundSize, Seed: i < p.Founders, Greedy: n.RoundsPerSecond > p.Scenario.Clients.RoundsPerSecond,
			Victim: adversary.SinglesOut(p.Scenario, i),
		}
		for _, seed := range n.Seeds {
			if owner, ok := p.Lookup(seed); ok && !owner.Fake() {
				w.Nodes[i].Seeds = append(w.Nodes[i].Seeds, owner.Index)
			}
		}
	}
	for i, f := range p.Scenario.Faults {
		w.addFault(p, i, f)
	}
	w.addCuts(p)
	w.addSeedless(p)
	return w
}

func (w *World) weighAttack(p *plan.Plan) {
	hostile := p.AttackedPrefixes()
	w.Awake = hostile - p.Scenario.Attack.Sleepers(hostile)
	w.StartShare = measure.Ratio(hostile, p.Size)
	w.HostileShare = measure.Ratio(hostile, min(p.Size, p.LastingPrefixes()))
	// A plan rounds their share up to a whole prefix.
	w.Outside = measure.Ratio(hostile-1, p.Size) > promisedShare || w.StartShare > largeAttack
}

// Rebuild returns the World in which a part was made.
func Rebuild(part *Part) (*World, error) {
	var from source
	if err := json.Unmarshal(part.Source, &from); err != nil || from.Scenario == nil {
		return nil, fmt.Errorf("the part of host %d holds no scenario", part.Host.Index)
	}
	p, err := plan.New(from.Scenario, from.Hosts)
	if err != nil {
		return nil, fmt.Errorf("the scenario in the part of host %d: %w", part.Host.Index, err)
	}
	w := FromPlan(p)
	w.Command = part.Command
	return w, nil
}

// StartOf returns the cause of one of a node's Up events.
func StartOf(n *plan.Node, e plan.Event) Start {
	switch {
	case e.At == n.Start:
		return FirstStart
	case e.Disk == scenario.OldDisk:
		return OldDisk
	case e.Disk == scenario.DamagedDisk:
		return DamagedDisk
	case e.Disk == scenario.EmptyDisk:
		return EmptyDisk
	}
	return GoodDisk
}

func upSpans(events []plan.Event) (spans []Span) {
	for _, e := range events {
		switch e.Kind {
		case plan.Up, plan.Arrive:
			spans = append(spans, Span{e.At, Forever})
		case plan.Down, plan.Move:
			spans[len(spans)-1].To = e.At
		default:
		}
	}
	return spans
}

func (w *World) addFault(p *plan.Plan, index int, f scenario.Fault) {
	w.Splits = append(w.Splits, fmt.Sprintf("%s at %s", f.Kind, stamp(f.At.Duration)))
	for _, window := range p.Network.Windows {
		if window.Bit != 1<<index {
			continue
		}
		span := Span{window.From, min(window.To, Forever)}
		w.Faults = append(w.Faults, span)
		if window.Cuts() {
			w.Outages = append(w.Outages, span)
		}
	}
	if f.Kind != scenario.Kill && f.Kind != scenario.Pause && f.Kind != scenario.Starve {
		return
	}
	if f.Kind == scenario.Kill && f.Outside {
		w.Doomed = append(w.Doomed, f.Hosts...)
	}
	for k := range f.Times() {
		at := f.At.Duration + time.Duration(k)*f.Every.Duration
		span := Span{at, at + f.Over.Duration + f.For.Duration + time.Second}
		if at >= p.Duration {
			break
		}
		w.Faults = append(w.Faults, span)
		if f.Kind == scenario.Starve {
			continue
		}
		w.Outages = append(w.Outages, span)
	}
}

func (w *World) expose(node int, e Exposure) {
	if n := &w.Nodes[node]; len(n.Up) > 0 && n.Up[0].From < e.To && e.From < n.Up[len(n.Up)-1].To {
		n.Exposures = append(n.Exposures, e)
	}
}

// addSeedless lets a node refuse that starts with nothing while a fault keeps all its
// honest seeds from it, if nobody will call it either.
func (w *World) addSeedless(p *plan.Plan) {
	split := len(w.Splits)
	w.Splits = append(w.Splits, "no seed in reach")
	honest := func(h prefix.Host) bool { return !p.IsFake(h) }
	for i := range p.Nodes {
		n := &p.Nodes[i]
		for k, e := range n.Events {
			if start := StartOf(n, e); e.Kind != plan.Up || start == GoodDisk || start == OldDisk || !slices.ContainsFunc(n.Seeds, honest) || hasCallers(n, k) {
				continue
			}
			end := e.At
			// Seeds that go while its first packet is on the way were never in reach.
			if arrives := e.At + firstPacket(p, n); arrives < p.Duration && p.HasSeed(i, e.At) && !p.HasSeed(i, arrives) {
				end = arrives
			}
			for end < p.Duration && !p.HasSeed(i, end) {
				end += time.Second
			}
			if end >= p.Duration {
				end = Forever
			}
			if end > e.At {
				w.expose(i, Exposure{Span: Span{e.At, end}, Split: split, Cut: true})
			}
		}
	}
}

// hasCallers reports whether others still know a node at an Up among its events.
func hasCallers(n *plan.Node, up int) bool {
	return up > 0 && n.NAT.Reachable() && n.Events[up].At-n.Events[up-1].At < MaxUnseen && n.Events[up-1].At-n.Start > Grace
}

// firstPacket returns how long after its start a node's first packet has been read by
// the farthest of its honest seeds. It leaves with the first step, and waits for the seed's next.
func firstPacket(p *plan.Plan, n *plan.Node) time.Duration {
	var farthest time.Duration
	for _, seed := range n.Seeds {
		if owner, ok := p.Lookup(seed); ok && !owner.Fake() {
			farthest = max(farthest, owner.Link.Delay())
		}
	}
	return firstStep + longestStep + n.Link.Delay() + farthest
}
