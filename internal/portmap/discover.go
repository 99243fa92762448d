package portmap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/jackpal/gateway"
)

// discover finds a way to talk to the default gateway. NAT-PMP goes first, since
// it takes one datagram where a UPnP search takes seconds.
func discover(ctx context.Context, listen netip.Addr) (router, error) {
	if !listen.IsUnspecified() && (!listen.Is4() || listen.IsLoopback()) {
		return nil, fmt.Errorf("a router cannot forward to %v: listen on a wildcard, or on this host's IPv4 address in the LAN", listen)
	}
	gw, err := gateway.DiscoverGateway()
	if err != nil {
		return nil, fmt.Errorf("this host has no default IPv4 gateway: %w", err)
	}
	local := net.IP(listen.AsSlice())
	if listen.IsUnspecified() {
		if local, err = gateway.DiscoverInterface(); err != nil {
			return nil, fmt.Errorf("this host has no address that faces its gateway %v: %w", gw, err)
		}
	}
	pmp := newNATPMP(gw, local)
	if _, err := pmp.outside(ctx); err == nil {
		return pmp, nil
	}
	igd, err := searchUPnP(ctx, gw, local)
	if errors.Is(err, errNoUPnP) {
		return nil, fmt.Errorf("the router at %v answers neither NAT-PMP nor UPnP: turn one on there, or forward the ports by hand", gw)
	}
	return igd, err
}
