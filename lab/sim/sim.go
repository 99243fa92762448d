// Package sim runs a plan in virtual time, with the production core and wire
// format. Only the signature is a stand-in.
//
// Every node is stepped once a [core.Step], at its own phase, as the real driver
// does. Steps that are closer than the fastest packet can't affect each other, so
// workers share them out freely. Each node reads its packets in order of arrival and has
// its own random numbers, so a run's result depends on the plan alone, and not on the workers.
package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/lab/adversary"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/standin"
)

const (
	networkName = "lab"
	// leastShare is the fewest stations of a tick that repay waking a worker.
	leastShare = 3
)

// Options say how to run a plan. The zero value runs the product on all cores.
type Options struct {
	// Sampler starts each honest node; nil means the production core.
	Sampler Sampler
	// Workers is how many cores to use; 0 means as many as the run can keep busy.
	Workers int
	// TraceDir, if set, receives trace*.jsonl.
	TraceDir string
	// TookFile, if set, hears which serial a node holds, at each start and change. Calls for
	// different nodes may overlap.
	TookFile func(node int, at time.Duration, serial int)
	// Ledger, if set, receives a table of the packets that nodes sent and received, by time and by kind of start.
	Ledger io.Writer
	// Progress, if set, is called after each virtual second.
	Progress func(now time.Duration)
}

// simulation is a run in progress. Only its stations, inboxes, schedule and workers change.
type simulation struct {
	plan    *plan.Plan
	judge   *check.Judge
	army    *adversary.Army
	asOf    func(netip.Addr) uint32 // nil without an AS map
	sampler Sampler
	files   files
	// keepsLedger says that each process has an account.
	keepsLedger bool

	// stations is sorted by phase, and inboxes has the letters for each.
	stations []station
	inboxes  []inbox
	// routes has the station of each of the plan's nodes.
	routes []int32
	// wakes has the earliest cycle in which each station has its next step.
	wakes    []time.Duration
	schedule *schedule
	workers  []*worker
}

// Run simulates a plan to its end, and returns the record of what clients and
// the network saw in its world.
func Run(ctx context.Context, p *plan.Plan, world *check.World, o Options) (*check.Part, error) {
	s := &simulation{plan: p, judge: check.New(world), army: adversary.New(p, networkName, standin.Scheme{}), sampler: o.Sampler}
	if s.sampler == nil {
		s.sampler = func(config core.Config, now core.Instant) Node { return core.New(config, now) }
	}
	s.asOf, s.keepsLedger = decodedLookup(p.ASMap), o.Ledger != nil
	var err error
	s.files, err = newFiles(p, o)
	if err != nil {
		return nil, err
	}
	s.placeStations()
	worthwhile := min(max(len(s.stations)/(ticksPerStep*leastShare), 1), runtime.GOMAXPROCS(0))
	for range cmp.Or(o.Workers, worthwhile) {
		s.workers = append(s.workers, &worker{simulation: s})
	}
	s.schedule = newSchedule(cutBatches(s.stations, len(s.workers), o.TraceDir != ""))
	if err := s.run(ctx, o); err != nil {
		return nil, err
	}
	if s.keepsLedger {
		if err := s.printLedger(o.Ledger); err != nil {
			return nil, err
		}
	}
	return s.judge.Part(0, p.Duration, check.HostInfo{Count: 1}), nil
}

func (s *simulation) run(ctx context.Context, o Options) (err error) {
	if o.TraceDir != "" {
		defer func() { err = errors.Join(err, s.closeTraces()) }()
		if err := s.openTraces(o.TraceDir); err != nil {
			return err
		}
	}
	for now := time.Second; now-time.Second < s.plan.Duration; now += time.Second {
		s.runUntil(ctx, now)
		if err := context.Cause(ctx); err != nil {
			return fmt.Errorf("stopped at %v of %v: %w", now-time.Second, s.plan.Duration, err)
		}
		if o.Progress != nil && now < s.plan.Duration+core.Step {
			o.Progress(now)
		}
	}
	for i := range s.stations {
		s.stations[i].reportTraffic()
	}
	return nil
}

// runUntil makes all the steps before a time, which is a whole number of them.
func (s *simulation) runUntil(ctx context.Context, now time.Duration) {
	end := job(int(now/core.Step) * len(s.schedule.batches))
	var others sync.WaitGroup
	for _, w := range s.workers[1:] {
		others.Go(func() { w.work(ctx, end) })
	}
	s.workers[0].work(ctx, end)
	others.Wait()
}

// placeStations gives each lineage a station and a phase.
func (s *simulation) placeStations() {
	nodes := s.plan.Nodes
	places := map[int]int{}
	for i := range nodes {
		place, ok := places[nodes[i].Lineage]
		if !ok {
			place, places[nodes[i].Lineage] = len(s.stations), len(s.stations)
			s.stations = append(s.stations, newStation(s.plan.Scenario.Seed, place))
		}
		s.stations[place].waiting = append(s.stations[place].waiting, i)
	}
	slices.SortStableFunc(s.stations, func(a, b station) int { return cmp.Compare(a.phase, b.phase) })
	s.routes, s.wakes, s.inboxes = make([]int32, len(nodes)), make([]time.Duration, len(s.stations)), make([]inbox, len(s.stations))
	for i := range s.stations {
		st := &s.stations[i]
		slices.SortStableFunc(st.waiting, func(a, b int) int { return cmp.Compare(nodes[a].Start, nodes[b].Start) })
		for _, node := range st.waiting {
			s.routes[node] = int32(i)
		}
		st.place, st.due = i, nodes[st.waiting[0]].Start
	}
}
