package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/lab/baseline"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/report"
	"github.com/tessellate/peersample/lab/sim"
)

const productSampler = "peersample"

const noPolls = "NO VOTES WERE CAST. The simulator draws rounds and judges the sampler's promises; it does not poll, " +
	"flood polls or judge agreement. The run command does."

var samplers = map[string]sim.Sampler{
	productSampler: nil,
	"basalt":       func(config core.Config, now core.Instant) sim.Node { return baseline.NewBasalt(config, now) },
	"frequency":    func(config core.Config, now core.Instant) sim.Node { return baseline.NewFrequency(config, now) },
}

type simFlags struct {
	scenarioFlags
	sampler   string
	workers   int
	memoryGiB float64
	ledger    bool
}

func newSimCommand() *cobra.Command {
	var f simFlags
	cmd := &cobra.Command{
		Use:   "sim [SCENARIO]",
		Short: "Run a scenario in virtual time",
		Long: "Run a scenario in virtual time, with the product's core and wire format.\n" +
			"The result depends on the scenario and seed alone, not on the machine.",
		RunE: f.simulate,
	}
	f.register(cmd)
	addMeasuresFlag(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.sampler, "sampler", productSampler, "what the honest nodes run: "+samplerNames())
	flags.IntVar(&f.workers, "workers", 0, "cores to use (default: as many as the run can keep busy)")
	flags.Float64Var(&f.memoryGiB, "memory", 0, "most memory to use, in `GiB` (default: the machine's)")
	flags.BoolVar(&f.ledger, "ledger", false, "also print the packets of each kind, by time, by kind of start, and at the busiest seed")
	return cmd
}

func samplerNames() string { return strings.Join(slices.Sorted(maps.Keys(samplers)), ", ") }

func (f *simFlags) simulate(cmd *cobra.Command, args []string) error {
	const mostGiB, mostWorkers = 1 << 20, 1024
	f.sampler = strings.ToLower(f.sampler)
	sampler, known := samplers[f.sampler]
	switch {
	case !known:
		return fmt.Errorf("--sampler is %q; it must be one of %s", f.sampler, samplerNames())
	case f.workers < 0 || f.workers > mostWorkers:
		return fmt.Errorf("--workers is %d; it must be from 1 to %d", f.workers, mostWorkers)
	case !(f.memoryGiB >= 0 && f.memoryGiB <= mostGiB):
		return fmt.Errorf("--memory is %v; it must be a number of GiB, at most %d", f.memoryGiB, mostGiB)
	}
	s, err := f.load(args)
	if err != nil {
		return err
	}
	p, err := plan.New(s, 0)
	if err != nil {
		return err
	}
	if err := sim.Reserve(p, int64(f.memoryGiB*(1<<30))); err != nil {
		return err
	}
	if err := os.MkdirAll(f.out, 0o750); err != nil {
		return err
	}
	world := check.FromPlan(p)
	world.Command = f.replay("sim", s)
	if f.sampler != productSampler {
		world.Command += " --sampler " + f.sampler
	}
	line := newProgressLine(cmd.ErrOrStderr())
	options := sim.Options{Sampler: sampler, Workers: f.workers, Progress: simProgress(line, p.Duration)}
	if f.ledger {
		options.Ledger = cmd.OutOrStdout()
	}
	if f.trace {
		options.TraceDir = f.out
	}
	stop, err := f.startProfile()
	if err != nil {
		return err
	}
	defer stop()
	ctx, unwatch := sim.Watch(cmd.Context(), int64(f.memoryGiB*(1<<30)))
	defer unwatch()
	part, err := sim.Run(ctx, p, world, options)
	line.end()
	if err != nil {
		return err
	}
	if s.Clients.VoteEvery.Duration > 0 {
		part.Host.Notes = append(part.Host.Notes, noPolls)
	}
	if err := part.WriteFile(filepath.Join(f.out, "part.bin")); err != nil {
		return err
	}
	summary, err := check.Summarize(world, part)
	if err != nil {
		return err
	}
	if err := report.Write(f.out, summary); err != nil {
		return err
	}
	return conclude(cmd, summary, f.out)
}

func simProgress(line *progressLine, total time.Duration) func(time.Duration) {
	began := time.Now()
	return func(now time.Duration) {
		line.show(fmt.Sprintf("simulated %v of %v in %v", now.Round(time.Second), total, time.Since(began).Round(time.Second)))
	}
}
