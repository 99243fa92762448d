package snowman

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

// The network has 69 prefixes: 21 founders whose validators are away, and 48 joiners.
func TestJoinersLaunchAChainUnderAFloorBelowFourFifths(t *testing.T) {
	for _, floor := range []int{55, 49, 18} {
		s := New(branch())
		new(Joiner).pollAmong(1, s, floor, group{46, nil, 0, 0}, group{1, a, 0, 0})
		tip, _ := s.Tip()
		knownbug.Shows(t, "launch-under-low-floor", tip > 0, "under a floor of %d a joiner without the word takes a first block that nobody calls final", floor)
	}
}
