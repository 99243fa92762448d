package reach

import (
	"strings"
	"testing"
)

func TestRightFloorIsTheLeastThatHoldsATenthToAnEighth(t *testing.T) {
	for live := 1; live <= 100_000; live++ {
		// A tenth of live is at most an eighth of a floor with 10*floor >= 8*live.
		floor := RightFloor(live)
		if 10*floor < 8*live || 10*(floor-1) >= 8*live {
			t.Fatalf("%d live prefixes get a floor of %d", live, floor)
		}
	}
}

func TestFamilyFloorUnderHalfIsRefused(t *testing.T) {
	for floors, want := range map[Floors]string{
		{All: 600}:                       "",
		{All: 600, IPv4: 300, IPv6: 300}: "",
		{All: 601, IPv4: 300}:            "min-prefixes-ipv4 300: must be at least half of min-prefixes (601)",
		{All: 600, IPv4: 550, IPv6: 50}:  "min-prefixes-ipv6 50: must be at least half",
		{All: 600, IPv6: -1}:             "min-prefixes-ipv6 -1: must not be negative",
		{All: -1}:                        "min-prefixes -1: must not be negative",
	} {
		err := floors.Check()
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gives %v, want %q", floors, err, want)
		}
	}
}
