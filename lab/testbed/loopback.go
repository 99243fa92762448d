package testbed

import (
	"math/rand/v2"
	"net/netip"
)

// Loopback returns the hosts of a run on this machine alone. Each has a random
// loopback address, so that runs at the same time do not compete for ports.
func Loopback(hosts int) []netip.AddrPort {
	list := make([]netip.AddrPort, hosts)
	for i := range list {
		list[i] = netip.AddrPortFrom(randomLoopback(1+rand.IntN(254)), DefaultPort)
	}
	return list
}

// randomLoopback returns an address in 127.second.0.0/16.
func randomLoopback(second int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(second), byte(rand.IntN(256)), byte(1 + rand.IntN(254))})
}
