package portmap

import (
	"net"
	"testing"
)

func TestARouteWithoutANextHopIsNoRouter(t *testing.T) {
	if got, err := firstRouter([]net.IP{net.IPv4zero}); err == nil {
		t.Errorf("it takes %v for a router", got)
	}
	if got, err := firstRouter([]net.IP{net.IPv4zero, net.IPv4(192, 168, 1, 1)}); err != nil || got.String() != "192.168.1.1" {
		t.Errorf("beside a tunnel it finds %v, %v", got, err)
	}
}
