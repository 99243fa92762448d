package testbed

import (
	"bytes"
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

// sizeStep is what datagrams are filled up to a multiple of, so that a flood has few sizes.
const sizeStep = 128

// filler is no letter, and so ends a datagram.
var filler = bytes.Repeat([]byte{0xff}, sizeStep)

// hose sends the attackers' packets to one node after another. Packets of one
// size go down the kernel's stack as one buffer, which is split only at the
// node's socket (UDP_SEGMENT). The node still reads a datagram for each packet,
// so the flood is cheaper to send and costs its victim the same.
type hose struct {
	header
	fd int
	to netip.AddrPort
	// bundles has the datagrams that wait, by their size in steps of sizeStep.
	bundles [maxDatagram/sizeStep + 1][]byte
	control []byte
	// err is the first failure to send.
	err error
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
	size := headerSize + letterSize(len(packet), e.wide())
	class := (size - 1) / sizeStep
	b, full := &h.bundles[class], segmentSize(class)
	*b = append(appendLetter(h.append(*b), e, packet, len(packet)), filler[:full-size]...)
	if len(*b) == maxSegments*full || len(*b) > maxSegmentBytes {
		h.write(class)
	}
}

func segmentSize(class int) int { return min((class+1)*sizeStep, maxDatagram) }

func (h *hose) flush() {
	for class := range h.bundles {
		h.write(class)
	}
}

func (h *hose) write(class int) {
	if len(h.bundles[class]) == 0 {
		return
	}
	var to unix.Sockaddr = &unix.SockaddrInet6{Addr: h.to.Addr().As16(), Port: int(h.to.Port())}
	if h.to.Addr().Is4() {
		to = &unix.SockaddrInet4{Addr: h.to.Addr().As4(), Port: int(h.to.Port())}
	}
	binary.NativeEndian.PutUint16(h.control[unix.CmsgLen(0):], uint16(segmentSize(class)))
	if err := unix.Sendmsg(h.fd, h.bundles[class], h.control, to, 0); err != nil && h.err == nil {
		h.err = os.NewSyscallError("sendmsg", err)
	}
	h.bundles[class] = h.bundles[class][:0]
}

func (h *hose) close() { _ = unix.Close(h.fd) }
