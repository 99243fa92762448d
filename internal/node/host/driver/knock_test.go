package driver

import (
	"net"
	"net/netip"
	"testing"
)

func TestOnlyANodeWithItsOwnSocketOffersToKnock(t *testing.T) {
	for transport, knocks := range map[Transport]bool{nil: true, new(recorder): false} {
		d, err := Open(transport, netip.MustParseAddrPort("127.0.0.1:0"), nil)
		if err != nil {
			t.Fatal(err)
		}
		if d.knocks != knocks {
			t.Errorf("over %T it offers: %v", transport, d.knocks)
		}
		if err := d.Close(); err != nil {
			t.Error(err)
		}
	}
}

func TestAKnockIsAnsweredOnlyIfAReplyComes(t *testing.T) {
	for _, replies := range []bool{true, false} {
		peer, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
		if err != nil {
			t.Fatal(err)
		}
		defer peer.Close()
		go func() {
			if _, from, err := peer.ReadFromUDPAddrPort(make([]byte, 1)); err == nil && replies {
				_, _ = peer.WriteToUDPAddrPort([]byte{1}, from)
			}
		}()
		at := netip.MustParseAddrPort(peer.LocalAddr().String())
		if answered, err := pingFromNewPort(t.Context(), at.Addr(), at, []byte{1}); answered != replies || err != nil {
			t.Errorf("the peer replies: %v; answered: %v, %v", replies, answered, err)
		}
	}
}
