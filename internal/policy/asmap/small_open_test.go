package asmap

import (
	"net/netip"
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// Each of 64 providers has a quarter of four /16s. There are nodes at twelve of them, in twelve /16s.
func TestTwelveSmallProvidersCountForUnderEightPrefixes(t *testing.T) {
	const floor, nodes, small = 8, 12, 1000
	m := inTen(t, each(0, 256, func(i int) string {
		owner := answer(1 + i)
		return branch(branch(answer(small+i%64), owner), owner)
	}))
	got := prefixes(m, m.Cap(prefix.Rules{}, floor), func(route netip.Prefix, as uint32) bool {
		return as >= small && route.Addr().As4()[1] < nodes
	})
	knownbug.Shows(t, "guests-under-eight", got < floor, "they count for %d", got)
}
