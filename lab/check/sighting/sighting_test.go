package sighting

import (
	"math/rand/v2"
	"testing"
)

// Each host sees a node that is alone in its prefix about every 12 s, as in a run of 1,000 hosts.
func TestHostsTogetherKeepEveryNodeThatManySaw(t *testing.T) {
	const hosts, nodes, seconds, keptOfEach = 100, 500, 600, 50
	random, merged := rand.New(rand.NewPCG(1, 2)), make(Set, seconds)
	for host := range hosts {
		var positions []int
		for at := random.IntN(24); at < seconds*nodes; at += 1 + random.IntN(23) {
			positions = append(positions, at)
		}
		seen := make(Set, seconds)
		if err := seen.Decode(EncodePositions(positions), nodes); err != nil {
			t.Fatal(err)
		}
		kept := seen.Rank(nodes, host, hosts, func(int, int) float64 { return 1 })[:keptOfEach*nodes/hosts]
		if err := merged.Decode(EncodePositions(kept), nodes); err != nil {
			t.Fatal(err)
		}
	}
	last, longest := make([]int, nodes), 0
	merged.Each(func(sec, node int) { last[node], longest = sec, max(longest, sec-last[node]) })
	if t.Log(longest); longest > 90 {
		t.Errorf("a node seems to have waited %d s", longest)
	}
}
