package driver

import (
	"context"
	"net"
	"net/netip"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// knock pings a host from another port, which shows it that its NAT lets strangers in.
// The core's ration bounds how many are under way.
func (d *Driver) knock(to prefix.Host) {
	d.Go(func(ctx context.Context) {
		ping := wire.NewNetwork(d.network).AppendMarshal(nil, &wire.Packet{Kind: wire.Ping, Host: to})
		answered, err := pingFromNewPort(ctx, d.LocalAddr().Addr(), to.AddrPort(), ping)
		if err != nil {
			d.TransportErrors.Add(1)
		}
		d.Do(func(c *core.Core, now core.Instant) { c.NoteKnock(now, answered) })
	})
}

// pingFromNewPort takes a new one each time, since the reply opens the NAT to the last.
func pingFromNewPort(ctx context.Context, listen netip.Addr, to netip.AddrPort, ping []byte) (answered bool, _ error) {
	var from *net.UDPAddr
	if !listen.IsUnspecified() {
		from = net.UDPAddrFromAddrPort(netip.AddrPortFrom(listen, 0))
	}
	socket, err := net.DialUDP("udp", from, net.UDPAddrFromAddrPort(to))
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, presence.KnockPatience)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	if _, err := socket.Write(ping); err != nil {
		return false, err
	}
	_, err = socket.Read(make([]byte, wire.MaxPacket))
	return err == nil, nil
}
