package testbed

import (
	"encoding/binary"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel's limits on one segmented send.
const (
	maxSegments     = 64
	maxSegmentBytes = 60_000
)

// hose sends the attackers' packets to one node after another. Packets of one
// size go down the kernel's stack as one buffer, which is split only at the
// node's socket (UDP_SEGMENT). The node still reads a datagram for each packet,
// so the flood is cheaper to send and costs its victim the same.
type hose struct {
	header
	fd      int
	to      netip.AddrPort
	bundles [8]bundle
	control []byte
	// err is the first failure to send.
	err error
}

// bundle holds datagrams of one size.
type bundle struct {
	size int
	data []byte
}

func newHose(family netip.Addr, mark uint32) (*hose, error) {
	domain := unix.AF_INET6
	if family.Is4() {
		domain = unix.AF_INET
	}
	fd, err := unix.Socket(domain, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	h := &hose{header: header{mark: mark, host: noHost}, fd: fd, control: make([]byte, unix.CmsgSpace(2))}
	control := (*unix.Cmsghdr)(unsafe.Pointer(&h.control[0]))
	control.Level, control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	control.SetLen(unix.CmsgLen(2))
	return h, os.NewSyscallError("socket", err)
}

// aim chooses the real socket, on this machine, for the packets that follow.
func (h *hose) aim(via netip.AddrPort) {
	if via != h.to {
		h.flush()
		h.to = via
	}
}

// send queues a packet in a datagram of its own.
func (h *hose) send(e *envelope, packet []byte) {
	b := h.bundleFor(headerSize + letterSize(len(packet), e.wide()))
	b.data = appendLetter(h.append(b.data), e, packet, len(packet))
	h.writeIfFull(b)
}

func (h *hose) writeIfFull(b *bundle) {
	if len(b.data) == maxSegments*b.size || len(b.data) > maxSegmentBytes {
		h.write(b)
	}
}

// bundleFor returns the bundle of that size, or else frees the emptiest for it.
func (h *hose) bundleFor(size int) *bundle {
	emptiest := &h.bundles[0]
	for i := range h.bundles {
		b := &h.bundles[i]
		if b.size == size {
			return b
		}
		if len(b.data)*emptiest.size < len(emptiest.data)*b.size || b.size == 0 {
			emptiest = b
		}
	}
	h.write(emptiest)
	emptiest.size = size
	return emptiest
}

func (h *hose) flush() {
	for i := range h.bundles {
		h.write(&h.bundles[i])
	}
}

func (h *hose) write(b *bundle) {
	if len(b.data) == 0 {
		return
	}
	var to unix.Sockaddr = &unix.SockaddrInet6{Addr: h.to.Addr().As16(), Port: int(h.to.Port())}
	if h.to.Addr().Is4() {
		to = &unix.SockaddrInet4{Addr: h.to.Addr().As4(), Port: int(h.to.Port())}
	}
	binary.NativeEndian.PutUint16(h.control[unix.CmsgLen(0):], uint16(b.size))
	if err := unix.Sendmsg(h.fd, b.data, h.control, to, 0); err != nil && h.err == nil {
		h.err = os.NewSyscallError("sendmsg", err)
	}
	b.data = b.data[:0]
}

func (h *hose) close() { _ = unix.Close(h.fd) }
