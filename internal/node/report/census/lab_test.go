package census_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/report/census"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
	"github.com/tessellate/peersample/lab/sim"
)

var (
	labNodes = flag.Int("nodes", 0, "honest nodes in the simulated networks (default: a few small sizes)")
	labSeed  = flag.Uint64("seed", 1, "seed of the simulated networks")
)

const (
	attackAt = 6 * time.Minute
	deadline = 5 * time.Minute
)

const (
	flood = iota
	growth
	holder
)

var signalNames = [...]string{"flood", "sudden growth", "large holder"}

// watch runs a scenario with a recorder in every node.
type watch struct {
	plan *plan.Plan
	// now moves between the simulator's ticks. Before arrival, no node hears an attacker.
	now, arrival time.Duration
	lookup       census.Lookup
	// probe, if set, is called after each step of each node, under mu.
	probe func(*watched)

	mu    sync.Mutex
	nodes []*watched
}

type watched struct {
	*core.Core
	*watch
	recorder *census.Recorder
	// It ran from started to last. fired is when each signal first did, or zero.
	started, last time.Duration
	fired         [len(signalNames)]time.Duration
	highest       census.Signals
	clock         core.Instant
}

func newWatch(t *testing.T, nodes int, duration time.Duration, attack func(*scenario.Attack)) *watch {
	t.Helper()
	s := scenario.Default()
	s.Nodes, s.Seed, s.Duration.Duration = nodes, *labSeed, duration
	s.Clients.RoundsPerSecond = 1 // a census rests on the draws, which demand does not change
	attack(&s.Attack)
	p, err := plan.New(s, 0)
	if err != nil {
		t.Fatal(err)
	}
	return &watch{plan: p}
}

func (w *watch) run(t *testing.T) {
	t.Helper()
	options := sim.Options{Sampler: w.start, Progress: func(now time.Duration) { w.now = now }}
	if _, err := sim.Run(t.Context(), w.plan, check.FromPlan(w.plan), options); err != nil {
		t.Fatal(err)
	}
}

func (w *watch) start(config core.Config, now core.Instant) sim.Node {
	n := &watched{watch: w, started: w.now, recorder: census.New(config.Rules, w.lookup, keyed.New(rand.NewChaCha8(config.Entropy)))}
	config.Observer = n.recorder
	n.Core = core.New(config, now)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.nodes = append(w.nodes, n)
	return n
}

func (n *watched) Receive(now core.Instant, from, local prefix.Host, packet []byte, out core.Outbox) {
	if n.now >= n.arrival || !n.plan.IsFake(from) {
		n.Core.Receive(now, from, local, packet, out)
	}
}

func (n *watched) Advance(now core.Instant, out core.Outbox) {
	n.clock = now
	n.Core.Advance(now, out)
	n.recorder.Watch(now, n.Status)
	if n.probe != nil {
		n.mu.Lock()
		n.probe(n)
		n.mu.Unlock()
	}
	if n.now < n.last+5*time.Second {
		return
	}
	n.last = n.now
	s := n.recorder.Signals(now, n.Status(now).Live, 30*time.Second)
	for i, on := range [...]bool{flood: s.Flood, growth: s.SuddenGrowth, holder: s.LargeHolder} {
		if on && n.fired[i] == 0 {
			n.fired[i] = n.now
		}
	}
	raise(&n.highest, s)
}

func raise(highest *census.Signals, s census.Signals) {
	highest.UnaskedPerSecond = max(highest.UnaskedPerSecond, s.UnaskedPerSecond)
	highest.Growth = max(highest.Growth, s.Growth)
	highest.HolderShare = max(highest.HolderShare, s.HolderShare)
}

// expect demands a signal in time from every node that ran from the start to the deadline.
func (w *watch) expect(t *testing.T, signal int) {
	t.Helper()
	var delays []time.Duration
	silent := 0
	for _, n := range w.nodes {
		switch at := n.fired[signal]; {
		case !n.ranThroughout():
		case at == 0:
			silent++
		default:
			delays = append(delays, (at - attackAt).Round(time.Second))
		}
	}
	if slices.Sort(delays); len(delays) == 0 {
		t.Fatalf("%s: no node fired", signalNames[signal])
	}
	t.Logf("%s: %d nodes fired after %v to %v", signalNames[signal], len(delays), delays[0], delays[len(delays)-1])
	if silent > 0 || delays[0] < 0 {
		t.Errorf("%s: %d nodes never fired, and the first did %v after the attack", signalNames[signal], silent, delays[0])
	}
}

// expectTruth compares the last reports with the plan. Churn may put any of them off by a few prefixes.
func (w *watch) expectTruth(t *testing.T) {
	t.Helper()
	live, hostile := w.plan.LivePrefixes(w.plan.Duration), len(w.plan.HostilePrefixes)
	near := func(got, margin, want int) bool { return max(got-want, want-got) <= margin+2 }
	var reports, goodLive, goodHostile int
	for _, n := range w.nodes {
		if !n.ranThroughout() {
			continue
		}
		r := n.report()
		if reports++; near(r.LivePrefixes, r.LiveError, live) {
			goodLive++
		}
		if h := r.TopAS[0]; near(h.Prefixes, h.PrefixesError, hostile) && h.Appeared > hostile/2 {
			goodHostile++
		}
		if reports == 1 {
			t.Logf("one report: %d ± %d live, %d ± %d new; the attackers have %d ± %d",
				r.LivePrefixes, r.LiveError, r.Appeared, r.AppearedError, r.TopAS[0].Prefixes, r.TopAS[0].PrefixesError)
		}
	}
	t.Logf("of %d reports, %d cover the %d live prefixes, and %d the attackers' %d", reports, goodLive, live, goodHostile, hostile)
	if min(goodLive, goodHostile) < reports*9/10 {
		t.Error("too few reports cover the truth")
	}
}

func (n *watched) report() census.Report {
	prefixes, held := n.Prefixes()
	return n.recorder.Snapshot(n.clock, &census.Subject{Status: n.Status(n.clock), Prefixes: prefixes, Held: held, Providers: n.Providers(), Tries: n.Tries()}).Report()
}

func (n *watched) ranThroughout() bool {
	return n.started <= time.Minute && n.last >= n.plan.Duration-10*time.Second
}

func forSizes(t *testing.T, sizes []int, test func(t *testing.T, nodes int)) {
	t.Parallel()
	if *labNodes > 0 {
		sizes = []int{*labNodes}
	}
	for _, nodes := range sizes {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) { test(t, nodes) })
	}
}

func TestNoSignalInAnHourOfChurn(t *testing.T) {
	forSizes(t, []int{15}, func(t *testing.T, nodes int) {
		w := newWatch(t, nodes, time.Hour, func(a *scenario.Attack) { a.PrefixShare = 0 })
		w.run(t)
		var highest census.Signals
		for _, n := range w.nodes {
			raise(&highest, n.highest)
			if signal := slices.IndexFunc(n.fired[:], func(at time.Duration) bool { return at > 0 }); signal >= 0 {
				t.Errorf("%s at %v: %+v", signalNames[signal], n.fired[signal], n.highest)
			}
		}
		t.Logf("the highest figures: %.1f unasked packets a second, %.1f%% growth, a holder with %.1f%%",
			highest.UnaskedPerSecond, 100*highest.Growth, 100*highest.HolderShare)
	})
}

func TestAFloodIsSignalled(t *testing.T) {
	forSizes(t, []int{30}, func(t *testing.T, nodes int) {
		w := newWatch(t, nodes, attackAt+deadline, func(a *scenario.Attack) { a.Start.Duration, a.Flood = attackAt, 10 })
		w.run(t)
		w.expect(t, flood)
	})
}

// The attackers bring a tenth of the prefixes, all in one AS, and ghosts to blur the count.
func TestAnArrivalIsSignalled(t *testing.T) {
	forSizes(t, []int{100}, func(t *testing.T, nodes int) {
		w := newWatch(t, nodes, attackAt+deadline, func(a *scenario.Attack) {
			a.Flood, a.Tactics = 1, []scenario.Tactic{scenario.Ghosts}
		})
		w.arrival = attackAt
		w.lookup = func(addr netip.Addr) uint32 {
			if w.plan.InHostilePrefix(prefix.From(netip.AddrPortFrom(addr, 1))) {
				return 64496
			}
			return 0
		}
		w.run(t)
		w.expect(t, growth)
		w.expect(t, holder)
		w.expectTruth(t)
	})
}
