package geth_test

import (
	"context"
	"net"
	"net/netip"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// dialer calls from one of the machine's addresses.
type dialer netip.Addr

func (d dialer) Dial(ctx context.Context, n *enode.Node) (net.Conn, error) {
	to, _ := n.TCPEndpoint()
	return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: netip.Addr(d).AsSlice()}}).DialContext(ctx, "tcp", to.String())
}

func address(a, b, c, d int) netip.Addr {
	return netip.AddrFrom4([4]byte{byte(a), byte(b), byte(c), byte(d)})
}

// newServer has one protocol, in which nothing is said. It knows no boot node, and asks no router.
func newServer(t *testing.T, at netip.Addr, maxPeers int) *p2p.Server {
	key, err := crypto.GenerateKey()
	must(t, err)
	idle := p2p.Protocol{Name: "idle", Version: 1, Length: 1, Run: func(_ *p2p.Peer, rw p2p.MsgReadWriter) error {
		_, err := rw.ReadMsg()
		return err
	}}
	return &p2p.Server{Config: p2p.Config{
		PrivateKey: key, MaxPeers: maxPeers, NoDiscovery: true, Protocols: []p2p.Protocol{idle},
		ListenAddr: netip.AddrPortFrom(at, 0).String(), Dialer: dialer(at),
	}}
}
