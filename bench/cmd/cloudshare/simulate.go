package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
	"github.com/tessellate/peersample/lab/sim"
)

// seenWithin is the time in which every node must be sampled.
const seenWithin = 2 * time.Minute

// tally counts what clients receive in the last seenWithin of a simulation.
type tally struct {
	// now and open change between the simulator's ticks.
	now     time.Duration
	open    bool
	clients []*client
	made    atomic.Int32
	sampled map[prefix.Host]*sightings
}

// sightings are those of one honest node, by any client.
type sightings struct {
	// times counts those that are tallied.
	times atomic.Int32
	// last is the time of the latest, and longest the longest wait for one since settled.
	last, longest atomic.Int64
}

// settled is when every node has had its time to start.
const settled = 90 * time.Second

// note ends a wait. Only a tick's first call finds one, so longest has one writer at a time.
func (s *sightings) note(now time.Duration) {
	if wait := int64(now) - max(s.last.Swap(int64(now)), int64(settled)); wait > s.longest.Load() {
		s.longest.Store(wait)
	}
}

// client is a node whose rounds are counted.
type client struct {
	*core.Core
	*tally
	samples, hostile     int
	byAS                 map[uint32]int
	started, lastRefusal time.Duration
}

func (c *client) Sample(now core.Instant, request core.Request, buf []*core.Peer) (core.Round, error) {
	round, err := c.Core.Sample(now, request, buf)
	if err != nil {
		c.lastRefusal = c.now - c.started
	}
	for _, peer := range round.Peers {
		seen := c.sampled[peer.Host]
		if seen != nil {
			seen.note(c.now)
		}
		if !c.open {
			continue
		}
		c.byAS[peer.AS]++
		if c.samples++; seen == nil {
			c.hostile++
		} else {
			seen.times.Add(1)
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
		s.Layout.Attackers = append(s.Layout.Attackers, scenario.Range{Block: netip.PrefixFrom(h.Addr(), h.Addr().BitLen()), Identities: 1})
	}
	p, err := plan.New(s, 0)
	if err != nil {
		return err
	}
	t := &tally{clients: make([]*client, len(w.honest)), sampled: map[prefix.Host]*sightings{}}
	for _, h := range w.honest {
		t.sampled[h] = new(sightings)
	}
	_, err = sim.Run(context.Background(), p, check.FromPlan(p), sim.Options{
		Progress: func(now time.Duration) {
			if t.now, t.open = now, now >= duration-seenWithin; now%(20*time.Second) < time.Second {
				fmt.Fprintf(os.Stderr, "simulated %v of %v\n", now.Round(time.Second), duration)
			}
		},
		Sampler: func(config core.Config, now core.Instant) sim.Node {
			c := &client{Core: core.New(config, now), tally: t, started: t.now, byAS: map[uint32]int{}}
			t.clients[t.made.Add(1)-1] = c
			return c
		},
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%s, floor %d: an ideal sampler gives attackers %.2f%%\n", attack, p.Floors.At(0),
		100*count(p.Rules, quota.Cap(float64(p.Floors.At(0))), w.honest, w.attacks[attack]).share(w.attacks[attack]))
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
	byAS, largest, fewest := map[uint32]int{}, 0, math.MaxInt
	for _, c := range t.clients {
		delete(c.byAS, 0)
		for as, n := range c.byAS {
			byAS[as] += n
			largest = max(largest, byAS[as])
		}
		fewest = min(fewest, c.samples)
		samples, hostile, refusals = samples+c.samples, hostile+c.hostile, append(refusals, c.lastRefusal)
		worst = max(worst, float64(c.hostile)/float64(max(c.samples, 1)))
	}
	fmt.Fprintf(out, "hostile share: mean %.2f%%, worst node %.2f%%\n", 100*float64(hostile)/float64(samples), 100*worst)
	fmt.Fprintf(out, "the largest AS: %.2f%%; fewest samples a second: %.1f\n", 100*float64(largest)/float64(samples), float64(fewest)/seenWithin.Seconds())
	slices.Sort(refusals)
	fmt.Fprintf(out, "last refusal after a node's start: the median node's at %v, the latest at %v\n", refusals[len(refusals)/2].Round(time.Second), refusals[len(refusals)-1].Round(time.Second))
}

func (t *tally) printSampled(out io.Writer, name string, hosts []prefix.Host) {
	if len(hosts) == 0 {
		return
	}
	times, waits := make([]int32, len(hosts)), make([]time.Duration, len(hosts))
	for i, h := range hosts {
		seen := t.sampled[h]
		seen.note(t.now)
		times[i], waits[i] = seen.times.Load(), time.Duration(seen.longest.Load())
	}
	slices.Sort(times)
	never, _ := slices.BinarySearch(times, 1)
	fmt.Fprintf(out, "%s: %d of %d unsampled; samples: least %d, median %d; the longest wait: %v\n",
		name, never, len(hosts), times[0], times[len(times)/2], slices.Max(waits).Round(time.Second))
}
