package address

import (
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// routed returns the families in which some route, in any table, leads to the internet.
func routed() prefix.Family {
	dump, _ := syscall.NetlinkRIB(unix.RTM_GETROUTE, unix.AF_UNSPEC) // a failure gives no routes
	return routedIn(dump)
}

func routedIn(dump []byte) (found prefix.Family) {
	messages, _ := syscall.ParseNetlinkMessage(dump)
	for _, m := range messages {
		if m.Header.Type != unix.RTM_NEWROUTE || len(m.Data) < unix.SizeofRtMsg {
			continue
		}
		// These are rtm_family, rtm_dst_len and rtm_type.
		family, bits, kind := m.Data[0], int(m.Data[1]), m.Data[7]
		isIP := family == unix.AF_INET || family == unix.AF_INET6
		delivers := kind == unix.RTN_UNICAST || kind == unix.RTN_LOCAL
		if !isIP || !delivers {
			continue
		}
		to, gateway := netip.IPv6Unspecified(), false
		if family == unix.AF_INET {
			to = netip.IPv4Unspecified()
		}
		attributes, _ := syscall.ParseNetlinkRouteAttr(&m)
		for _, a := range attributes {
			switch a.Attr.Type {
			case unix.RTA_DST:
				to, _ = netip.AddrFromSlice(a.Value)
			case unix.RTA_GATEWAY, unix.RTA_MULTIPATH, unix.RTA_VIA:
				gateway = true
			}
		}
		found |= leadsOut(to, bits, gateway)
	}
	return found
}

// leadsOut returns a route's family, unless the route only covers the host's own
// link, as the one that comes with an address does, or a private range.
func leadsOut(to netip.Addr, bits int, gateway bool) prefix.Family {
	// A route of up to defaultBits stands for a default one: 2000::/3 is all of public IPv6.
	const defaultBits = 3
	host := prefix.From(netip.AddrPortFrom(to, 1))
	wide := bits < new(prefix.Rules).Range(host).Bits()
	if bits <= defaultBits || host.Scope() == prefix.Public && (gateway || wide) {
		return host.Family()
	}
	return 0
}
