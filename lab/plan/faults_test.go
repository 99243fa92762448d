package plan_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

const sec = time.Second

func TestOverlappingFaultsCompose(t *testing.T) {
	p := fromText(t, `nodes = 1
fault = [
  {kind = "cpu", cpu = 0.5, at = "10s", for = "60s"},
  {kind = "pause", at = "20s", for = "35s"},
  {kind = "kill", at = "30s", for = "10s", disk = "old"},
  {kind = "kill", at = "35s", for = "15s", disk = "damaged"},
  {kind = "clock-step", step = "-1h", at = "45s", repeat = 2, every = "15s"},
  {kind = "kill", at = "80s"},
  {kind = "kill", at = "90s", for = "1s"},
]`)
	want := []plan.Event{
		{At: 0, Kind: plan.Up, Disk: scenario.EmptyDisk},
		{At: 10 * sec, Kind: plan.Throttle, CPU: 0.5},
		{At: 20 * sec, Kind: plan.Pause},
		{At: 30 * sec, Kind: plan.Down},
		{At: 50 * sec, Kind: plan.Up, Disk: scenario.DamagedDisk},
		{At: 50 * sec, Kind: plan.Throttle, CPU: 0.5},
		{At: 50 * sec, Kind: plan.Pause},
		{At: 55 * sec, Kind: plan.Resume},
		{At: 60 * sec, Kind: plan.ClockStep, Step: -time.Hour},
		{At: 70 * sec, Kind: plan.Throttle, CPU: 1},
		{At: 80 * sec, Kind: plan.Down},
	}
	if n := p.Nodes[0]; !reflect.DeepEqual(n.Events, want) || n.Leave != 80*sec {
		t.Errorf("leaves at %v after\n%+v\nwant\n%+v", n.Leave, n.Events, want)
	}
}

func TestRandomFaultsGiveSoundPlans(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	kinds := []string{
		`"kill"`, `"kill", for = "4s", disk = "full"`, `"kill", for = "1s", repeat = 9, every = "2s"`,
		`"pause", for = "7s", over = "9s"`, `"cpu", cpu = 0.5, for = "9s"`, `"cpu", cpu = 0.1`,
		`"move", repeat = 3, every = "1s"`, `"clock-step", step = "1h"`, `"join", over = "20s"`, `"split", for = "3s"`,
	}
	for seed := range 150 {
		// Whole seconds in a short run make events collide.
		text := fmt.Appendf(nil, "seed = %d\nnodes = 30\nchurn = 1.0\nduration = '40s'\nstart_within = '5s'\n", seed)
		text = append(text, "population.symmetric = 0.2\nattack.placement = 'beside'\nfault = ["...)
		for range 10 {
			text = fmt.Appendf(text, "{kind = %s, share = 0.4, at = '%ds'},", kinds[rng.IntN(len(kinds))], 1+rng.IntN(39))
		}
		checkSound(t, fromText(t, string(text)+"]"))
	}
}

func running(p *plan.Plan, at time.Duration) (count int) {
	for i := range p.Nodes {
		if p.Nodes[i].Running(at) {
			count++
		}
	}
	return count
}

func TestFaultsStrikeAsManyAsTheySay(t *testing.T) {
	for _, c := range []struct {
		name string
		at   time.Duration
		want int
	}{
		{"blackout", 130 * sec, 0},
		{"blackout", 150 * sec, 1200},
		{"rolling-restart", 150 * sec, 1150},
		{"seeds-gone", 100 * sec, 1188},
		{"exodus", 400 * sec, 1050},
		{"flash-crowd", 119 * sec, 1200},
		{"flash-crowd", 130 * sec, 1800},
		{"crash-loop", 136 * sec, 1164},
		{"crash-loop", 138 * sec, 1200},
		{"reconnect", 120 * sec, 1200},
	} {
		if got := running(builtin(t, c.name, 1200), c.at); got != c.want {
			t.Errorf("%s: %d nodes run at %v, want %d", c.name, got, c.at, c.want)
		}
	}
}

func TestFlashCrowdSharesOneSeed(t *testing.T) {
	p := builtin(t, "flash-crowd", 200)
	for _, n := range p.Nodes[200:300] {
		if len(n.Seeds) != 1 || n.Seeds[0] != p.Nodes[0].Addr {
			t.Fatalf("a joiner has seeds %v", n.Seeds)
		}
	}
}

func TestSplitFollowsPrefixesThroughChurn(t *testing.T) {
	p := builtin(t, "split-hour", 500)
	w, during := p.Network.Windows[0], 50*time.Minute
	picked, count := map[prefix.Key]bool{}, 0
	for i := range p.Nodes {
		n := &p.Nodes[i]
		if !n.Alive(during) {
			continue
		}
		side, known := picked[plan.PrefixOf(n.Addr)]
		if known && side != w.Picks(n.Link) {
			t.Fatalf("node %d is split from its own prefix", i)
		}
		if picked[plan.PrefixOf(n.Addr)] = w.Picks(n.Link); !known && w.Picks(n.Link) {
			count++
		}
		if p.HasSeed(i, during) == w.Picks(n.Link) || !p.HasSeed(i, w.To) {
			t.Fatalf("node %d: the seeds must all be on one side until the heal", i)
		}
	}
	if count != 200 || len(picked) != 400 {
		t.Errorf("%d of %d prefixes are cut off", count, len(picked))
	}
}

func TestMoveHandsTheProcessOn(t *testing.T) {
	p, moves := builtin(t, "reconnect", 1000), 0
	for i, n := range p.Nodes {
		if e := n.Events[len(n.Events)-1]; e.Kind == plan.Move {
			moves++
			next := p.Nodes[e.Other]
			if next.Events[0] != (plan.Event{At: e.At, Kind: plan.Arrive, Other: i}) || next.Host != n.Host || n.NAT != network.Forwarded || n.Leave != e.At {
				t.Fatalf("%+v moves to %+v", n, next)
			}
		}
	}
	if moves != 50 {
		t.Errorf("%d moves", moves)
	}
}

func TestFaultsOnHosts(t *testing.T) {
	p := fromText(t, `nodes = 200
fault = [{kind = "pause", hosts = [1], outside = true, at = "60s", for = "5s"}, {kind = "split", hosts = [2, 3], outside = true, at = "90s"}]`)
	for i := range p.Nodes {
		n := &p.Nodes[i]
		if n.Alive(62*sec) && n.Running(62*sec) == (n.Host == 1) || p.Network.Windows[0].Picks(n.Link) != (n.Host >= 2) {
			t.Fatalf("node %d on host %d: %+v", i, n.Host, n)
		}
		for _, e := range n.Events {
			if e.Outside != (e.Kind == plan.Pause || e.Kind == plan.Resume) {
				t.Fatalf("node %d: %+v", i, e)
			}
		}
	}
	if left := p.Network.Emulated().Windows; len(left) != 0 {
		t.Errorf("the testbed would emulate %+v", left)
	}
	if _, err := plan.New(p.Scenario, 3); err == nil || !strings.Contains(err.Error(), "host 3") {
		t.Errorf("a fault on a missing host gives %v", err)
	}
}

func withLayout(layout *scenario.Layout) *scenario.Scenario {
	s := scenario.Default()
	s.Layout, s.Nodes, s.Churn = layout, len(layout.Honest), 0.5
	return s
}

const layoutText = `honest 91.96.238.218:9651
honest 91.96.238.218:9652
honest [3028:b3de::b2c1]:9651
honest 73.109.4.4:9651
honest 20.1.0.1:1
honest 20.2.0.1:1
honest 20.3.0.1:1
honest 20.4.0.1:1
honest 20.5.0.1:1
honest 20.6.0.1:1
attacker 73.109.0.0/16 160
attacker 8.8.8.8 300
attacker 2a00:1450::/32 50
attacker 44.0.0.0/8 32
attacker 73.109.9.0/30 40
`

func TestLayoutIsFollowed(t *testing.T) {
	layout, err := scenario.ParseLayout([]byte(layoutText))
	if err != nil {
		t.Fatal(err)
	}
	p := build(t, withLayout(layout), 2)
	checkSound(t, p)
	for _, addr := range layout.Honest {
		if owner, ok := p.Lookup(addr); !ok || owner.Index >= 10 || owner.Fake() {
			t.Errorf("%v is not a node of the start", addr)
		}
	}
	for block, want := range map[string]int{"73.109.0.0/16": 200, "73.109.4.0/24": 0, "8.8.8.8/32": 300, "2a00:1450::/32": 50, "44.0.0.0/9": 16} {
		got := 0
		for _, f := range p.Fakes {
			if netip.MustParsePrefix(block).Contains(f.Addr.Addr()) {
				got++
			}
		}
		if got != want {
			t.Errorf("%s holds %d fakes, want %d", block, got, want)
		}
	}
	if len(p.HostilePrefixes) != 3+32 {
		t.Errorf("%d hostile prefixes", len(p.HostilePrefixes))
	}
}

func TestImpossibleScenariosAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"nodes = 70000\n[population]\nprefixes = 70000":  "more IPv4 /16s than exist",
		"nodes = 20000\nchurn = 1.0\nduration = \"24h\"": "the limit is",
	} {
		s, err := scenario.Parse([]byte(text))
		if err == nil {
			_, err = plan.New(s, 0)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

// FuzzScenarioPlan checks that a small scenario that parses gives a sound plan or an error.
func FuzzScenarioPlan(f *testing.F) {
	for _, name := range scenario.Builtins() {
		text, _ := scenario.Source(name)
		f.Add(text, uint8(40))
	}
	f.Fuzz(func(t *testing.T, text []byte, nodes uint8) {
		s, err := scenario.Parse(text)
		if err != nil {
			return
		}
		s.Nodes, s.Duration.Duration = int(nodes), min(s.Duration.Duration, 10*time.Minute)
		for i := range s.Faults {
			s.Faults[i].Count = min(s.Faults[i].Count, 100)
		}
		if p, err := plan.New(s, 0); err == nil {
			checkSound(t, p)
		}
	})
}

// FuzzLayoutPlan checks that a small layout that parses gives a sound plan or an error.
func FuzzLayoutPlan(f *testing.F) {
	f.Add([]byte(layoutText))
	f.Fuzz(func(t *testing.T, text []byte) {
		layout, err := scenario.ParseLayout(text)
		if err != nil {
			return
		}
		for i := range layout.Attackers {
			layout.Attackers[i].Identities = min(layout.Attackers[i].Identities, 1000)
		}
		if p, err := plan.New(withLayout(layout), 0); err == nil {
			checkSound(t, p)
		}
	})
}
