package sim

import (
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/scenario"
)

var flowNodes = flag.Int("flow-nodes", 2000, "honest nodes in BenchmarkRouterFlows")

const (
	// A node is steady once the flows of its join have timed out.
	steadyAge = network.LongFlow + 30*time.Second
	// One founder in meteredFounders has its flows counted, and so has every later node.
	meteredFounders = 4
)

// flowCount sums up readings of a router's table.
type flowCount struct{ sum, readings, most int }

func (c *flowCount) add(flows int) {
	c.sum, c.readings, c.most = c.sum+flows, c.readings+1, max(c.most, flows)
}

func (c flowCount) mean() int { return c.sum / max(c.readings, 1) }

// flowPair holds the counts for timeouts of 30 s and of 120 s.
type flowPair struct{ short, long flowCount }

func (p *flowPair) add(short, long int) {
	p.short.add(short)
	p.long.add(long)
}

func (p flowPair) String() string {
	return fmt.Sprintf("30 s: mean %d, most %d; 120 s: mean %d, most %d (%d readings)",
		p.short.mean(), p.short.most, p.long.mean(), p.long.most, p.short.readings)
}

// routerFlows is what the routers of one run held.
type routerFlows struct {
	mu sync.Mutex
	// open and closed are steady nodes that strangers can and cannot reach.
	open, closed flowPair
	// joiners have an empty disk and join a running network.
	joiners []*metered
}

// joins counts each joiner's peak.
func (f *routerFlows) joins() (peaks flowPair) {
	for _, m := range f.joiners {
		if m.nextReading > m.started+network.ShortFlow {
			peaks.add(m.young.short.most, m.young.long.most)
		}
	}
	return peaks
}

// metered is a core behind a router that only counts.
type metered struct {
	*core.Core
	flows  *routerFlows
	steady *flowPair
	young  flowPair
	router *network.NAT
	out    core.Outbox

	started, now, nextReading core.Instant
}

func (m *metered) Send(from, to prefix.Host, packet []byte) {
	m.router.Send(m.now, to)
	m.out.Send(from, to, packet)
}

func (m *metered) Receive(now core.Instant, from, local prefix.Host, packet []byte, out core.Outbox) {
	m.now, m.out = now, out
	m.router.Admit(now, from, prefix.Host{})
	m.Core.Receive(now, from, local, packet, m)
}

func (m *metered) Advance(now core.Instant, out core.Outbox) {
	m.now, m.out = now, out
	if m.Core.Advance(now, m); now < m.nextReading {
		return
	}
	m.nextReading = now + 2*time.Second
	short, long := m.router.Flows(now)
	if now-m.started < steadyAge {
		m.young.add(short, long)
		return
	}
	m.flows.mu.Lock()
	defer m.flows.mu.Unlock()
	m.steady.add(short, long)
}

// measureFlows runs a network in which every node makes the same draws a second,
// and a tenth are behind a NAT that lets no stranger in.
func measureFlows(tb testing.TB, nodes int, duration time.Duration, draws, flood int) (*routerFlows, *check.Summary) {
	tb.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, "nodes = %d\nduration = %q\npopulation.cone = 0.1\nnode.draws_per_second = %d\nattack.flood = %d",
		nodes, duration, draws, flood))
	if err != nil {
		tb.Fatal(err)
	}
	flows, p := &routerFlows{}, planOf(tb, s)
	var launched atomic.Bool
	progress := func(now time.Duration) { launched.Store(now > s.StartWithin.Duration) }
	return flows, simulate(tb, p, Options{Progress: progress, Sampler: func(config core.Config, now core.Instant) Node {
		founder := !launched.Load()
		if founder && config.Entropy[0]%meteredFounders != 0 {
			return core.New(config, now)
		}
		m := &metered{
			Core: core.New(config, now), flows: flows, steady: &flows.open, started: now,
			router: network.NewNAT(network.Open, prefix.Host{}, network.LongFlow),
		}
		if config.Advertise.IsZero() {
			m.steady = &flows.closed
		}
		if !founder {
			flows.mu.Lock()
			defer flows.mu.Unlock()
			flows.joiners = append(flows.joiners, m)
		}
		return m
	}})
}

func TestFieldCase18DrawsBoundRouterFlows(t *testing.T) {
	skipUnlessAll(t)
	flows, summary := measureFlows(t, 600, 3*time.Minute, core.DefaultDraws, 0)
	t.Logf("open: %v\nclosed: %v\njoins: %v", flows.open, flows.closed, flows.joins())
	for _, p := range []flowPair{flows.open, flows.closed, flows.joins()} {
		if p.short.mean() == 0 || p.long.mean() < p.short.mean() {
			t.Errorf("%v", p)
		}
	}
	// A node that only calls needs a flow for each draw and each pull, and few others.
	if limit := 30 * (core.DefaultDraws + 1) * 5 / 4; flows.closed.short.most > limit {
		t.Errorf("a node behind NAT held %d flows of 30 s, want at most %d", flows.closed.short.most, limit)
	}
	if summary.MeanShare > 0.11 {
		t.Errorf("%.1f%% of samples were hostile", 100*summary.MeanShare)
	}
}

// BenchmarkRouterFlows prints the flows that a router must hold, and the verdicts
// at each rate of draws. Run it with -benchtime 1x -v.
func BenchmarkRouterFlows(b *testing.B) {
	for _, c := range []struct{ draws, flood int }{{core.DefaultDraws, 0}, {core.FastestDraws, 0}, {core.DefaultDraws, 100}} {
		b.Run(fmt.Sprintf("draws=%d,flood=%d", c.draws, c.flood), func(b *testing.B) {
			for b.Loop() {
				flows, summary := measureFlows(b, *flowNodes, 6*time.Minute, c.draws, c.flood)
				b.Logf("open: %v\nclosed: %v\njoins: %v", flows.open, flows.closed, flows.joins())
				for _, v := range summary.Verdicts {
					b.Logf("%s %s: %s", v.Promise, v.Outcome, v.Detail)
				}
			}
		})
	}
}
