package address

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// route spells a route as the kernel does. Its addresses are only ever classified.
func route(to string, kind byte, gateway bool) []byte {
	p, order := netip.MustParsePrefix(to), binary.NativeEndian
	body := []byte{unix.AF_INET6, byte(p.Bits()), 7: kind, 11: 0}
	if p.Addr().Is4() {
		body[0] = unix.AF_INET
	}
	for attribute, present := range map[uint16]bool{unix.RTA_DST: p.Bits() > 0, unix.RTA_GATEWAY: gateway} {
		if value := p.Addr().AsSlice(); present {
			body = append(order.AppendUint16(order.AppendUint16(body, uint16(4+len(value))), attribute), value...)
		}
	}
	header := order.AppendUint16(order.AppendUint32(nil, uint32(unix.SizeofNlMsghdr+len(body))), unix.RTM_NEWROUTE)
	return slices.Concat(header, make([]byte, 10), body)
}

func TestFamilyWithAnAddressButNoRouteIsNotUsed(t *testing.T) {
	const unicast = unix.RTN_UNICAST
	own := slices.Concat(route("127.0.0.0/8", unix.RTN_LOCAL, false), route("10.0.0.0/8", unicast, true), route("fe80::/64", unicast, false),
		route("ff00::/8", unicast, false), route("3028:b3de::/64", unicast, false), route("3028:b3de::1/128", unix.RTN_LOCAL, false))
	for i, c := range []struct {
		more []byte
		want prefix.Family
	}{
		{nil, 0},
		{route("::/0", unix.RTN_UNREACHABLE, false), 0},
		{route("0.0.0.0/0", unicast, true), prefix.IPv4},
		{route("0.0.0.0/1", unicast, false), prefix.IPv4},
		{route("2000::/3", unicast, false), prefix.IPv6},
		{slices.Concat(route("::/0", unicast, false), route("91.96.0.0/24", unicast, true)), bothFamilies},
	} {
		if got := routedIn(bytes.NewReader(slices.Concat(own, c.more)), bothFamilies); got != c.want {
			t.Errorf("case %d: families %b, want %b", i, got, c.want)
		}
	}
}

func TestFamilyWithARouteButNoAddressIsNotUsed(t *testing.T) {
	var addrs []net.Addr
	for _, c := range []struct {
		added string
		want  prefix.Family
	}{{"127.0.0.1", 0}, {"::1", 0}, {"fe80::1", 0}, {"169.254.1.1", 0}, {"192.168.1.5", prefix.IPv4}, {"3028:b3de::1", bothFamilies}} {
		ip := netip.MustParseAddr(c.added)
		addrs = append(addrs, &net.IPNet{IP: ip.AsSlice(), Mask: net.CIDRMask(8, ip.BitLen())})
		if got := addressed(addrs); got != c.want {
			t.Errorf("%v: families %b, want %b", addrs, got, c.want)
		}
	}
}

func TestAFullRoutingTableIsReadOnlyUpToItsFirstWayOut(t *testing.T) {
	part := func(to string) *bytes.Reader { return bytes.NewReader(route(to, unix.RTN_UNICAST, true)) }
	rest := part("91.96.1.0/24")
	if got := routedIn(io.MultiReader(part("10.0.0.0/8"), part("91.96.0.0/24"), rest), prefix.IPv4); got != prefix.IPv4 || rest.Len() == 0 {
		t.Errorf("families %b, with %d bytes unread", got, rest.Len())
	}
}
