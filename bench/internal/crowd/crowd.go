// Package crowd spreads nodes over prefixes by a rule fitted to Ethereum's
// nodes. The rule holds up to 50,000 nodes.
package crowd

import (
	"math"
	"math/rand/v2"
	"sort"
)

// Prefixes returns how many /16s so many nodes occupy.
func Prefixes(nodes int) int {
	n := float64(nodes)
	return int(min(0.8*n, 6125*math.Pow(n/17354, 0.55)))
}

// Sizes returns the number of nodes in each prefix, roughly largest first. None is empty.
func Sizes(nodes, prefixes int, rng *rand.Rand) []int {
	sizes := make([]int, prefixes)
	upTo, total := make([]float64, prefixes), 0.0
	for rank := range sizes {
		total += math.Pow(float64(rank+20), -1.2)
		sizes[rank], upTo[rank] = 1, total
	}
	for range nodes - prefixes {
		sizes[sort.SearchFloat64s(upTo, rng.Float64()*total)]++
	}
	return sizes
}
