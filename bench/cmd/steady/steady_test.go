//go:build linux

package main

import (
	"math"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tessellate/peersample/bench/internal/world"
	"github.com/tessellate/peersample/bench/internal/world/worldtest"
)

func TestEveryUseIsServed(t *testing.T) {
	folder, answer := t.TempDir(), worldtest.BuildIn(t, "../answer")
	build := exec.CommandContext(t.Context(), "bench/build", folder)
	build.Dir = "../../.."
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	daemon := filepath.Join(folder, "peersample")
	// A small flood overflows no socket, so no answer is lost on a slow machine.
	builds, err := parse(append(strings.Fields("-public=false -daemons 1 -nodes 800 -prefixes 200 -flood 2 -warmup 3s -duration 4s"),
		"stream="+daemon, "call="+daemon+",use=call,kind=ping", "idle="+daemon+",use=idle,kind=challenge",
		"vote="+daemon+",use=vote,rounds=20", "answer="+daemon+",use=vote,app="+answer, "aged="+folder+",use=vote,life=6h,age=5m"))
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	if err := run(builds, &out); err != nil {
		t.Error(err)
	}
	for pattern, want := range map[string]int{
		`answered [1-9]`: 6, `; [1-9]\d* rounds`: 5, `got [1-9]`: 3, `gave [1-9]`: 3, `application 0\.000%`: 5,
		// At four a second no build can make 24 rounds, so the one that does has used its own rate. How near it gets to 80 is the machine's doing.
		`; (2[4-9]|[3-9]\d) rounds`: 1,
		// The attackers' tenth take fresh keys, and an aged daemon has nearly all the others.
		`keys: (7[5-9]|8\d|9[0-5])\.\d% by a kept key, .* over its life`: 1,
	} {
		if got := len(regexp.MustCompile(pattern).FindAllString(out.String(), -1)); got != want {
			t.Errorf("%d builds match %q, not %d:\n%s", got, pattern, want, &out)
		}
	}
}

func TestAMixIsAskedAsOftenAsTheMeanNode(t *testing.T) {
	for _, size := range [][2]int{{50000, 12000}, {1500, 1200}} {
		mix, sum := demands(8, size[0], size[1]), 0.0
		for _, demand := range mix {
			sum += demand
		}
		if math.Abs(sum-8) > 1e-6 || mix[0] > 0.5 || mix[7] < 1.2 {
			t.Errorf("%v: %v", size, mix)
		}
	}
}

func TestABuildsFlagsAreItsOwn(t *testing.T) {
	builds, err := parse([]string{"-flood", "7", "a=x,flood=3,kind=ping", "b=y"})
	if err != nil {
		t.Fatal(err)
	}
	if a, b := builds[0], builds[1]; a.FloodRatio != 3 || a.FloodKind != world.Pings || b.FloodRatio != 7 || b.FloodKind != "" || b.Program != "y" {
		t.Errorf("got %+v and %+v", a.options, b.options)
	}
	for _, bad := range []string{"a", "a=x,use=dance", "a=x,daemons=0", "a=x,rounds=0", "a=x,via=pigeon", "a=x,via=json,use=idle"} {
		if _, err := parse([]string{bad}); err == nil {
			t.Errorf("%s is accepted", bad)
		}
	}
}
