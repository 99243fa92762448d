package peersampletest_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// outsideModule returns a user's module, with the files that the guide shows and any others.
func outsideModule(t *testing.T, files map[string]string) string {
	if testing.Short() {
		t.Skip("builds a module")
	}
	t.Parallel()
	root, err := filepath.Abs("..")
	if err != nil {
		t.Fatal(err)
	}
	read := func(name string) string {
		text, err := os.ReadFile(filepath.Join(root, name))
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	const module = "github.com/tessellate/peersample"
	files["go.mod"] = strings.Replace(read("go.mod"), module, "example.org/rule", 1) + fmt.Sprintf("require %s v0.0.0\nreplace %[1]s => %q\n", module, root)
	files["go.sum"] = read("go.sum")
	for _, block := range regexp.MustCompile("(?s)```\\w+\n(?://|#) (\\S+)\n(.*?)```").FindAllStringSubmatch(read("docs/testing.md"), -1) {
		files[block[1]] = block[2]
	}
	dir := t.TempDir()
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func shell(t *testing.T, dir, command string) (output string, passed bool) {
	cmd := exec.CommandContext(t.Context(), "sh", "-c", command)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	return string(out), err == nil
}

func TestTheGuidesSoundRulePassesWithThirtyLinesOfGlue(t *testing.T) {
	files := map[string]string{}
	if output, passed := shell(t, outsideModule(t, files), "go test -v -run TestSound"); !passed || !strings.Contains(output, "--- PASS: TestSound") {
		t.Error(output)
	}
	if lines := len(regexp.MustCompile(`(?m)^\s*[^\s/#]`).FindAllString(files["snowball_test.go"]+files["split.toml"], -1)); lines > 30 || !strings.Contains(files["split.toml"], "nodes = 200\n") {
		t.Errorf("%d lines of glue, for:\n%s", lines, files["split.toml"])
	}
}

func TestTheGuidesWeakRuleFailsAndIsReplayed(t *testing.T) {
	dir := outsideModule(t, map[string]string{})
	failure := regexp.MustCompile(`map\[blue:\d+ red:\d+\]\n.*history \w+\n\s*replay: (.*)`)
	// The scenario has another seed, so the replay must bring this one.
	output, passed := shell(t, dir, "PEERSAMPLETEST_SEED=2 go test -run TestWeak")
	first := failure.FindStringSubmatch(output)
	if passed || first == nil {
		t.Fatalf("want both colours decided, and a replay:\n%s", output)
	}
	if output, passed = shell(t, dir, first[1]); passed || !strings.Contains(output, first[0]) {
		t.Errorf("after %s\nthe replay gave:\n%s", first[0], output)
	}
}

func TestMistakesFailAUsersTestAndSayWhy(t *testing.T) {
	dir := outsideModule(t, map[string]string{"mistakes_test.go": `package rule
import ("context"; "testing"; "time"; "github.com/tessellate/peersample"; . "github.com/tessellate/peersample/peersampletest")
func run(t *testing.T, scenario string, rule func(context.Context, *Node)) {
	Run(t, Network{Scenario: scenario, Nodes: 12, Duration: 55 * time.Second, Rule: rule, Lie: func(*Node, []byte) []byte { return make([]byte, 2000) }})
}
func TestNoRule(t *testing.T) { run(t, "voting", nil) }
func TestNoScenario(t *testing.T) { run(t, "no.toml", func(context.Context, *Node) {}) }
func TestPanic(t *testing.T) { t.Run("it's (odd)", func(t *testing.T) { run(t, "flood-10", func(context.Context, *Node) { panic("oh") }) }) }
func TestStuck(t *testing.T) { run(t, "flood-10", func(context.Context, *Node) { select {} }) }
func TestDeaf(t *testing.T) { run(t, "flood-10", func(_ context.Context, n *Node) { for { n.Sleep(time.Second) } }) }
func TestLongLie(t *testing.T) {
	run(t, "flood-10", func(ctx context.Context, n *Node) { n.WaitReady(ctx); n.Poll(ctx, peersample.PollRequest{Request: peersample.Request{Count: 20}}) })
}
`})
	for test, want := range map[string]string{
		"NoRule": "and a Rule", "NoScenario": "no such file",
		"Panic": `go test -run '^TestPanic$/^it'\''s_\(odd\)$'`, "Stuck": "of the rule still run", "LongLie": "a lie has 2000 bytes",
		"Deaf": "return when Sleep gives an error",
	} {
		if output, passed := shell(t, dir, "go test -run Test"+test); passed || !strings.Contains(output, want) {
			t.Errorf("%s: want a failure with %q:\n%s", test, want, output)
		}
	}
}

func TestNeitherTheDaemonNorTheLibraryLinksTheLab(t *testing.T) {
	output, passed := shell(t, "..", "go list -deps . ./client ./server ./cmd/peersample")
	if linked := regexp.MustCompile(`(?m)^testing(/.*)?$|peersample/(lab|peersampletest|internal/testnet)\b.*`).FindAllString(output, -1); !passed || linked != nil {
		t.Errorf("they link %v:\n%s", linked, output)
	}
}
