package view

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestRoundsOfMixedSizesRepeatTheNodesOfSharedPrefixes(t *testing.T) {
	excess := newSmallNetwork(36, 4).sharedOverChance(20, 6, 1)
	knownbug.Shows(t, "mixed-sizes-repeat-nodes", excess > 0.02, "the pairs among 20 rounds share %.1f%% more than chance", 100*excess)
}
