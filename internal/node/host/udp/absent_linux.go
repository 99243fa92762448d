//go:build !portableudp

package udp

import (
	"encoding/binary"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// Linux keeps packets for a host of its own subnet for seconds while it looks for that host, and charges them to the
// socket. A few hosts that are switched off would fill the send buffer, and then no packet would leave for any peer.

// checkEvery packets take at most a sixth of the buffer that a stock Linux grants.
const checkEvery = 32

// absentees are the hosts to which nothing more is sent for now.
type absentees struct {
	hosts map[netip.Addr]bool
	// unchecked counts the packets since the last look at the buffer.
	unchecked int
}

// has reports whether the kernel is looking for a host, while a quarter of a socket's buffer is taken.
func (a *absentees) has(fd int, host netip.Addr) bool {
	if a.unchecked++; a.unchecked == checkEvery {
		*a = absentees{}
		if memory, _ := readMeminfo(fd); memory[unix.SK_MEMINFO_WMEM_ALLOC] > memory[unix.SK_MEMINFO_SNDBUF]/4 {
			table, _ := syscall.NetlinkRIB(unix.RTM_GETNEIGH, unix.AF_UNSPEC) // without it, all are sent to
			a.hosts = unresolved(table)
		}
	}
	return a.hosts != nil && a.hosts[host]
}

// unresolved returns the hosts that a dump of the kernel's table of neighbours is looking for.
func unresolved(table []byte) map[netip.Addr]bool {
	hosts := map[netip.Addr]bool{}
	messages, _ := syscall.ParseNetlinkMessage(table) // none after an error
	for _, m := range messages {
		// The address is the first attribute.
		var head struct {
			Entry     unix.NdMsg
			Attribute unix.RtAttr
		}
		start, err := binary.Decode(m.Data, binary.NativeEndian, &head)
		end := unix.SizeofNdMsg + int(head.Attribute.Len)
		if err != nil || head.Entry.State != unix.NUD_INCOMPLETE || head.Attribute.Type != unix.NDA_DST || end < start || end > len(m.Data) {
			continue
		}
		if host, ok := netip.AddrFromSlice(m.Data[start:end]); ok {
			hosts[host] = true
		}
	}
	return hosts
}
