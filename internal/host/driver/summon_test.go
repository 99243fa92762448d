package driver

import (
	"net"
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

func loopbackPort(t *testing.T) (passingPort, prefix.Host) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return passingPort{socket, wire.NewNetwork("test")}, prefix.From(socket.LocalAddr().(*net.UDPAddr).AddrPort())
}

func TestOnlyAPeerThatSeesTheNodesIPAddressIsSummoned(t *testing.T) {
	port, source := loopbackPort(t)
	astray, astrayHost := loopbackPort(t)
	peer, peerHost := loopbackPort(t)
	at := prefix.V4(11<<24, 7946)
	asked := make(chan []prefix.Host)
	go func() { asked <- port.summon([]prefix.Host{astrayHost, peerHost}, at) }()
	next := func(p passingPort) wire.Packet {
		packet, _ := p.await(func(prefix.Host, *wire.Packet) bool { return true })
		return packet
	}
	astray.send(source, &wire.Packet{Kind: wire.Cookie, Cookie: 1, Nonce: next(astray).Nonce, Host: prefix.V4(12<<24, 9)})
	peer.send(source, &wire.Packet{Kind: wire.Cookie, Cookie: 2, Host: at})
	peer.send(source, &wire.Packet{Kind: wire.Cookie, Cookie: 3, Nonce: next(peer).Nonce, Host: prefix.V4(11<<24, 9)})
	if push := next(peer); push.Kind != wire.Push || push.Flags != wire.Introduce || push.Cookie != 3 || push.Host != at {
		t.Errorf("the peer got %+v", push)
	}
	_ = port.socket.Close()
	if got := <-asked; !slices.Equal(got, []prefix.Host{peerHost}) {
		t.Errorf("it asked %v", got)
	}
}
