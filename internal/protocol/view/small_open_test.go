package view

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestRoundsOfMixedSizesRepeatTheNodesOfCrowdedPrefixes(t *testing.T) {
	excess := newSmallNetwork(30, 20).sharedOverChance(20, 6, 1)
	knownbug.Shows(t, "mixed-sizes-repeat-nodes", excess > 0.02, "the pairs among 20 rounds share %.1f%% more than chance", 100*excess)
}
