package check

import (
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/check/timing"
	"github.com/tessellate/peersample/lab/scenario"
)

func TestMergingEqualsJudgingAtOnce(t *testing.T) {
	w, _ := plannedWorld(t, "restart", scenario.Overrides{Nodes: 150}, 1)
	d := newIdeal(w)
	d.tamper = func(node int, _ time.Duration, a *act) { a.hostileShare += float64(node%2) / 10 }
	// Nodes that are all down at once leave the ideal sampler nobody to draw.
	for _, group := range d.honest {
		group[0].up = []Span{{0, Forever}}
	}
	j := New(w)
	var workers sync.WaitGroup
	for node := range w.Nodes {
		workers.Go(func() { d.play(j, node) })
	}
	workers.Wait()
	whole := summarize(t, w, j.Part(0, w.Duration, HostInfo{}))

	var parts []*Part
	for _, host := range []int{2, 0, 1} {
		path := filepath.Join(t.TempDir(), "part.bin")
		if err := d.part(host, 3, 0).WriteFile(path); err != nil {
			t.Fatal(err)
		}
		part, err := ReadPart(path)
		if err != nil {
			t.Fatal(err)
		}
		parts = append(parts, part)
	}
	rebuilt, err := Rebuild(parts[0])
	if err != nil {
		t.Fatal(err)
	}
	merged := summarize(t, rebuilt, append(parts, parts[0])...) // a part given twice counts once
	if whole.Hosts = 3; !reflect.DeepEqual(whole, merged) || whole.ExitStatus() != 1 {
		t.Errorf("at once:\n%s\nmerged:\n%s", printed(whole), printed(merged))
	}
}

func TestMissingHostIsReported(t *testing.T) {
	w := flatWorld(900, 340*sec)
	d := newIdeal(w)
	parts := []*Part{d.part(0, 3, 30), d.part(2, 3, 30)}
	s := summarize(t, w, parts...)
	if s.PromisesHeld || s.ExitStatus() != 2 || !slices.Equal(s.MissingHosts, []int{1}) || !strings.Contains(printed(s), "did not report") {
		t.Error(printed(s))
	}
	w.Doomed = []int{1}
	if s := summarize(t, w, parts...); !s.PromisesHeld || len(s.MissingHosts) != 1 {
		t.Errorf("with the host killed on purpose:\n%s", printed(s))
	}
	other := flatWorld(902, 340*sec)
	if _, err := Summarize(w, parts[0], newIdeal(other).part(1, 3, 3)); err == nil || !strings.Contains(err.Error(), "another run") {
		t.Errorf("a part of another run gave %v", err)
	}
}

func TestCheckpointChangesNothing(t *testing.T) {
	w := flatWorld(900, 340*sec)
	w.Splits, w.Nodes[0].Exposures = []string{"split"}, []Exposure{{Span: Span{320 * sec, 330 * sec}, Cut: true}}
	d, j := newIdeal(w), New(w)
	want := summarize(t, w, d.part(0, 1, 1))
	var early *Part
	d.tamper = func(_ int, t time.Duration, _ *act) {
		if t%(25*sec) == 0 {
			early = j.Part(0, t, HostInfo{})
		}
	}
	d.play(j, 0)
	if got := summarize(t, w, early, j.Part(0, w.Duration, HostInfo{})); !reflect.DeepEqual(got, want) {
		t.Errorf("got\n%s\nwant\n%s", printed(got), printed(want))
	}
	if s := summarize(t, w, early); s.Complete {
		t.Error("a checkpoint alone passes for the whole run")
	}
}

func TestPartOfAThousandHostsIsSmall(t *testing.T) {
	w, _ := plannedWorld(t, "flood", scenario.Overrides{Nodes: 50000, Duration: 10 * time.Minute}, 1000)
	d, j := newIdeal(w), New(w)
	for node := 7; node < len(w.Nodes); node += 1000 {
		d.play(j, node)
	}
	// After the handover it has the sightings of its own nodes. These pack worst if each second is a toss of a coin.
	part := j.Part(0, w.Duration, HostInfo{Index: 7, Count: 1000})
	random := rand.New(rand.NewPCG(1, 2))
	for sec := range j.seen {
		j.seen[sec] = make([]uint64, len(w.Nodes)/64+1)
		for node := 7; node < len(w.Nodes); node += 1000 {
			j.seen[sec][node/64] |= random.Uint64N(2) << (node % 64)
		}
	}
	part.Sightings = j.seen.Encode(len(w.Nodes))
	// Real counters differ at each node, in its start, its heal, a restart and its whole life.
	spent := func() timing.Spent {
		n := func() int64 { return random.Int64N(60_000) }
		return timing.Spent{Age: n(), CPU: n(), User: n(), Kernel: n(), Queued: n(), Disk: n(), Busy: n(), Stolen: n(), Received: n()}
	}
	for i := range part.Rows {
		row := &part.Rows[i]
		row.Lived, row.Life.Stints = spent(), []Stint{{Spent: spent()}, {Spent: spent()}, {Spent: spent()}}
	}
	if size := len(part.File()); size > 50_000 {
		t.Errorf("%d bytes", size)
	} else {
		t.Log(size, "bytes")
	}
}

func TestThirdPartyTrafficAddsUpOverHosts(t *testing.T) {
	w := flatWorld(2, 10*sec)
	var parts []*Part
	for host := range 2 {
		j := New(w)
		for ghost := range 500 {
			j.Node(host).Unowned(prefix.V4(uint32(ghost*2+host), 1), 10)
		}
		for port := range uint16(5) {
			j.Node(host).Unowned(prefix.V4(9<<24, port), 100)
		}
		parts = append(parts, j.Part(0, w.Duration, HostInfo{Index: host, Count: 2}))
	}
	if c := summarize(t, w, parts...).Cost; c.WorstThirdParty != 100 || c.UnownedBytes != 11000 {
		t.Errorf("%v bytes a second to one address, %v in all", c.WorstThirdParty, c.UnownedBytes)
	}
}

func FuzzPart(f *testing.F) {
	w := flatWorld(900, 20*sec)
	whole := newIdeal(w).part(0, 1, 2)
	f.Add(whole.File(), whole.Sightings, whole.ByNode)
	f.Add(whole.File()[:100], []byte{0xff, 0xff, 0xff, 0x7f}, []byte{0x80})
	f.Fuzz(func(_ *testing.T, file, seen, counts []byte) {
		if p, err := decodePart(file); err == nil {
			p.Sightings, p.ByNode = seen, counts
			_, _ = Summarize(w, p) // it may refuse, but not panic
		}
	})
}

// BenchmarkPart times one host's checkpoint in a run of 1,000: the part, for
// which the recorders stand still, and the file, for which they need not.
func BenchmarkPart(b *testing.B) {
	w, _ := plannedWorld(b, "flood", scenario.Overrides{Nodes: 50000, Duration: 10 * time.Minute}, 1000)
	d, j := newIdeal(w), New(w)
	for node := 0; node < len(w.Nodes); node += 1000 {
		d.play(j, node)
	}
	part := j.Part(0, w.Duration, HostInfo{Count: 1000})
	for name, step := range map[string]func(){
		"new":  func() { New(w) },
		"part": func() { j.Part(0, w.Duration, HostInfo{Count: 1000}) },
		"file": func() { part.File() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
		})
	}
}

func TestANodeIsNamedWithItsHost(t *testing.T) {
	r := &run{hostOf: hostsOfNodes([]*Part{{Host: HostInfo{Index: 3, Count: 4, Real: true}, Rows: []Row{{Node: 13}}}})}
	if got := r.whereRan(13); got != " on host 3" {
		t.Errorf("node 13 ran%s", got)
	}
}
