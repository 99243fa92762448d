package address

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

func TestTheUncountedAddressIsOneThatPeersMayCallOnTheInterfaceThatTheyDo(t *testing.T) {
	var host [][]netip.Addr
	for _, list := range []string{
		"127.0.0.1 ::1",
		"192.168.1.2 fe80::2 fd00::2 2a00::3 2a00::2",
		"10.8.0.2 fe80::8", // a VPN
		"11.1.0.2 2a01::2",
	} {
		var addrs []netip.Addr
		for text := range strings.FieldsSeq(list) {
			addrs = append(addrs, netip.MustParseAddr(text))
		}
		host = append(host, addrs)
	}
	at := func(ip string) (h prefix.Host) {
		if ip != "" {
			h = prefix.From(netip.AddrPortFrom(netip.MustParseAddr(ip), 7000))
		}
		return h
	}
	for _, c := range []struct {
		local, want string
		private     bool
	}{
		{"192.168.1.2", "2a00::3", false},
		{"192.168.1.2", "fd00::2", true},
		{"10.8.0.2", "", false},
		{"10.8.0.2", "", true},
		{"127.0.0.1", "", true},
		{"2a01::2", "11.1.0.2", false},
		{"2a00::2", "", false},
		{"11.9.0.2", "", false},
	} {
		if got := beside(at(c.local), &prefix.Rules{Private: c.private}, slices.Values(host)); got != at(c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
