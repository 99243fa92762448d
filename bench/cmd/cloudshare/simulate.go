package main

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
	"github.com/tessellate/peersample/lab/sim"
)

// seenWithin is the time in which every node must be sampled.
const seenWithin = 2 * time.Minute

// tally counts what clients receive in the last seenWithin of a simulation.
type tally struct {
	plan *plan.Plan
	// now and open change between the simulator's ticks.
	now     time.Duration
	open    bool
	clients []*client
	started atomic.Int32
	sampled map[prefix.Host]*atomic.Int32
}

// client is a node whose rounds are counted.
type client struct {
	*core.Core
	*tally
	self             prefix.Host
	samples, hostile int
	lastRefusal      time.Duration
}

func (c *client) Sample(now core.Instant, request core.Request, buf []*core.Peer) (core.Round, error) {
	round, err := c.Core.Sample(now, request, buf)
	if err != nil {
		c.lastRefusal = c.now
	}
	if !c.open {
		return round, err
	}
	for _, peer := range round.Peers {
		if c.samples++; c.plan.IsFake(peer.Host) {
			c.hostile++
		} else if n := c.sampled[peer.Host]; n != nil && peer.Host != c.self {
			n.Add(1)
		}
	}
	return round, err
}

// simulate runs the real protocol under one attack and a tenfold flood. It has
// no churn, because the lab's replacements would leave their AS. The nodes get the map in the file asMap, if any.
func (w *world) simulate(out io.Writer, attack, asMap string, duration time.Duration, seed uint64) error {
	s := scenario.Default()
	s.Nodes, s.Seed, s.Duration.Duration, s.Churn, s.Attack.Flood = len(w.honest), seed, duration, 0, 10
	s.Layout, s.ASMap = &scenario.Layout{Honest: w.honest}, asMap
	for _, h := range w.attacks[attack] {
		s.Layout.Attackers = append(s.Layout.Attackers, scenario.Range{Block: netip.PrefixFrom(h.Addr(), 24).Masked(), Identities: 1})
	}
	p, err := plan.New(s, 0)
	if err != nil {
		return err
	}
	t := &tally{plan: p, clients: make([]*client, len(w.honest)), sampled: map[prefix.Host]*atomic.Int32{}}
	for _, h := range w.honest {
		t.sampled[h] = new(atomic.Int32)
	}
	_, err = sim.Run(context.Background(), p, check.FromPlan(p), sim.Options{
		Progress: func(now time.Duration) {
			if t.now, t.open = now, now >= duration-seenWithin; now%(20*time.Second) < time.Second {
				fmt.Fprintf(os.Stderr, "simulated %v of %v\n", now.Round(time.Second), duration)
			}
		},
		Sampler: func(config core.Config, now core.Instant) sim.Node {
			c := &client{Core: core.New(config, now), tally: t, self: config.Advertise}
			t.clients[t.started.Add(1)-1] = c
			return c
		},
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%s, floor %d, %d buckets: an ideal sampler gives attackers %.2f%%\n", attack, p.Floors.At(0), p.Rules.Buckets,
		100*count(p.Rules, w.honest, w.attacks[attack]).share(w.attacks[attack]))
	t.printShares(out)
	t.printSampled(out, "tenants alone in a /24", w.loners)
	t.printSampled(out, "all tenants", w.tenants)
	t.printSampled(out, "all nodes", w.honest)
	return nil
}

func (t *tally) printShares(out io.Writer) {
	var samples, hostile int
	var refusals []time.Duration
	var worst float64
	for _, c := range t.clients {
		samples, hostile, refusals = samples+c.samples, hostile+c.hostile, append(refusals, c.lastRefusal)
		worst = max(worst, float64(c.hostile)/float64(max(c.samples, 1)))
	}
	fmt.Fprintf(out, "hostile share: mean %.2f%%, worst node %.2f%%\n", 100*float64(hostile)/float64(samples), 100*worst)
	slices.Sort(refusals)
	fmt.Fprintf(out, "last refusal: the median node's at %v, the latest at %v\n", refusals[len(refusals)/2].Round(time.Second), refusals[len(refusals)-1].Round(time.Second))
}

func (t *tally) printSampled(out io.Writer, name string, hosts []prefix.Host) {
	if len(hosts) == 0 {
		return
	}
	times := make([]int32, len(hosts))
	for i, h := range hosts {
		times[i] = t.sampled[h].Load()
	}
	slices.Sort(times)
	never, _ := slices.BinarySearch(times, 1)
	fmt.Fprintf(out, "%s: %d of %d unsampled; samples: least %d, median %d\n", name, never, len(hosts), times[0], times[len(times)/2])
}
