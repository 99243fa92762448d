package sim

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/check"
)

// The 150 nodes share one subnet's mentions, so only contests by host can reach them all.
func TestNobodyStarvesAmongManyNodesOfOneAddress(t *testing.T) {
	skipUnlessAll(t)
	wantOutcome(t, builtin(t, "testdata/one-address.toml", 0, 6*time.Minute), check.Held)
}
