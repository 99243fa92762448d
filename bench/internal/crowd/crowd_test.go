package crowd

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCrowdsAreAsSkewedAsTheRuleSays(t *testing.T) {
	sizes := Sizes(50000, Prefixes(50000), rand.New(rand.NewPCG(1, 0)))
	alone := 0
	for _, size := range sizes {
		if size == 1 {
			alone++
		}
	}
	if n, most := len(sizes), slices.Max(sizes); n < 10800 || n > 11200 || most < 480 || most > 620 || alone < n*42/100 || alone > n*48/100 {
		t.Errorf("%d prefixes, %d with one node, the largest with %d; want about 11000, 45%% and 550", n, alone, most)
	}
}
