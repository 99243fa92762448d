package sim

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/plan"
)

// What a run needs, fitted to measured runs of the production core.
const (
	baseBytes = 192 << 20
	// nodeBytes is for each running node, and prefixBytes for each prefix that it remembers.
	nodeBytes   = 620 << 10
	prefixBytes = 25
	// roundBytes comes on top of a node for each round a second beyond usualRounds, since it takes more slots.
	roundBytes  = 16 << 10
	usualRounds = 4
	// wideBytes comes on top for an IPv6 prefix.
	wideBytes = 80
	// mappedBytes comes on top for a prefix under an AS map.
	mappedBytes = 35
	// savedBytes is for each prefix on the disk of a node that restarts.
	savedBytes = 24
	// routerBytes is for the flows of a node behind a router, under the full flood.
	routerBytes = 1150 << 10
	// pressedBytes is for the extra slots of a node that serves while from leastLost to mostLost of the prefixes are gone.
	pressedBytes        = 1550 << 10
	leastLost, mostLost = 0.15, 0.3
)

// The heap grows by so many percent between collections, as the room allows. Each collection
// goes through every node's tables: that is up to an eighth of a run at tightGrowth, which Footprint includes.
const tightGrowth, roomyGrowth = 15, 100

// In lookEvery, 32 cores take well under a gibibyte.
const lookEvery = 50 * time.Millisecond

// Footprint estimates the memory that a run of the plan needs, in bytes.
func Footprint(p *plan.Plan) int64 {
	lineages, restarting, wide, routed := 0, 0, 0, 0
	isUp := func(e plan.Event) bool { return e.Kind == plan.Up }
	for i := range p.Nodes {
		lineages = max(lineages, p.Nodes[i].Lineage+1)
		if slices.ContainsFunc(p.Nodes[i].Events[1:], isUp) {
			restarting++
		}
		if !p.Nodes[i].Addr.Is4() {
			wide++
		}
		if p.Nodes[i].NAT != network.Open {
			routed++
		}
	}
	prefixes := max(p.LivePrefixes(p.Duration), p.LivePrefixes(min(p.Scenario.StartWithin.Duration, p.Duration)))
	each := int64(prefixBytes + wideBytes*wide/len(p.Nodes))
	if p.Rules.AS != nil {
		each += mappedBytes
	}
	node := nodeBytes + routerBytes*int64(routed)/int64(len(p.Nodes))
	node += roundBytes * int64(max(p.Scenario.Clients.RoundsPerSecond-usualRounds, 0))
	node += each * int64(prefixes)
	return baseBytes + max(int64(lineages)*node, int64(mostPressed(p))*(node+pressedBytes)) + int64(restarting)*savedBytes*int64(prefixes)
}

// mostPressed returns the most nodes that serve through an outage at once.
func mostPressed(p *plan.Plan) (most int) {
	const every = 10 * time.Second
	usual := 1
	for at := time.Duration(0); at < p.Duration; at += every {
		usual = max(usual, p.LivePrefixes(at))
		if lost := 1 - float64(p.LivePrefixes(at))/float64(usual); lost < leastLost || lost > mostLost {
			continue
		}
		running := 0
		for i := range p.Nodes {
			if p.Nodes[i].Running(at) {
				running++
			}
		}
		most = max(most, running)
	}
	return most
}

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
