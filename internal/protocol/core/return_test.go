package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// The model has no churn, so 28.8% stands for a loss of 28%.
func TestMostOf12000RefuseForOver45SecondsAfterASplitEndsAt72Percent(t *testing.T) {
	t.Parallel()
	const nodes = 7
	late := 0
	for seed := range uint64(nodes) {
		r := newTrial(t, 12_000, *sweepSeed+seed)
		r.settle(r.cfg)
		r.cut(50)
		r.idle(2 * time.Minute)
		r.cut(28.8)
		late += oneIf(r.during(45*time.Second).all == 0)
	}
	knownbug.Shows(t, "slow-return-among-many", late > nodes/2, "%d of %d nodes still refuse", late, nodes)
}
