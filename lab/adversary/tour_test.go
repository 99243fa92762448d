package adversary

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

func TestLiarsTellACrawlEveryKindOfTour(t *testing.T) {
	r := newRig(t, "nodes = 5000\n"+using(scenario.Poison))
	r.run(time.Minute)
	honest := r.honestPrefixes()
	told := map[tourLie]int{}
	for _, hosts := range r.lists(200, longPull) {
		// Nine in ten of the stops are honest.
		size := len(hosts) * 8 / 10
		dead := len(r.dead(hosts))
		live := count(hosts, func(h prefix.Host) bool {
			owner, owned := r.plan.Lookup(h)
			return owned && !owner.Fake() && honest[plan.PrefixOf(h)]
		})
		switch {
		case live > 0 && live < len(hosts)*3/4 && dead+live >= size:
			told[skimmed]++
		case live == 0 && dead >= size:
			told[stuffed]++
		case live == 0 && dead > 0 && dead <= len(hosts)/2:
			told[baited]++
		case live == 0 && dead == 0 && len(hosts) > 0:
			told[ownOnly]++
		}
	}
	for lie := range tourLies {
		if told[lie] < 20 {
			t.Fatalf("by kind of lie, it told %v", told)
		}
	}
}
