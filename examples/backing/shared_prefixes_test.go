package backing

import (
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/knownbug"
)

func TestBothSidesOfASplitThroughThePrefixesHaveEnough(t *testing.T) {
	const prefixes, required = 24, 20
	var sides [2]Count
	for side := range sides {
		for number := range prefixes {
			backer := peer(number, time.Second)
			backer.ID = peersample.ID{byte(side), byte(number)}
			sides[side].Add([]peersample.Peer{backer})
		}
	}
	knownbug.Shows(t, "split-through-prefixes", sides[0].Enough(required) && sides[1].Enough(required), "two halves with no node in common each back a choice")
}
