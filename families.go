package peersample

import (
	"cmp"
	"net"
	"net/netip"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
)

// interfacesEvery is how soon a node notices that its host has gained or lost an
// address family, as it does when it boots before the network is up.
const interfacesEvery = 20 * time.Second

// families returns the address families that a node bound to local can send to,
// and whether they follow the host's interfaces. Without them it would take every
// peer of the other family for a dead one, and the nodes that name it for liars.
func families(local netip.Addr, config *Config) (f prefix.Family, fromInterfaces bool) {
	switch {
	case !local.IsUnspecified():
		return prefix.From(netip.AddrPortFrom(local, 0)).Family(), false
	case config.Transport != nil && local.Is4():
		return prefix.IPv4, false
	case config.Transport != nil || config.Private:
		return prefix.IPv4 | prefix.IPv6, false
	}
	// If the interfaces cannot be listed, the empty list means both families.
	addrs, _ := net.InterfaceAddrs()
	return cmp.Or(routable(addrs), prefix.IPv4|prefix.IPv6), true
}

// followInterfaces keeps the last families while the host is off the network.
func (n *Node) followInterfaces() {
	for last := n.families; ; {
		select {
		case <-time.After(interfacesEvery):
		case <-n.done.Done():
			return
		}
		addrs, _ := net.InterfaceAddrs()
		if f := routable(addrs); f != 0 && f != last {
			last = f
			n.enter()
			n.core.SetFamilies(f)
			n.mu.Unlock()
			n.log.Info("address families changed", "ipv4", f&prefix.IPv4 != 0, "ipv6", f&prefix.IPv6 != 0)
		}
	}
}

// routable returns the families in which a host with these addresses reaches the
// internet. IPv4 gets out through NAT from a private address, and IPv6 as a rule
// does not.
func routable(addrs []net.Addr) prefix.Family {
	var found prefix.Family
	for _, a := range addrs {
		p, err := netip.ParsePrefix(a.String())
		if err != nil {
			continue
		}
		host := prefix.From(netip.AddrPortFrom(p.Addr(), 1))
		if host.Scope() == prefix.Public || host.Is4() && p.Addr().IsGlobalUnicast() {
			found |= host.Family()
		}
	}
	return found
}
