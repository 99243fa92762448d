package address

import (
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestOwnNameGivesTheAddressThatFits(t *testing.T) {
	a, b, six, none := prefix.V4(0x7f010001, 1), prefix.V4(0x7f020001, 1), prefix.Host{Hi: 0xfd << 56, Port: 1}, prefix.Host{}
	for _, c := range []struct {
		current, observed, want prefix.Host
		family                  prefix.Family
	}{
		{none, none, a, prefix.IPv4},
		{b, none, b, prefix.IPv4},
		{a, b, b, prefix.IPv4},
		{b, a, a, prefix.IPv4},
		{a, six, a, prefix.IPv4},
		{none, a, six, prefix.IPv6},
	} {
		if got := chooseOwn([]prefix.Host{a, six, b}, c.family, c.current, c.observed); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
	if got := chooseOwn([]prefix.Host{a}, prefix.IPv6, six, six); got != none {
		t.Errorf("a name that has lost its IPv6 address gives %v", got)
	}
}
