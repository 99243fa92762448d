package plan_test

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

func build(t testing.TB, s *scenario.Scenario, hosts int) *plan.Plan {
	t.Helper()
	p, err := plan.New(s, hosts)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func load(t testing.TB, name string, o scenario.Overrides) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load(name, o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func builtin(t testing.TB, name string, nodes int) *plan.Plan {
	t.Helper()
	return build(t, load(t, name, scenario.Overrides{Nodes: nodes}), 0)
}

func fromText(t testing.TB, text string) *plan.Plan {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return build(t, s, 0)
}

// census counts the running reachable nodes of each prefix, from the events alone.
func census(p *plan.Plan, at time.Duration) map[prefix.Key]int {
	counts := map[prefix.Key]int{}
	for i := range p.Nodes {
		if n := &p.Nodes[i]; n.Running(at) && n.NAT.Reachable() {
			counts[plan.PrefixOf(n.Addr)]++
		}
	}
	return counts
}

// follows lists what a driver may be asked to do after each event.
var follows = func() map[plan.EventKind][]plan.EventKind {
	running := []plan.EventKind{plan.Down, plan.Pause, plan.ClockStep, plan.Throttle, plan.Move}
	return map[plan.EventKind][]plan.EventKind{
		0: {plan.Up, plan.Arrive}, plan.Down: {plan.Up}, plan.Pause: {plan.Resume, plan.Down},
		plan.Up: running, plan.Arrive: running, plan.Resume: running, plan.ClockStep: running, plan.Throttle: running,
	}
}()

// checkSound tests what every user of a plan relies on.
func checkSound(t testing.TB, p *plan.Plan) {
	t.Helper()
	for i := range p.Nodes {
		n := &p.Nodes[i]
		if owner, ok := p.Lookup(n.Addr); !ok || owner != (plan.Owner{Index: i, Link: n.Link}) || p.Hostile(n.Addr) {
			t.Fatalf("node %d at %v resolves to %+v, %v", i, n.Addr, owner, ok)
		}
		if n.Addr.Scope() != prefix.Public || n.Host < 0 || n.Host >= p.Hosts || slices.Contains(n.Seeds, n.Addr) {
			t.Fatalf("node %d is unusable: %+v", i, n)
		}
		last := plan.Event{At: n.Start}
		for _, e := range n.Events {
			if !slices.Contains(follows[last.Kind], e.Kind) || e.At < last.At || e.At > n.Leave || e.At >= p.Duration {
				t.Fatalf("node %d has an impossible timetable: %+v", i, n)
			}
			last = e
		}
		if len(n.Events) == 0 || n.Events[0].At != n.Start || n.Leave != plan.Never && n.Running(n.Leave) {
			t.Fatalf("node %d: Start and Leave disagree with the events: %+v", i, n)
		}
	}
	for i, f := range p.Fakes {
		hp := p.HostilePrefixes[f.Prefix]
		if owner, ok := p.Lookup(f.Addr); !ok || owner != (plan.Owner{Index: i}) || f.Addr.Scope() != prefix.Public ||
			hp.Key != plan.PrefixOf(f.Addr) || i < hp.First || i >= hp.First+hp.Count {
			t.Fatalf("fake %d (%+v in %+v) resolves to %+v, %v", i, f, hp, owner, ok)
		}
	}
	for at := time.Duration(0); at < p.Duration; at += p.Duration / 7 {
		live := census(p, at)
		for _, hp := range p.HostilePrefixes {
			live[hp.Key]++
		}
		if got := p.LivePrefixes(at); got != len(live) {
			t.Fatalf("LivePrefixes(%v) = %d; the events give %d", at, got, len(live))
		}
	}
}

func TestBuiltinsGiveSoundPlans(t *testing.T) {
	for _, name := range scenario.Builtins() {
		for _, nodes := range []int{1, 9, 600} {
			t.Run(fmt.Sprint(name, nodes), func(t *testing.T) {
				p := builtin(t, name, nodes)
				checkSound(t, p)
				for at := time.Duration(0); at < p.Duration; at += 5 * time.Second {
					if name == "visit" && at >= 2*time.Minute && at < 150*time.Second {
						continue
					}
					if share := float64(len(p.HostilePrefixes)) / float64(p.LivePrefixes(at)); share < p.Scenario.Attack.PrefixShare-1e-9 {
						t.Fatalf("attackers hold only %.4f of the live prefixes at %v", share, at)
					}
				}
			})
		}
	}
}

func TestPlanDependsOnlyOnScenarioAndSeed(t *testing.T) {
	s := load(t, "tessellate", scenario.Overrides{Nodes: 800})
	first := build(t, s, 7)
	if !reflect.DeepEqual(first, build(t, s, 7)) {
		t.Error("two plans of one scenario differ")
	}
	other := build(t, s, 3)
	for i := range other.Nodes {
		other.Nodes[i].Host = first.Nodes[i].Host
	}
	if !reflect.DeepEqual(first.Nodes, other.Nodes) {
		t.Error("the host count changed more than the placement")
	}
	s.Seed++
	if build(t, s, 7).Nodes[0].Addr == first.Nodes[0].Addr {
		t.Error("the seed does not change the addresses")
	}
}

func TestFullSizeMatchesTheTarget(t *testing.T) {
	p := builtin(t, "tessellate", 0)
	near := func(what string, got, want, tolerance float64) {
		t.Helper()
		if math.Abs(got-want) > tolerance*want {
			t.Errorf("%s: %.4g, want about %.4g", what, got, want)
		}
	}
	near("identities", float64(len(p.Fakes)), 200_000, 0)
	near("hostile prefixes", float64(len(p.HostilePrefixes)), 1220, 0.01)
	near("founders", float64(p.Founders), 500, 0)
	for _, at := range []time.Duration{31 * time.Second, p.Duration - 1} {
		counts := census(p, at)
		var nodes, lone, largest int
		for _, c := range counts {
			nodes, largest = nodes+c, max(largest, c)
			if c == 1 {
				lone++
			}
		}
		near("nodes", float64(nodes), 50_000, 0)
		near("honest prefixes", float64(len(counts)), 11_000, 0.01)
		near("share of lone prefixes", float64(lone)/float64(len(counts)), 0.45, 0.05)
		near("largest prefix", float64(largest), 550, 0.15)
		near("hostile share of prefixes", float64(len(p.HostilePrefixes))/float64(p.LivePrefixes(at)), 0.10, 0.002)
	}
	left, poor := 0, 0
	for i := range p.Nodes {
		if p.Nodes[i].Leave/time.Minute == 5 {
			left++
		}
		if p.Nodes[i].Link.Poor() {
			poor++
		}
	}
	near("nodes replaced in a minute", float64(left), 1500, 0.01)
	near("share of poor links", float64(poor)/float64(len(p.Nodes)), 0.02, 0.1)
	inFive := 0
	for _, hp := range p.HostilePrefixes[:5] {
		inFive += hp.Count
	}
	if inFive < len(p.Fakes)/2 {
		t.Errorf("the five largest hostile prefixes hold only %d identities", inFive)
	}

	sizes, at := census(p, time.Minute), time.Minute
	nodes, answers := make([]int, p.Hosts), make([]float64, p.Hosts)
	for i := range p.Nodes {
		if n := &p.Nodes[i]; n.Alive(at) {
			nodes[n.Host]++
			answers[n.Host] += 1 / float64(sizes[plan.PrefixOf(n.Addr)])
		}
	}
	if p.Hosts != 1000 || slices.Min(nodes) != 50 || slices.Max(nodes) != 50 {
		t.Errorf("%d hosts carry %d to %d nodes", p.Hosts, slices.Min(nodes), slices.Max(nodes))
	}
	near("the busiest host's share of answers", slices.Max(answers), float64(len(sizes))/1000, 0.1)
}

func TestLoneNodesAreReplacedInNewPrefixes(t *testing.T) {
	p := builtin(t, "flood", 1000)
	sizes, moved := census(p, time.Minute), 0
	seen := map[prefix.Key]bool{}
	for i := range p.Nodes {
		n := &p.Nodes[i]
		key := plan.PrefixOf(n.Addr)
		if first := plan.PrefixOf(p.Nodes[n.Lineage].Addr); i >= 1000 && sizes[first] > 1 && key != first {
			t.Fatalf("node %d left a shared prefix", i)
		} else if i >= 1000 && sizes[first] <= 1 {
			if moved++; seen[key] {
				t.Fatalf("node %d reuses a prefix", i)
			}
		}
		seen[key] = true
	}
	if moved < 50 {
		t.Errorf("only %d lone nodes were replaced", moved)
	}
}

func TestSeeds(t *testing.T) {
	p := fromText(t, "[attack]\nhostile_seeds = 7")
	for i := range p.Nodes {
		n := &p.Nodes[i]
		hostile := 0
		for _, seed := range n.Seeds {
			if owner, ok := p.Lookup(seed); ok && owner.Fake() {
				hostile++
			} else if !ok || owner.Index >= p.Founders {
				t.Fatalf("node %d has seed %v, which is no founder", i, seed)
			}
		}
		wantHostile := 7
		if i < p.Founders {
			if wantHostile = 0; n.Start != 0 || n.Leave != plan.Never {
				t.Fatalf("founder %d lives from %v to %v", i, n.Start, n.Leave)
			}
		}
		if len(n.Seeds) != 8 || hostile != wantHostile {
			t.Fatalf("node %d: %d seeds, %d hostile", i, len(n.Seeds), hostile)
		}
	}
}

func TestPlacements(t *testing.T) {
	place := func(name string) *plan.Plan {
		p := fromText(t, fmt.Sprintf("[attack]\nplacement = %q", name))
		checkSound(t, p)
		if share := float64(len(p.HostilePrefixes)) / float64(p.LivePrefixes(time.Minute)); share < 0.1 || share > 0.102 {
			t.Errorf("%s: attackers hold %.4f of the prefixes", name, share)
		}
		return p
	}
	apart := func(p *plan.Plan, group func(prefix.Host) uint64) bool {
		honest := map[uint64]bool{}
		for i := range p.Nodes {
			honest[group(p.Nodes[i].Addr)] = true
		}
		return !slices.ContainsFunc(p.Fakes, func(f plan.Fake) bool { return honest[group(f.Addr)] })
	}
	if !apart(place("random"), func(h prefix.Host) uint64 { return h.Lo >> 16 }) {
		t.Error("random: a fake shares a /16 with an honest node")
	}
	if !apart(place("empty-slash8"), func(h prefix.Host) uint64 { return h.Lo >> 24 }) {
		t.Error("empty-slash8: a fake shares a /8 with an honest node")
	}
	p := place("beside")
	sizes := census(p, p.Duration-1)
	if !apart(p, prefix.Host.Subnet) || slices.ContainsFunc(p.HostilePrefixes, func(hp plan.HostilePrefix) bool { return sizes[hp.Key] == 0 }) {
		t.Error("beside: fakes must share every /16 with honest nodes, and no /24")
	}
	for _, f := range place("sectors").Fakes {
		if sector := wire.SectorOf(new(prefix.Rules), f.Addr, 20); sector > 2 {
			t.Fatalf("sectors: %v is in sector %d of 20", f.Addr, sector)
		}
	}
	p = place("even")
	if first, last := p.HostilePrefixes[0], p.HostilePrefixes[len(p.HostilePrefixes)-1]; last.Count-first.Count > 1 || first.Count > last.Count || len(p.Fakes) != 4000 {
		t.Errorf("even: %d to %d identities in a prefix, %d in all", first.Count, last.Count, len(p.Fakes))
	}
}

func TestCrowdAndNeighbours(t *testing.T) {
	p := fromText(t, "[population]\ncrowd = 300\nneighbours = 20")
	checkSound(t, p)
	end := p.Duration - 1
	if got := census(p, end)[plan.PrefixOf(p.Nodes[680].Addr)]; got != 300 {
		t.Errorf("the crowd ends with %d nodes", got)
	}
	honest, hostile := map[uint64]bool{}, map[uint64]bool{}
	for i := range p.Nodes {
		if n := &p.Nodes[i]; n.Alive(end) && p.InHostilePrefix(n.Addr) {
			honest[n.Addr.Subnet()] = true
			stranger := n.Addr
			if stranger.Port++; !p.Hostile(stranger) {
				t.Errorf("%v is nobody's, in a hostile prefix, and counts as honest", stranger)
			}
		}
	}
	for _, f := range p.Fakes[:p.HostilePrefixes[0].Count] {
		if hostile[f.Addr.Subnet()] = true; honest[f.Addr.Subnet()] {
			t.Fatalf("fake %v is in a neighbour's /24", f.Addr)
		}
	}
	if len(honest) != 20 || len(hostile) != 236 {
		t.Errorf("%d honest and %d hostile /24s", len(honest), len(hostile))
	}
}

func TestOnlySymmetricNATsOwnEveryPort(t *testing.T) {
	p := builtin(t, "nat", 1000)
	kinds, ipv6 := map[network.NATKind]int{}, 0
	for i := range p.Nodes[:1000] {
		n := &p.Nodes[i]
		kinds[n.NAT]++
		if !n.Addr.Is4() {
			ipv6++
		}
		other := n.Addr
		other.Port = 40_000
		if owner, ok := p.Lookup(other); ok != (n.NAT == network.Symmetric) || ok && owner.Index != i {
			t.Fatalf("node %d behind %v: another port resolves to %+v, %v", i, n.NAT, owner, ok)
		}
	}
	want := map[network.NATKind]int{network.Open: 500, network.Forwarded: 200, network.Cone: 200, network.Symmetric: 100}
	if !reflect.DeepEqual(kinds, want) || ipv6 < 140 || ipv6 > 260 {
		t.Errorf("NATs %v, %d IPv6 nodes", kinds, ipv6)
	}
	if allocs := testing.AllocsPerRun(100, func() { p.Hostile(p.Nodes[3].Addr); p.Hostile(prefix.V4(1, 1)) }); allocs != 0 {
		t.Errorf("a look-up allocates %v times", allocs)
	}
}

func BenchmarkNewFullSize(b *testing.B) {
	s := load(b, "tessellate", scenario.Overrides{})
	for b.Loop() {
		build(b, s, 1000)
	}
}

func BenchmarkLookupFullSize(b *testing.B) {
	p := builtin(b, "tessellate", 0)
	for i := 0; b.Loop(); i++ {
		p.Lookup(p.Fakes[i%len(p.Fakes)].Addr)
	}
}

func TestAGreedyClientAsksNoFasterThanAStreamCanGo(t *testing.T) {
	for usual, want := range map[int]int{4: 40, 20: 100} {
		s := load(t, "flood", scenario.Overrides{Nodes: 100})
		s.Clients.Greedy, s.Clients.RoundsPerSecond = 0.5, usual
		fastest := 0
		for _, n := range build(t, s, 0).Nodes {
			fastest = max(fastest, n.RoundsPerSecond)
		}
		if fastest != want {
			t.Errorf("beside %d rounds a second, the fastest asks for %d, want %d", usual, fastest, want)
		}
	}
}
