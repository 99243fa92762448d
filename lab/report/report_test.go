package report

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

const markup = `<script>alert("x")</script>`

// writeParts leaves the parts of three hosts, each in a directory of its own.
// Their nodes return peers that they never challenged.
func writeParts(t *testing.T) (root string) {
	s, err := scenario.Load("split", scenario.Overrides{Nodes: 60})
	if err != nil {
		t.Fatal(err)
	}
	s.Name = markup
	p, err := plan.New(s, 3)
	if err != nil {
		t.Fatal(err)
	}
	root = t.TempDir()
	for host := range 3 {
		w := check.FromPlan(p)
		w.Command = markup
		j := check.New(w)
		r := j.Node(host)
		r.Up(0, check.FirstStart)
		for at := time.Second; at < p.Duration; at += time.Second {
			var round []*core.Peer
			for _, n := range p.Nodes[10:30] {
				round = append(round, &core.Peer{Host: n.Addr})
			}
			r.Round(at, round, time.Millisecond)
		}
		dir := filepath.Join(root, fmt.Sprint("host", host))
		if err := os.Mkdir(dir, 0o700); err != nil {
			t.Fatal(err)
		}
		part := j.Part(0, p.Duration, check.HostInfo{Index: host, Count: 3, Real: true, Notes: []string{markup}})
		if err := part.WriteFile(filepath.Join(dir, "part-0.bin")); err != nil {
			t.Fatal(err)
		}
	}
	return root
}

func read(t *testing.T, dir, name string) string {
	b, err := os.ReadFile(filepath.Join(dir, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(b)
}

func TestMergeWritesEverything(t *testing.T) {
	out := filepath.Join(t.TempDir(), "new")
	if _, err := Merge([]string{writeParts(t)}, out); err != nil {
		t.Fatal(err)
	}
	var s check.Summary
	if err := json.Unmarshal([]byte(read(t, out, "summary.json")), &s); err != nil {
		t.Fatal(err)
	}
	if s.Nodes != 60 || s.NodesJudged != 3 || !s.Complete || s.ExitStatus() != 1 || s.CPUPerSample == nil || s.MaxRSSMiB == nil {
		t.Errorf("%+v", s)
	}
	html := read(t, out, "report.html")
	for _, want := range []string{"FAIL verified", "&lt;script&gt;", "how crowded", "Binomial", "Round latency", "cut off"} {
		if !strings.Contains(html, want) {
			t.Errorf("the page lacks %q", want)
		}
	}
	for _, unwanted := range []string{"<script", "src=", "href=", "NaN", "ZgotmplZ", "&lt;nil&gt;", "0xc0"} {
		if strings.Contains(html, unwanted) {
			t.Errorf("the page has %q", unwanted)
		}
	}
	var svg struct {
		XMLName xml.Name `xml:"http://www.w3.org/2000/svg svg"`
		Title   string   `xml:"title"`
	}
	if err := xml.Unmarshal([]byte(read(t, out, "share.svg")), &svg); err != nil || !strings.Contains(svg.Title, "60 nodes") {
		t.Errorf("share.svg: %q, %v", svg.Title, err)
	}
}

func TestDamagedPartIsAMissingHost(t *testing.T) {
	root := writeParts(t)
	if err := os.Truncate(filepath.Join(root, "host1", "part-0.bin"), 300); err != nil {
		t.Fatal(err)
	}
	s, err := Merge([]string{root}, t.TempDir())
	if err != nil || s.Complete || !slices.Equal(s.MissingHosts, []int{1}) || !strings.Contains(strings.Join(s.Notes, ""), "host1") {
		t.Fatalf("%+v, %v", s, err)
	}
}

func TestNothingToMerge(t *testing.T) {
	for dir, want := range map[string]string{t.TempDir(): "no host's result", filepath.Join(t.TempDir(), "absent"): "absent"} {
		if _, err := Merge([]string{dir}, t.TempDir()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", dir, err)
		}
	}
}

func TestRunWithNoSamples(t *testing.T) {
	w := &check.World{Duration: time.Minute, Nodes: make([]check.Node, 1)}
	s, err := check.Summarize(w, check.New(w).Part(0, 0, check.HostInfo{}))
	if err != nil {
		t.Fatal(err)
	}
	out := t.TempDir()
	if err := Write(out, s); err != nil || strings.Count(read(t, out, "report.html"), ">not judged<") != 4 {
		t.Error("not every promise is shown as not judged", err)
	}
}
