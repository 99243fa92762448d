package policy

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// inSlash16s returns two hosts in each of so many /16s, from one on and a step apart.
func inSlash16s(first, count, step uint32) (hosts []prefix.Host) {
	for i := range count {
		hosts = append(hosts, prefix.V4((first+i*step)<<16|1, 1), prefix.V4((first+i*step)<<16|2, 1))
	}
	return hosts
}

func TestWeightIsTheMeanCountWhateverTheSecret(t *testing.T) {
	hosts := slices.Concat(inSlash16s(20<<8, 30, 1), inSlash16s(30<<8, 10, 1))
	rules := prefix.Rules{Buckets: 20, AS: func(a netip.Addr) uint32 { return map[byte]uint32{20: 7}[a.As4()[0]] }}
	const tries = 500
	want, mean, random := rules.Weigh(slices.Values(hosts)), 0.0, rand.New(rand.NewPCG(1, 2))
	for range tries {
		rules.Secret = keyed.New(random)
		if got := rules.Weigh(slices.Values(hosts)); math.Abs(got-want) > 1e-9 {
			t.Fatalf("they weigh %v under one secret, and %v under another", want, got)
		}
		keys := map[prefix.Key]bool{}
		for _, h := range hosts {
			keys[rules.Of(h)] = true
		}
		mean += float64(len(keys)) / tries
	}
	if math.Abs(mean-want) > 0.3 {
		t.Errorf("they weigh %v, and make %v prefixes on average", want, mean)
	}
}

func TestWithoutAMapFourRangesOfOneCloudCountAsManyPrefixes(t *testing.T) {
	honest, rented := inSlash16s(30<<8, 1000, 16), inSlash16s(20<<8, 256, 1)
	share := new(prefix.Rules).Weigh(slices.Values(rented)) / new(prefix.Rules).Weigh(slices.Values(slices.Concat(honest, rented)))
	knownbug.Shows(t, "k6-one-cloud", share > 0.15, "four /10s have %.0f%% of the prefixes", 100*share)
}

// Half of the network is in one cloud. The attackers' /16s are all outside it.
func TestAMapRaisesTheShareOfATenthOfTheRanges(t *testing.T) {
	cloud, others, rented := inSlash16s(20<<8, 500, 1), inSlash16s(30<<8, 400, 16), inSlash16s(90<<8, 100, 16)
	rules := prefix.Rules{Buckets: 10, AS: func(a netip.Addr) uint32 { return map[byte]uint32{20: 7, 21: 7}[a.As4()[0]] }}
	share := rules.Weigh(slices.Values(rented)) / rules.Weigh(slices.Values(slices.Concat(cloud, others, rented)))
	knownbug.Shows(t, "map-raises-other-shares", share > 0.15, "a tenth of the /16s has %.0f%% of the prefixes", 100*share)
}

// A node sees the same hosts whether the cloud's tenants are honest, or are one attacker.
func TestNoCapIsFairBothToACloudAndAgainstIt(t *testing.T) {
	cloud, others, rented := inSlash16s(20<<8, 500, 1), inSlash16s(30<<8, 400, 16), inSlash16s(90<<8, 100, 16)
	rules := prefix.Rules{AS: func(a netip.Addr) uint32 { return map[byte]uint32{20: 7, 21: 7}[a.As4()[0]] }}
	best := 1.0
	for rules.Buckets = 1; rules.Buckets <= 500; rules.Buckets++ {
		worse := max(rules.Weigh(slices.Values(rented)), rules.Weigh(slices.Values(cloud)))
		best = min(best, worse/rules.Weigh(slices.Values(slices.Concat(cloud, others, rented))))
	}
	if math.Abs(best-1.0/6) > 0.002 {
		t.Errorf("the best cap leaves one of the two attackers %.1f%%", 100*best)
	}
}

// The cap is raised until the map takes no more than a third of the count. Whoever rents enough of the cloud raises it.
func TestRaisingTheCapGivesALargeCloudBackToItsRenter(t *testing.T) {
	rules := prefix.Rules{AS: func(a netip.Addr) uint32 { return map[bool]uint32{true: 7}[a.As4()[0] < 40] }}
	for _, c := range []struct {
		cloud, others uint32
		least         float64
	}{{500, 500, 0.25}, {128, 120, 0.27}, {2875, 1000, 0.61}} {
		cloud, all := inSlash16s(20<<8, c.cloud, 1), float64(c.cloud+c.others)
		weight := 0.0
		for rules.Buckets = 1; 3*(weight+float64(c.others)) < 2*all; rules.Buckets += 1 + rules.Buckets/50 {
			weight = rules.Weigh(slices.Values(cloud))
		}
		if share := weight / (weight + float64(c.others)); share < c.least || share > c.least+0.01 {
			t.Errorf("%+v: the cloud has %.1f%%", c, 100*share)
		}
	}
}
