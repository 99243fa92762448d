package plan_test

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/tessellate/peersample/lab/scenario"
)

// A tenth of all prefixes counts for more than a tenth, since the caps take more from the honest ones.
func TestUnderAMapAttackersHoldACountedTenth(t *testing.T) {
	const realMap = "../../../shared/data/asmap-2025-12-04.dat"
	if _, err := os.Stat(realMap); errors.Is(err, fs.ErrNotExist) {
		t.Skip("the real AS map is not in ../shared/data")
	}
	for _, nodes := range []int{300, 3000} {
		p := build(t, load(t, "flood", scenario.Overrides{Nodes: nodes, ASMap: realMap}), 0)
		hostile, size := float64(p.AttackedPrefixes()), float64(p.Size)
		if p.OverCap() == 0 || hostile-1 > size/10 || hostile+1 < size*0.097 {
			t.Errorf("among %d nodes, attackers hold %v of %v prefixes, and the caps take %d", nodes, hostile, size, p.OverCap())
		}
	}
}
