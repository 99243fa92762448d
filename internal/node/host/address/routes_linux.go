package address

import (
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// routed returns those of some families in which a route, in any table, leads to the internet.
func routed(among prefix.Family) (found prefix.Family) {
	for family, number := range map[prefix.Family]byte{prefix.IPv4: unix.AF_INET, prefix.IPv6: unix.AF_INET6} {
		if among&family == 0 {
			continue
		}
		if dump, err := dumpRoutes(number); err == nil { // a failure gives no routes
			found |= routedIn(dump, family)
			dump.Close()
		}
	}
	return found
}

// dumpRoutes asks for a family's routes. Each read gives some whole messages.
func dumpRoutes(family byte) (io.ReadCloser, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(fd), "netlink")
	request := struct {
		unix.NlMsghdr
		Route unix.RtMsg
	}{unix.NlMsghdr{Len: unix.SizeofNlMsghdr + unix.SizeofRtMsg, Type: unix.RTM_GETROUTE, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}, unix.RtMsg{Family: family}}
	if err := binary.Write(socket, binary.NativeEndian, request); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// routedIn reads a dump only until it has found the wanted families: a router has a million routes.
func routedIn(dump io.Reader, wanted prefix.Family) (found prefix.Family) {
	part := make([]byte, 32<<10) // the most that the kernel sends at once
	for ended := false; !ended && found != wanted; {
		n, err := dump.Read(part)
		more, last := routedInPart(part[:n])
		found, ended = found|more&wanted, last || err != nil
	}
	return found
}

func routedInPart(part []byte) (found prefix.Family, last bool) {
	messages, _ := syscall.ParseNetlinkMessage(part)
	for _, m := range messages {
		last = m.Header.Type == unix.NLMSG_DONE || m.Header.Type == unix.NLMSG_ERROR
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
	return found, last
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
