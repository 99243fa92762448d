package testbed

import (
	"math/rand/v2"
	"net/netip"

	"github.com/tessellate/peersample/lab/machine"
)

// Loopback returns the hosts of a run on this machine alone. Each has a random
// loopback address, so that runs at the same time do not compete for ports.
func Loopback(hosts int) []netip.AddrPort {
	list := make([]netip.AddrPort, hosts)
	for i := range list {
		list[i] = netip.AddrPortFrom(machine.RandomLoopback(1+rand.IntN(254)), DefaultPort)
	}
	return list
}
