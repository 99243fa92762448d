package driver

import (
	"net/netip"
	"testing"
)

func TestOnlyANodeWithItsOwnSocketOffersToKnock(t *testing.T) {
	for transport, knocks := range map[Transport]bool{nil: true, new(recorder): false} {
		d, err := Open(transport, netip.MustParseAddrPort("127.0.0.1:0"), nil)
		if err != nil {
			t.Fatal(err)
		}
		if offers := d.knocks.knocker() != nil; offers != knocks {
			t.Errorf("over %T it offers: %v", transport, offers)
		}
		if err := d.Close(); err != nil {
			t.Error(err)
		}
	}
}
