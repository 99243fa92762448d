package sim

import (
	"context"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/tessellate/peersample/lab/plan"
)

// The heap grows by so many percent between collections, as the room allows. Each collection
// goes through every node's tables: that is up to an eighth of a run at tightGrowth, which Footprint includes.
const tightGrowth, roomyGrowth = 15, 100

// In lookEvery, 32 cores take well under a gibibyte.
const lookEvery = 50 * time.Millisecond

// Reserve refuses a plan that needs more than limit bytes, and otherwise tunes
// the whole process's heap for it. A limit of zero means this machine's memory,
// which may be shared, so that the run takes over half only if it needs nearly that.
func Reserve(p *plan.Plan, limit int64) error {
	need, room := Footprint(p), limit-limit/8
	if limit == 0 {
		var err error
		if limit, err = machineLimit(); err != nil {
			return err
		}
		room = min(max(limit/2, need+need/3), limit-limit/8)
	}
	if need > limit {
		return fmt.Errorf("%d nodes need about %.1f GiB of memory, and there is %.1f GiB; use fewer nodes or a larger machine",
			p.Scenario.Nodes, gibibytes(need), gibibytes(limit))
	}
	growth := min(max((100+tightGrowth)*room/need-100, tightGrowth), roomyGrowth)
	debug.SetGCPercent(int(growth))
	debug.SetMemoryLimit(limit - limit/16)
	preferHugePages(min(need*(110+growth)/100, limit-limit/8))
	return nil
}

// Watch returns a context that ends as soon as the process holds over limit bytes, so that a run
// which the estimate let through fails with a reason, and is not killed. Zero means what it does for Reserve.
func Watch(ctx context.Context, limit int64) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() { cancel(outgrow(ctx, limit)) }()
	return ctx, func() { cancel(nil) }
}

// outgrow waits until the process passes the limit, or ctx is done.
func outgrow(ctx context.Context, limit int64) (err error) {
	if limit == 0 {
		if limit, err = machineLimit(); err != nil {
			return err
		}
	}
	for look := time.Tick(lookEvery); residentMemory() <= limit; {
		select {
		case <-ctx.Done():
			return nil
		case <-look:
		}
	}
	return fmt.Errorf("the run outgrew its %.1f GiB of memory; use fewer nodes, or give it more", gibibytes(limit))
}

// machineLimit leaves a sixteenth of the machine's memory to its system.
func machineLimit() (int64, error) {
	all, err := machineMemory()
	if err != nil {
		return 0, fmt.Errorf("finding this machine's memory: %w", err)
	}
	return all - all/16, nil
}

func gibibytes(n int64) float64 { return float64(n) / (1 << 30) }
