package check

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// A due that is too small would pass a node's starving off as chance. In the map, one AS has 20.0.0.0/8.
func TestUnderAMapTheDuesAddUpToAllSamples(t *testing.T) {
	layout := "attacker 40.0.0.0/16 1\n"
	for i := range 120 {
		layout += fmt.Sprintf("honest 30.%[1]d.0.1:7946\nhonest 20.%[1]d.0.1:7946\n", i)
	}
	path := filepath.Join(t.TempDir(), "layout")
	if err := os.WriteFile(path, []byte(layout), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Load("flood-10", scenario.Overrides{Layout: path, ASMap: "../sim/testdata/one-cloud.asmap"})
	if err != nil {
		t.Fatal(err)
	}
	p, err := plan.New(s, 0)
	if err != nil {
		t.Fatal(err)
	}
	w := FromPlan(p)
	shares, live := newCensus(w, newDirectory(w)).shares(time.Minute, bothWays)
	sum := 1.0 // the attacker's
	for _, share := range shares {
		sum += share
	}
	if math.Abs(sum/float64(live)-1) > 0.02 {
		t.Errorf("the nodes are due %.1f parts of %d", sum, live)
	}
}
