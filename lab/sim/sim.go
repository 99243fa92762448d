// Package sim runs a plan in virtual time, with the production core and wire
// format. Only the signature is a stand-in.
//
// Every node is stepped once a [core.Step], at its own phase, as the real driver
// does. A step is cut into ticks shorter than the fastest packet. The nodes of
// one tick can't affect each other, so workers share them out freely; each node
// reads its packets in order of arrival and has its own random numbers. A run's
// result therefore depends on the plan alone, and not on the number of workers.
package sim

import (
	"cmp"
	"context"
	"errors"
	"io"
	"runtime"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/lab/adversary"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/trace"
)

const (
	networkName = "lab"
	// leastShare is the fewest stations of a tick that repay waking a worker.
	leastShare = 3
	// leastBatch and mostBatch bound the stations that a worker takes at once.
	leastBatch, mostBatch = 1, 64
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

// simulation is a run in progress. Only the stations and workers change during a tick.
type simulation struct {
	plan    *plan.Plan
	judge   *check.Judge
	army    *adversary.Army
	sampler Sampler
	files   files
	// keepsLedger says that each process has an account.
	keepsLedger bool

	// stations is sorted by group.
	stations []station
	// routes says where each of the plan's nodes gets its letters.
	routes []route
	// wakes has the tick in which each station next reads its letters.
	wakes []tick
	// batches divides each group's stations among the workers.
	batches [ticksPerStep][]batch
	workers []*worker
	// sacks holds the letters of the present tick.
	sacks []sack
}

type route struct {
	station int32
	group   uint8
}

// batch is a run of stations that one worker steps.
type batch struct {
	from, to int
	trace    *trace.Writer // nil if the run is not traced
}

// Run simulates a plan to its end, and returns the record of what clients and
// the network saw in its world.
func Run(ctx context.Context, p *plan.Plan, world *check.World, o Options) (*check.Part, error) {
	s := &simulation{plan: p, judge: check.New(world), army: adversary.New(p, networkName, standIn{}), sampler: o.Sampler}
	if s.sampler == nil {
		s.sampler = func(config core.Config, now core.Instant) Node { return core.New(config, now) }
	}
	s.keepsLedger = o.Ledger != nil
	var err error
	s.files, err = newFiles(p, o)
	if err != nil {
		return nil, err
	}
	s.placeStations()
	worthwhile := min(max(len(s.stations)/(ticksPerStep*leastShare), 1), runtime.GOMAXPROCS(0))
	for range cmp.Or(o.Workers, worthwhile) {
		s.workers = append(s.workers, &worker{simulation: s, outbox: newOutbox(len(s.stations))})
	}
	s.cutBatches(o.TraceDir != "")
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
	crew := startCrew(len(s.workers))
	defer crew.stop()
	for t := tick(0); t.cycle() < s.plan.Duration; t++ {
		s.runTick(t, crew)
		if now := (t + 1).cycle(); now > t.cycle() && now%time.Second < core.Step {
			if err := ctx.Err(); err != nil {
				return err
			}
			if o.Progress != nil {
				o.Progress(now)
			}
		}
	}
	for i := range s.stations {
		s.stations[i].reportTraffic()
	}
	return nil
}

func (s *simulation) runTick(t tick, crew *crew) {
	s.sacks = s.sacks[:0]
	for _, w := range s.workers {
		s.sacks = append(s.sacks, w.outbox.open(t))
	}
	batches := s.batches[t.group()]
	crew.share(len(batches), func(member, job int) { s.workers[member].run(t, &batches[job]) })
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
	// The sort is stable so that the seeds, which are the busiest, start first.
	slices.SortStableFunc(s.stations, func(a, b station) int { return a.group() - b.group() })
	s.routes, s.wakes = make([]route, len(nodes)), make([]tick, len(s.stations))
	for i := range s.stations {
		st := &s.stations[i]
		slices.SortStableFunc(st.waiting, func(a, b int) int { return cmp.Compare(nodes[a].Start, nodes[b].Start) })
		for _, node := range st.waiting {
			s.routes[node] = route{int32(i), uint8(st.group())}
		}
		st.place, st.due = i, nodes[st.waiting[0]].Start
	}
}

// cutBatches makes each group's batches smaller towards its end, so that workers
// finish a tick together. A traced run has a file for each batch instead, so its
// batches are few and the same for any number of workers.
func (s *simulation) cutBatches(traced bool) {
	from := 0
	for group := range s.batches {
		end := from
		for end < len(s.stations) && s.stations[end].group() == group {
			end++
		}
		for members := end - from; from < end; {
			size := min(max((end-from)/(2*len(s.workers)), leastBatch), mostBatch)
			if traced {
				size = max(members/tracesPerGroup+1, leastTraced)
			}
			to := min(from+size, end)
			s.batches[group] = append(s.batches[group], batch{from: from, to: to})
			from = to
		}
	}
}
