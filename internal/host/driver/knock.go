package driver

import (
	"net"
	"net/netip"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// maxKnocks is more than the core's ration allows at once.
const maxKnocks = 32

// knocks holds the hosts that wait for a ping from another port, which shows them
// that their NAT lets strangers in. It is nil if the node runs on a custom
// Transport, whose addresses may mean nothing to the kernel.
type knocks chan prefix.Host

// knocker returns nil if there can be no knocks, so that the core helps its callers in another way.
func (k knocks) knocker() func(prefix.Host) {
	if k == nil {
		return nil
	}
	return k.add
}

func (k knocks) add(to prefix.Host) {
	select {
	case k <- to:
	default:
	}
}

func (d *Driver) knockWhenAsked() {
	network := wire.NewNetwork(d.network)
	for {
		select {
		case <-d.done.Done():
			return
		case to := <-d.knocks:
			ping := network.AppendMarshal(nil, &wire.Packet{Kind: wire.Ping, Host: to})
			err := knock(d.LocalAddr().Addr(), to.AddrPort(), ping)
			if err != nil {
				d.TransportErrors.Add(1)
			}
		}
	}
}

// knock takes a new port each time, since the reply opens the NAT to the last one.
func knock(from netip.Addr, to netip.AddrPort, ping []byte) error {
	socket, err := net.DialUDP("udp", anyPortOf(from), net.UDPAddrFromAddrPort(to))
	if err != nil {
		return err
	}
	defer socket.Close()
	_, err = socket.Write(ping)
	return err
}

// anyPortOf returns what to bind for another port of the address that the node listens on.
func anyPortOf(listen netip.Addr) *net.UDPAddr {
	if listen.IsUnspecified() {
		return nil
	}
	return net.UDPAddrFromAddrPort(netip.AddrPortFrom(listen, 0))
}
