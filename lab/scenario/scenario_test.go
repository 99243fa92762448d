package scenario_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/scenario"
)

func load(t *testing.T, name string, o scenario.Overrides) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load(name, o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func write(t *testing.T, dir, name, text string) string {
	t.Helper()
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestBuiltinsKeepTheirContract(t *testing.T) {
	for _, name := range []string{"flood", "liars", "restart", "split", "crowd", "neighbours", "tessellate"} {
		s := load(t, name, scenario.Overrides{})
		if quiet := name == "flood" || name == "liars"; quiet && len(s.Faults) > 0 {
			t.Errorf("%s has faults", name)
		}
	}
	for _, name := range scenario.Builtins() {
		s := load(t, name, scenario.Overrides{})
		slow := name == "founder" || name == "slow-launch"
		if s.Churn != 0.03 || (s.StartWithin.Duration > 30*time.Second) != slow || s.About == "" {
			t.Errorf("%s: churn %v, start within %v, about %q", name, s.Churn, s.StartWithin, s.About)
		}
	}
}

func TestBuiltinsFitAnySizeAndDuration(t *testing.T) {
	for _, name := range scenario.Builtins() {
		faults := len(load(t, name, scenario.Overrides{}).Faults)
		for i, run := range []time.Duration{time.Second, 50 * time.Second, 51 * time.Second, 2 * time.Minute, 5 * time.Minute, 2 * time.Hour} {
			s := load(t, name, scenario.Overrides{Duration: run, Nodes: []int{1, 2, 9, 100, 5000, 50_000}[i]})
			if run > 50*time.Second && len(s.Faults) != faults {
				t.Errorf("%s for %v keeps %d of %d faults", name, run, len(s.Faults), faults)
			}
		}
	}
}

func TestResizedBuiltinsKeepTheirProportionsWithinLimits(t *testing.T) {
	for nodes, want := range map[int][3]int{125: {20, 32, 2}, 2000: {80, 500, 32}, 50_000: {2000, 2500, 32}} {
		resized := func(name string) scenario.Population {
			return load(t, name, scenario.Overrides{Nodes: nodes}).Population
		}
		if got := [3]int{resized("busiest").Prefixes, resized("crowd").Crowd, resized("neighbours").Neighbours}; got != want {
			t.Errorf("%d nodes: prefixes, crowd and neighbours are %v, want %v", nodes, got, want)
		}
	}
}

func TestShortenedSplitLeavesTimeToRecover(t *testing.T) {
	for run, want := range map[time.Duration][2]time.Duration{
		10 * time.Minute:  {120 * time.Second, 60 * time.Second},
		260 * time.Second: {60 * time.Second, 60 * time.Second},
		140 * time.Second: {50 * time.Second, 30 * time.Second},
	} {
		f := load(t, "split", scenario.Overrides{Duration: run}).Faults[0]
		if got := [2]time.Duration{f.At.Duration, f.For.Duration}; got != want {
			t.Errorf("in %v the split is at and for %v, want %v", run, got, want)
		}
	}
}

func TestAFilesTimesAndCountsAreNotScaled(t *testing.T) {
	path := write(t, t.TempDir(), "s.toml", `population.crowd = 50
fault = [{kind = "kill", at = "100s"}, {kind = "kill", at = "200s"}]`)
	seed := uint64(0)
	s := load(t, path, scenario.Overrides{Nodes: 100, Duration: 2 * time.Minute, Seed: &seed})
	if len(s.Faults) != 1 || s.Faults[0].At.Duration != 100*time.Second || s.Population.Crowd != 50 || s.Nodes != 100 || s.Seed != 0 {
		t.Errorf("%+v", s)
	}
}

func TestLayoutIsFoundBesideItsScenarioAndSurvivesJSON(t *testing.T) {
	dir := t.TempDir()
	layout := write(t, dir, "net.txt", cleanLayout)
	s := load(t, write(t, dir, "s.toml", "layout = 'net.txt'\nfault = [{kind = 'kill', at = '1m'}]"), scenario.Overrides{})
	encoded, err := json.Marshal(s)
	if err != nil {
		t.Fatal(err)
	}
	var decoded scenario.Scenario
	if err := json.Unmarshal(encoded, &decoded); err != nil || s.Nodes != 2 || !reflect.DeepEqual(s, &decoded) {
		t.Errorf("%+v became %+v, %v", s, decoded, err)
	}
	if s := load(t, "crowd", scenario.Overrides{Layout: layout}); s.Nodes != 2 {
		t.Errorf("--layout gives %d nodes", s.Nodes)
	}
}

func TestResavedFilesReadAlike(t *testing.T) {
	text, _ := scenario.Source("tessellate")
	want, err := scenario.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	resaved := strings.NewReplacer("\n", " \r\n\r\n", `"kill"`, `"Kill"`, `"damaged"`, `"DAMAGED"`, "share", "Share")
	got, err := scenario.Parse([]byte("\uFEFF" + resaved.Replace(string(text))))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestBadScenariosNameTheCause(t *testing.T) {
	fault := func(keys string) string { return "fault = [{at = '1m', " + keys + "}]" }
	for text, want := range map[string]string{
		"\nnods = 5":                     `line 2: unknown key "nods"`,
		"[attack]\nflud = 5":             `unknown key "attack.flud"`,
		"nodes = 'many'":                 `line 1, "nodes = 'many'"`,
		" \r\n":                          "empty",
		"nodes = 0":                      "nodes is 0",
		"churn = 3":                      "churn is 3; it must be from 0 to 1",
		"churn = nan":                    "churn is NaN",
		"duration = 600":                 "with a unit",
		"duration = '7 minutes'":         "with a unit",
		"population.crowd = 1000":        "population.crowd is 1000",
		"node.draws_per_second = 1":      "node.draws_per_second is 1",
		"[[fault]]\nkind = 'kill'":       "fault 1: at is 0s",
		fault("kind = 'explode'"):        `kind is "explode"`,
		fault("kind = 'split'"):          "needs share or count",
		fault("kind = 'loss'"):           "needs loss",
		fault("kind='pause',disk='old'"): "disk does not apply",
		fault("kind='kill',disk='old'"):  "disk needs for",
		fault("kind='kill',repeat=3"):    "go together",

		fault("kind='kill',share=0.1,count=3"):            "not both",
		fault("kind='kill',repeat=3,every='1s',for='2s'"): "shorter than every",
		"duration = '30s'\n" + fault("kind = 'kill'"):     "at is 1m0s",
	} {
		if _, err := scenario.Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
	for want, o := range map[string]scenario.Overrides{
		"--nodes is -1": {Nodes: -1},
		"--duration":    {Duration: -time.Second},
		"not both":      {Nodes: 5, Layout: "x"},
		"missing.txt":   {Layout: "missing.txt"},
	} {
		if _, err := scenario.Load("flood", o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gives %v, want %q", o, err, want)
		}
	}
	if _, err := scenario.Load("flod", scenario.Overrides{}); err == nil || !strings.Contains(err.Error(), "flood") {
		t.Errorf("an unknown name gives %v, without the known ones", err)
	}
}

// FuzzScenario checks that whatever parses reaches another process unchanged.
func FuzzScenario(f *testing.F) {
	for _, name := range scenario.Builtins() {
		text, _ := scenario.Source(name)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		s, err := scenario.Parse(text)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(s)
		if err != nil {
			t.Fatal(err)
		}
		var decoded scenario.Scenario
		if err := json.Unmarshal(encoded, &decoded); err != nil || !reflect.DeepEqual(s, &decoded) {
			t.Fatalf("%+v became %+v, %v", s, decoded, err)
		}
	})
}

func TestFloorMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"[node]\nlate_min_prefixes = true":                                          `line 2: delete the key "node.late_min_prefixes": every node now has the floor`,
		"node.floor = 0":                                                            "node.floor is 0",
		`fault = [{kind = "floor", at = "1m"}]`:                                     `kind "floor" needs floor`,
		`fault = [{kind = "floor", at = "1m", floor = 0.5, share = 0.1}]`:           `share does not apply to kind "floor"`,
		`fault = [{kind = "hide", at = "1m", hidden = 0.5}]`:                        `kind "hide" needs share or count`,
		`fault = [{kind = "hide", at = "1m", hidden = 0.5, count = 1, more = 0.1}]`: "repeat (2 or more) and more go together",
		"asmap = \"m\"\nfault = [{kind = \"floor\", at = \"1m\", floor = 0.5}]":     "drop asmap",
	} {
		if _, err := scenario.Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}
