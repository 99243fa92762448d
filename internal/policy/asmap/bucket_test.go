package asmap

import (
	"math"
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/quota"
)

// tokenBuckets is the other way to a quota. Each AS earns limit/len(hosts) tokens at each try, and holds four.
// It returns the prefixes that count, and the share of the seats that go to Amazon.
func (n *internet) tokenBuckets(hosts []prefix.Host, limit float64, tries int) (count, amazon float64) {
	type bucket struct{ spent, at float64 }
	buckets, seats := map[uint32]bucket{}, 0.0
	for try := range tries {
		as := n.Lookup(hosts[n.random.IntN(len(hosts))].Addr())
		b := bucket{max(0, buckets[as].spent-(float64(try)-buckets[as].at)*limit/float64(len(hosts))), float64(try)}
		if b.spent <= 3 {
			if b.spent, seats = b.spent+1, seats+1; as == 16509 {
				amazon++
			}
		}
		buckets[as] = b
	}
	return seats / float64(tries) * float64(len(hosts)), amazon / seats
}

func TestTokenBucketsCountFewerHonestPrefixesThanWeights(t *testing.T) {
	n := realInternet(t)
	for _, inRoutes := range []bool{true, false} {
		for _, size := range []int{40, 200, 1000} {
			var weights, buckets, amazon, stand float64
			for range 20 {
				honest := n.place(size, inRoutes)
				floor, count := n.count(honest)
				quiet, _ := n.tokenBuckets(honest, quota.Cap(float64(floor)), 50_000)
				all := slices.Concat(honest, n.spans[16509])
				attacked, share := n.tokenBuckets(all, quota.Cap(float64(floor)), 40*300)
				weights, buckets, amazon, stand = weights+count/20, buckets+quiet/20, amazon+share/20, stand+attacked/float64(len(all))/20
			}
			t.Logf("%d, routes %v: weights %.1f, buckets %.1f (a tenth gets %.1f%%); Amazon gets %.1f%% of 5 minutes at 40 tries a second, of which %.1f%% stand",
				size, inRoutes, weights, buckets, 100*float64(size)/(float64(size)+9*buckets), 100*amazon, 100*stand)
			if buckets >= weights {
				t.Fail()
			}
		}
	}
}

func TestACapFromTheLocalFileSqueezesANetworkThatHasGrown(t *testing.T) {
	n := realInternet(t)
	for _, inRoutes := range []bool{true, false} {
		for _, size := range []int{1000, 10000} {
			honest := n.place(size, inRoutes)
			_, count := n.count(honest)
			stale := n.remember(32, honest).Population()
			tenth := func(count float64) float64 { return math.Round(1000*float64(size)/(float64(size)+9*count)) / 10 }
			t.Logf("%d, routes %v: a tenth gets %v%%, and %v%% under the cap of a first floor of 32", size, inRoutes, tenth(count), tenth(stale))
			if stale >= count {
				t.Fail()
			}
		}
	}
}
