package census

import (
	"testing"

	"github.com/tessellate/peersample/internal/protocol/core"
)

// All prefixes are at providers with a full cap, and the count is a little short of their weight.
func TestASmallShortfallUnderEachCapDoesNotAddUp(t *testing.T) {
	for _, floor := range []int{800, 4000, 12_000} {
		for _, short := range []float64{0.01, 0.02} {
			all, weight := providers{}, float64(floor)/40
			for as := range uint32(50) {
				all[as+1] = &provider{weight: weight, counted: weight * (1 - short)}
			}
			live := round(50 * weight * (1 - short))
			if got := all.underItsOwnCap(live, core.RightFloor(live)); got < floor*9/10 || got > core.RightFloor(live) {
				t.Errorf("%d prefixes under a floor of %d give %d", live, floor, got)
			}
		}
	}
}
