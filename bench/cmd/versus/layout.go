package main

import (
	"fmt"
	"math/rand/v2"
	"net/netip"

	"github.com/tessellate/peersample/bench/internal/crowd"
)

const minNodes, maxNodes = 60, 5000

// A layout gives each identity a loopback IP of its own. A tenth of its /16s
// hold four fifths of the identities.
type layout struct {
	seed uint64
	// addrs lists the honest nodes first.
	addrs                     []netip.Addr
	honest                    int
	prefixes, hostilePrefixes int
	// index finds a node by its IP.
	index map[[4]byte]int
}

func newLayout(nodes int, seed uint64) (*layout, error) {
	if nodes < minNodes || nodes > maxNodes {
		return nil, fmt.Errorf("-nodes must be from %d to %d", minNodes, maxNodes)
	}
	l := &layout{seed: seed, honest: nodes / 5, index: map[[4]byte]int{}}
	l.hostilePrefixes = min(25, crowd.Prefixes(l.honest)/9) // loopback has 254 whole /16s to offer
	l.prefixes = 10 * l.hostilePrefixes

	rng := rand.New(rand.NewPCG(seed, 0))
	sizes := append(crowd.Sizes(l.honest, l.prefixes-l.hostilePrefixes, rng), crowd.Sizes(nodes-l.honest, l.hostilePrefixes, rng)...)
	for i, second := range rng.Perm(254)[:l.prefixes] {
		for want := len(l.addrs) + sizes[i]; len(l.addrs) < want; {
			ip := [4]byte{127, byte(1 + second), byte(rng.IntN(256)), byte(1 + rng.IntN(254))}
			if _, taken := l.index[ip]; !taken {
				l.index[ip] = len(l.addrs)
				l.addrs = append(l.addrs, netip.AddrFrom4(ip))
			}
		}
	}
	return l, nil
}

func (l *layout) find(addr netip.Addr) (node int, ok bool) {
	if addr = addr.Unmap(); !addr.Is4() {
		return 0, false
	}
	node, ok = l.index[addr.As4()]
	return node, ok
}
