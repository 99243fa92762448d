package testbed

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/machine"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

func TestPortsThatDoNotFitAreRefused(t *testing.T) {
	p := planOf("nodes = 100", 2)
	for ports, want := range map[[2]uint16]string{{9000, 9020}: "overlap", {9000, 65500}: "would need UDP ports", {9000, 9100}: ""} {
		ip := netip.MustParseAddr("192.0.2.1")
		_, err := placeNodes(p, []netip.AddrPort{netip.AddrPortFrom(ip, ports[0]), netip.AddrPortFrom(ip, ports[1])})
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("base ports %v gave %v, want %q", ports, err, want)
		}
	}
}

func TestLateHostJoinsWhereThePlanStands(t *testing.T) {
	p := planOf(`nodes = 60
churn = 0.5
fault = [
  {kind = "kill", share = 0.3, at = "50s", for = "20s", disk = "empty"},
  {kind = "pause", share = 0.3, at = "60s", for = "20s"},
  {kind = "move", share = 0.3, at = "40s"},
]`, 1)
	h := &host{plan: p, placement: must(placeNodes(p, Loopback(1))), taps: make([]tap, 60)}
	for at := time.Second / 3; at < 100*time.Second; at += 7 * time.Second {
		var want, got []int
		for i := range p.Nodes {
			if p.Nodes[i].Running(at) {
				want = append(want, i)
			}
		}
		for _, l := range h.lineages() {
			l.joinAt(at)
			running := -1
			for _, s := range l.steps {
				switch {
				case s.At >= at:
				case s.Kind == plan.Pause:
					running = -1
				case s.Kind == plan.Resume, s.Kind == plan.Up && s.Disk == scenario.GoodDisk:
					running = s.node
				default:
					t.Errorf("joining at %v replays %+v", at, s)
				}
			}
			if running >= 0 {
				got = append(got, running)
			}
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("joining at %v runs %v, want %v", at, got, want)
		}
	}
}

func TestClockStepsStayWithTheirNode(t *testing.T) {
	p := planOf(`nodes = 60
churn = 0.5
fault = [
  {kind = "clock-step", at = "40s", step = "1h"},
  {kind = "move", at = "45s"},
  {kind = "kill", at = "50s", for = "5s", disk = "empty"},
  {kind = "clock-step", at = "60s", step = "-3h"},
]`, 1)
	h := &host{plan: p, placement: must(placeNodes(p, Loopback(1))), taps: make([]tap, 60)}
	for joined, shifts := range map[time.Duration][2]time.Duration{58 * time.Second: {time.Hour, 0}, 70 * time.Second: {-2 * time.Hour, -3 * time.Hour}} {
		seen := map[time.Duration]bool{}
		for _, l := range h.lineages() {
			l.joinAt(joined)
			up, want := l.steps[0], time.Duration(0)
			if born := p.Nodes[up.first].Start; born < 40*time.Second {
				want = shifts[0]
			} else if born < 60*time.Second {
				want = shifts[1]
			}
			if seen[want] = true; up.Kind != plan.Up || up.wallShift != want {
				t.Errorf("joining at %v starts with %+v, want a shift of %v", joined, up, want)
			}
		}
		if !seen[0] || !seen[shifts[0]] || !seen[shifts[1]] {
			t.Errorf("joining at %v tried only %v", joined, seen)
		}
	}
}

func TestOnlyADeclaredPauseExcusesAStall(t *testing.T) {
	s := must(scenario.Parse([]byte(`fault = [
  {kind = "pause", hosts = [1], outside = true, at = "200s", for = "20s"},
  {kind = "pause", hosts = [2], at = "200s", for = "20s"},
]`)))
	for _, c := range []struct {
		host, from, to int
		want           bool
	}{{1, 205, 230, true}, {0, 205, 230, false}, {2, 205, 230, false}, {1, 100, 110, false}, {1, 205, 400, false}} {
		h := &host{Config: Config{Scenario: s, Index: c.host}}
		if h.expects(scenario.Pause, time.Duration(c.from)*time.Second, time.Duration(c.to)*time.Second) != c.want {
			t.Errorf("%+v is not so", c)
		}
	}
}

// A node does not start without a key that it could save, and the run would call that a crash.
func TestADiskFillsUpOnlyAfterTheKeyIsSaved(t *testing.T) {
	d := disk{machine.Disk(filepath.Join(t.TempDir(), "node"))}
	key := func() string {
		if err := d.prepare(scenario.FullDisk); err != nil {
			t.Fatal(err)
		}
		return string(must(os.ReadFile(filepath.Join(d.dir(), "key"))))
	}
	if first := key(); first == "" || key() != first {
		t.Error("the key is empty, or was replaced")
	}
}

func TestDiskStates(t *testing.T) {
	w := must(machine.OpenWorkspace(t.TempDir(), "run"))
	defer w.Close()
	d := disk{w.Disk(1)}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	save := func(text string) { // as the node does, by replacing the file
		check(os.WriteFile(d.memory()+".new", []byte(text), 0o600))
		check(os.Rename(d.memory()+".new", d.memory()))
	}
	after := func(state scenario.Disk) string {
		check(d.prepare(state))
		content, _ := os.ReadFile(d.memory())
		return string(content)
	}
	check(os.Mkdir(d.dir(), 0o700))
	if d.keepFirstMemory() || after(scenario.OldDisk) != "" || after(scenario.DamagedDisk) != "" {
		t.Error("a node that never saved has a memory")
	}
	save("first")
	d.keepFirstMemory()
	if got := after(scenario.DamagedDisk); got == "first" || len(got) != len("first") {
		t.Errorf("a damaged disk holds %q", got)
	}
	save("second")
	d.keepFirstMemory()
	if got := []string{after(scenario.GoodDisk), after(scenario.OldDisk), after(scenario.EmptyDisk)}; !slices.Equal(got, []string{"second", "first", ""}) || d.exists() {
		t.Errorf("good, old and empty disks hold %q", got)
	}
}
