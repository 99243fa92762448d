package census

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/core"
)

// adviceAtFullCaps has all prefixes at providers with a full cap, and a count that is short of their weight by a share.
func adviceAtFullCaps(floor int, short float64) (advised, live int) {
	all, weight := providers{}, float64(floor)/40
	for as := range uint32(50) {
		all[as+1] = &provider{weight: weight, counted: weight * (1 - short)}
	}
	live = round(50 * weight * (1 - short))
	return all.underItsOwnCap(live, core.RightFloor(live)), live
}

func TestASmallShortfallUnderEachCapDoesNotAddUp(t *testing.T) {
	for _, floor := range []int{800, 4000, 12_000} {
		for _, short := range []float64{0.01, 0.02} {
			if got, live := adviceAtFullCaps(floor, short); got < floor*9/10 || got > core.RightFloor(live) {
				t.Errorf("%d prefixes under a floor of %d give %d", live, floor, got)
			}
		}
	}
}

func TestALargerShortfallUnderEachCapAddsUp(t *testing.T) {
	got, live := adviceAtFullCaps(800, 0.04)
	knownbug.Shows(t, "census-still-spirals", got < live/2, "%d prefixes give the floor %d", live, got)
}
