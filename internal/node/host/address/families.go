package address

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	bothFamilies = prefix.IPv4 | prefix.IPv6
	// routesEvery is how soon a node notices that its host has gained or lost an
	// address family, as it does when it boots before the network is up.
	routesEvery = 10 * time.Second
)

// Families returns the address families that a node bound to local can send to,
// and whether they follow the host's routes. Whether peers reply is for the core to judge.
func Families(local netip.Addr, customTransport, private bool) (f prefix.Family, followsRoutes bool) {
	switch {
	case !local.IsUnspecified():
		return prefix.From(netip.AddrPortFrom(local, 0)).Family(), false
	case customTransport && local.Is4():
		return prefix.IPv4, false
	case customTransport || private:
		return bothFamilies, false
	}
	return cmp.Or(hostFamilies(), bothFamilies), true
}

// FollowRoutes keeps the last families while the host is off the network.
func (p *Proposer) FollowRoutes(ctx context.Context, last prefix.Family) {
	for {
		select {
		case <-time.After(routesEvery):
		case <-ctx.Done():
			return
		}
		if f := hostFamilies(); f != 0 && f != last {
			last = f
			p.Driver.Do(func(c *core.Core, _ core.Instant) { c.SetFamilies(f) })
			p.Log.Info("address families changed", "ipv4", f&prefix.IPv4 != 0, "ipv6", f&prefix.IPv6 != 0)
		}
	}
}

// hostFamilies returns those in which the host has both an address and a route. It is
// zero if they cannot be listed.
func hostFamilies() prefix.Family {
	addrs, _ := net.InterfaceAddrs()
	return routed(addressed(addrs))
}

// addressed counts private addresses too, since they may get out through a NAT.
func addressed(addrs []net.Addr) (found prefix.Family) {
	for _, a := range addrs {
		if p, err := netip.ParsePrefix(a.String()); err == nil && p.Addr().IsGlobalUnicast() {
			found |= prefix.From(netip.AddrPortFrom(p.Addr(), 1)).Family()
		}
	}
	return found
}
