//go:build !portableudp

package udp

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// header is the kernel's struct mmsghdr.
type header struct {
	unix.Msghdr
	size uint32
}

// message is what a header points to. Each field has room for either family.
type message struct {
	payload unix.Iovec
	name    unix.RawSockaddrInet6
	control struct {
		unix.Cmsghdr
		info unix.Inet6Pktinfo
	}
}

func (m *message) name4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&m.name))
}

func (m *message) info4() *unix.Inet4Pktinfo {
	return (*unix.Inet4Pktinfo)(unsafe.Pointer(&m.control.info))
}

// port is in network byte order, at the same offset in both families.
func (m *message) port() []byte { return (*[2]byte)(unsafe.Pointer(&m.name.Port))[:] }

// batch is the argument of recvmmsg or sendmmsg, kept from call to call.
type batch struct {
	headers  []header
	messages []message
}

// grow makes room for n messages and reports whether it had to start afresh.
func (b *batch) grow(n int) bool {
	if n <= len(b.headers) {
		return false
	}
	b.headers, b.messages = make([]header, n), make([]message, n)
	for i := range b.headers {
		h, m := &b.headers[i], &b.messages[i]
		h.Name = (*byte)(unsafe.Pointer(&m.name))
		h.Control = (*byte)(unsafe.Pointer(&m.control))
		h.Iov = &m.payload
		h.SetIovlen(1)
	}
	return true
}

func (b *batch) setPayload(i int, data []byte) {
	b.messages[i].payload.Base = unsafe.SliceData(data)
	b.messages[i].payload.SetLen(len(data))
}

// expect readies message i to be received into room.
func (b *batch) expect(i int, room []byte) {
	b.setPayload(i, room)
	b.headers[i].Namelen = unix.SizeofSockaddrInet6
	b.headers[i].SetControllen(int(unsafe.Sizeof(b.messages[i].control)))
}

// source returns who sent message i.
func (b *batch) source(i int) netip.AddrPort {
	m := &b.messages[i]
	port := binary.BigEndian.Uint16(m.port())
	if m.name.Family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4(m.name4().Addr), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(m.name.Addr).Unmap(), port)
}

// contacted returns the address that message i was sent to, which the kernel
// reports only to a wildcard socket.
func (b *batch) contacted(i int) (netip.Addr, bool) {
	m := &b.messages[i]
	switch {
	case b.headers[i].Controllen == 0:
		return netip.Addr{}, false
	case m.control.Level == unix.IPPROTO_IP:
		return netip.AddrFrom4(m.info4().Addr), true
	default:
		return netip.AddrFrom16(m.control.info.Addr).Unmap(), true
	}
}

// prepare makes message i send p. Only a wildcard socket has a choice of source.
func (b *batch) prepare(i int, p *Packet, inet6, wildcard bool) {
	h, m := &b.headers[i], &b.messages[i]
	b.setPayload(i, p.Data)
	if inet6 {
		m.name = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: p.Remote.Addr().As16()}
		h.Namelen = unix.SizeofSockaddrInet6
	} else {
		*m.name4() = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: p.Remote.Addr().As4()}
		h.Namelen = unix.SizeofSockaddrInet4
	}
	binary.BigEndian.PutUint16(m.port(), p.Remote.Port())

	from, size := p.Local.Addr(), 0
	switch {
	case !wildcard || !from.IsValid() || from.IsUnspecified() || from.Is4() != p.Remote.Addr().Is4():
		h.SetControllen(0)
		return
	case inet6:
		m.control.Level, m.control.Type = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO
		m.control.info, size = unix.Inet6Pktinfo{Addr: from.As16()}, unix.SizeofInet6Pktinfo
	default:
		m.control.Level, m.control.Type = unix.IPPROTO_IP, unix.IP_PKTINFO
		*m.info4(), size = unix.Inet4Pktinfo{Spec_dst: from.As4()}, unix.SizeofInet4Pktinfo
	}
	m.control.SetLen(unix.CmsgLen(size))
	h.SetControllen(unix.CmsgSpace(size))
}
