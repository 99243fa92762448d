package reach

import "testing"

func TestRightFloorIsTheLeastThatHoldsATenthToAnEighth(t *testing.T) {
	for live := 1; live <= 100_000; live++ {
		// A tenth of live is at most an eighth of a floor with 10*floor >= 8*live.
		floor := RightFloor(live)
		if 10*floor < 8*live || 10*(floor-1) >= 8*live {
			t.Fatalf("%d live prefixes get a floor of %d", live, floor)
		}
	}
}
