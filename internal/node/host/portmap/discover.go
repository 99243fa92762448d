package portmap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/jackpal/gateway"
)

// lan is the default gateway, and the host's address that faces it.
type lan struct{ gateway, local netip.Addr }

// finder finds the gateway's services. Tests replace it, so that they ask no real router.
type finder interface {
	lan(listen netip.Addr) (lan, error)
	// protocols lists the ways to find a gateway's service, quickest first.
	protocols() []protocol
}

// protocol returns the services by which a gateway may speak it, likeliest first.
type protocol func(ctx context.Context, at lan, label string) ([]router, error)

// system is the finder of a real host.
type system struct{}

// NAT-PMP takes one datagram, where a UPnP search takes seconds.
func (system) protocols() []protocol { return []protocol{dialNATPMP, searchUPnP} }

func (system) lan(listen netip.Addr) (lan, error) {
	if !listen.IsUnspecified() && (!listen.Is4() || listen.IsLoopback()) {
		return lan{}, fmt.Errorf("a router cannot forward to %v: listen on a wildcard, or on this host's IPv4 address in the LAN", listen)
	}
	hops, err := gateway.DiscoverGateways()
	if err != nil {
		return lan{}, fmt.Errorf("this host has no default IPv4 gateway: %w", err)
	}
	found := lan{local: listen}
	if found.gateway, err = firstRouter(hops); err != nil {
		return lan{}, err
	}
	if listen.IsUnspecified() {
		if found.local, err = facing(found.gateway); err != nil {
			return lan{}, fmt.Errorf("this host has no address that faces its gateway %v: %w", found.gateway, err)
		}
	}
	return found, nil
}

// firstRouter takes the next hops of the default routes. That of PPPoE or a tunnel has none, which shows as 0.0.0.0.
func firstRouter(hops []net.IP) (netip.Addr, error) {
	for _, hop := range hops {
		if router, ok := netip.AddrFromSlice(hop.To4()); ok && !router.IsUnspecified() {
			return router, nil
		}
	}
	return netip.Addr{}, errors.New("this host's default route is a direct link or a tunnel, so it has no router to ask")
}

// facing returns the source address that the system chooses toward a neighbour. It sends nothing.
func facing(neighbour netip.Addr) (netip.Addr, error) {
	const discardPort = 9
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(neighbour, discardPort)))
	if err != nil {
		return netip.Addr{}, err
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), nil
}
