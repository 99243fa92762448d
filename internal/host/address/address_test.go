package address

import (
	"testing"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

func TestOwnNameGivesTheAddressThatFits(t *testing.T) {
	a, b, six, none := prefix.V4(0x7f010001, 1), prefix.V4(0x7f020001, 1), prefix.Host{Hi: 0xfd << 56, Port: 1}, prefix.Host{}
	for _, c := range []struct {
		current, observed, want prefix.Host
		families                prefix.Family
	}{
		{none, none, a, 0},
		{b, none, b, bothFamilies},
		{a, b, b, bothFamilies},
		{a, six, a, bothFamilies},
		{a, none, six, prefix.IPv6},
		{six, b, b, bothFamilies},
		{six, six, a, bothFamilies},
		{six, none, a, prefix.IPv4},
	} {
		if got := chooseOwn([]prefix.Host{a, six, b}, c.current, c.observed, c.families); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
