package floor

import (
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

func TestNoNewFloorHaltsIPv4OrIsUnderFourFifths(t *testing.T) {
	for ipv4 := core.MinPeers; ipv4 < 120; ipv4++ {
		for ipv6 := 1; ipv6 < 150; ipv6++ {
			for inForce := core.MinPeers; inForce < 300; inForce += 7 {
				live := ipv4 + ipv6
				v := Judge(inForce, live).AmongFamilies(ipv4, ipv6)
				switch {
				case v.Action == Choose:
					if v.Suggested != inForce || 20*ipv6 < live && live > 20 {
						t.Fatalf("%+v", v)
					}
				case v.Suggested > max(ipv4*9/10, core.MinPeers) || 5*v.Suggested < 4*live, v.Action == Keep && inForce > ipv4:
					t.Fatalf("%+v", v)
				}
			}
		}
	}
}
