package sighting

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

// Hosts' lots are evenly spaced, but those who saw a node are a random few of them.
func TestThinningCanMakeAWellSampledNodeLookStarved(t *testing.T) {
	const nodes, hosts, turns, keptPerTurn = 5000, 100, 20, 2
	random := rand.New(rand.NewPCG(1, 2))
	kept := []byte(strings.Repeat(strings.Repeat("-", turns)+"\n", nodes))
	for host := range hosts {
		seen := make(Set, turns*turnSeconds)
		for turn := range turns {
			// About 20 hosts see each node in each turn.
			words := make([]uint64, nodes/64+1)
			for range nodes / 5 {
				node := random.IntN(nodes)
				words[node/64] |= 1 << (node % 64)
			}
			seen.Union(turn*turnSeconds, words)
		}
		for _, at := range seen.Rank(nodes, host, hosts, func(int, int) float64 { return 1 })[:nodes*turns*keptPerTurn/hosts] {
			kept[at%nodes*(turns+1)+at/nodes/turnSeconds] = '+'
		}
	}
	gaps := strings.Count(string(kept), "----")
	knownbug.Shows(t, "k18-thinned-sightings", gaps > 0, "%d waits of 2 minutes are reported", gaps)
}
