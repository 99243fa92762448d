package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// returnsLate reports whether a node among 12,000 prefixes refuses for 45 s after a long split.
// The model has no churn, so 24.8% stands for a loss of 24%.
func returnsLate(t *testing.T, seed uint64) (r *trial, late bool) {
	r = newTrial(t, 12_000, *sweepSeed+seed)
	r.settle(r.cfg)
	r.cut(50)
	r.idle(2 * time.Minute)
	r.cut(24.8)
	return r, r.during(45*time.Second).all == 0
}

// Lists alone leave 45 to 80 of them out.
func TestNodeRecallsThePrefixesThatItDroppedInASplit(t *testing.T) {
	t.Parallel()
	// A node that is lucky with its proof serves before it has pinged them all.
	short := allowMisses(t, 1)
	for seed := range uint64(5) {
		r, _ := returnsLate(t, seed)
		lacked := 0
		for i := r.hostile + r.blocked; i < r.prefixes; i++ {
			lacked += oneIf(len(r.victim.memory.AppendHosts(nil, r.victim.x.Rules.Of(r.host(i)))) == 0)
		}
		if !short.want(lacked <= 30, "seed %d: it lacks %d live prefixes", seed, lacked) && !r.serving() {
			t.Errorf("seed %d: it still refuses", seed)
		}
	}
}

func TestSomeOf12000RefuseForOver45SecondsAfterASplitEndsAt76Percent(t *testing.T) {
	t.Parallel()
	late := false
	for seed := uint64(0); seed < 40 && !late; seed++ {
		_, late = returnsLate(t, seed)
	}
	knownbug.Shows(t, "slow-return-among-many", late, "a node still refuses: %v", late)
}
