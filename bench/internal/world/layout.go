//go:build linux

package world

import (
	"math/rand/v2"
	"net/netip"
	"os"
	"sync/atomic"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	// Loopback has room for 16,384 prefixes of 22 bits, each with four /24s.
	loopbackBits = 22
	allPrefixes  = 1 << (loopbackBits - 8)
	// Every tenth prefix is hostile, and holds this many identities.
	fakesPerPrefix = 166
	// The hosts of a prefix are spread over so many /24s.
	loopbackSubnets, publicSubnets = 4, 64
)

// slash16s has the upper half of each public prefix, and numberOf is its inverse.
var slash16s, numberOf = scatter()

func scatter() (slash16s []uint16, numberOf map[uint16]int) {
	numberOf = make(map[uint16]int, allPrefixes)
	for _, high := range rand.New(rand.NewPCG(1, 1)).Perm(1 << 16) {
		public := len(slash16s) < allPrefixes
		for third := range uint32(publicSubnets) {
			public = public && prefix.V4(uint32(high)<<16|third<<8|1, 1).Scope() == prefix.Public
		}
		if public {
			numberOf[uint16(high)], slash16s = len(slash16s), append(slash16s, uint16(high))
		}
	}
	return slash16s, numberOf
}

// Layout gives the nodes of a world their addresses.
type Layout struct {
	// Public is for real /16s, which the memory keeps in another table than the /22s
	// of loopback. It needs Isolate.
	Public bool
	Port   uint16
}

// Host returns the nth host of a prefix. Neighbours take turns among its /24s.
func (l Layout) Host(inPrefix, n int) prefix.Host {
	first := uint32(127<<24 | inPrefix<<(32-loopbackBits))
	if l.Public {
		first = uint32(slash16s[inPrefix]) << 16
	}
	return prefix.V4(first|uint32(n%l.subnets()<<8|(1+n/l.subnets())), l.Port)
}

// numberOf is the inverse of Host.
func (l Layout) numberOf(h prefix.Host) int {
	return int(h.Lo>>8&0xff)%l.subnets() + (int(h.Lo&0xff)-1)*l.subnets()
}

// room is how many hosts a prefix can have.
func (l Layout) room() int { return 254 * l.subnets() }

func (l Layout) subnets() int {
	if l.Public {
		return publicSubnets
	}
	return loopbackSubnets
}

func prefixOf(h prefix.Host) int {
	ip := uint32(h.Lo)
	if ip>>24 == 127 {
		return int(ip >> (32 - loopbackBits) % allPrefixes)
	}
	return numberOf[uint16(ip>>16)]
}

func isHostile(inPrefix int) bool { return inPrefix%10 == 9 }

// Hostile reports whether an IP is an attacker's.
func Hostile(ip netip.Addr) bool { return isHostile(prefixOf(prefix.From(netip.AddrPortFrom(ip, 1)))) }

func (w *world) fake() prefix.Host {
	return w.Host(10*w.random.IntN(w.Prefixes/10)+9, w.random.IntN(fakesPerPrefix))
}

// ghost returns an address in a prefix where nobody lives.
func (w *world) ghost() prefix.Host {
	return w.Host(w.Prefixes+w.random.IntN(allPrefixes-1-w.Prefixes), 0)
}

// daemons counts those of this process.
var daemons atomic.Int64

// ownAddress returns one for a daemon, which is alone in the last prefix of its world. Its port is under those
// that the system hands out, and goes by the process, since two benchmarks may share loopback.
func (l Layout) ownAddress() prefix.Host {
	const lowest, ports = 10000, 20000
	l.Port = uint16(lowest + os.Getpid()%ports)
	return l.Host(allPrefixes-1, int(daemons.Add(1))%l.room())
}
