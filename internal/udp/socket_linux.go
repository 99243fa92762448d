//go:build !portableudp

package udp

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Socket is a bound UDP socket.
type Socket struct {
	fd      int
	local   netip.AddrPort
	inet6   bool
	maxSize int

	in, out batch
	payload []byte // maxSize bytes for each message of in
}

// Listen binds a socket. Either wildcard address serves both IPv4 and IPv6
// where the system has them. Packets read are cut to maxSize bytes.
func Listen(addr netip.AddrPort, maxSize int) (*Socket, error) {
	s := &Socket{fd: -1, local: unmap(addr), maxSize: maxSize}
	if err := s.open(); err != nil {
		_ = s.Close()
		return nil, fmt.Errorf("listen on %s: %w", addr, err)
	}
	return s, nil
}

func (s *Socket) open() error {
	const kind = unix.SOCK_DGRAM | unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC
	ip := s.local.Addr()
	if !ip.IsValid() {
		return errors.New("no IP address")
	}
	var err error
	if s.inet6 = ip.Is6() || ip.IsUnspecified(); s.inet6 {
		s.fd, err = unix.Socket(unix.AF_INET6, kind, 0)
		// A kernel booted without IPv6 can still serve 0.0.0.0.
		s.inet6 = ip.Is6() || !errors.Is(err, unix.EAFNOSUPPORT)
	}
	if !s.inet6 {
		s.fd, err = unix.Socket(unix.AF_INET, kind, 0)
	}
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	if err := s.setOptions(); err != nil {
		return os.NewSyscallError("setsockopt", err)
	}
	return s.bind()
}

func (s *Socket) setOptions() error {
	options := [][3]int{
		{unix.SOL_SOCKET, unix.SO_RCVBUF, bufferBytes},
		{unix.SOL_SOCKET, unix.SO_SNDBUF, bufferBytes},
	}
	switch {
	case s.wildcard() && s.inet6:
		options = append(options,
			[3]int{unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0},
			[3]int{unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1})
	case s.wildcard():
		options = append(options, [3]int{unix.IPPROTO_IP, unix.IP_PKTINFO, 1})
	}
	for _, o := range options {
		if err := unix.SetsockoptInt(s.fd, o[0], o[1], o[2]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Socket) bind() error {
	ip, port := s.local.Addr(), int(s.local.Port())
	var name unix.Sockaddr
	switch {
	case !s.inet6:
		name = &unix.SockaddrInet4{Addr: ip.As4(), Port: port}
	case s.wildcard():
		name = &unix.SockaddrInet6{Port: port}
	default:
		name = &unix.SockaddrInet6{Addr: ip.As16(), Port: port}
	}
	if err := unix.Bind(s.fd, name); err != nil {
		return os.NewSyscallError("bind", err)
	}
	bound, err := unix.Getsockname(s.fd)
	switch bound := bound.(type) {
	case *unix.SockaddrInet4:
		port = bound.Port
	case *unix.SockaddrInet6:
		port = bound.Port
	}
	s.local = netip.AddrPortFrom(ip, uint16(port))
	return os.NewSyscallError("getsockname", err)
}

func (s *Socket) wildcard() bool { return s.local.Addr().IsUnspecified() }

// LocalAddr returns the bound address, with the port that the system chose.
func (s *Socket) LocalAddr() netip.AddrPort { return s.local }

// Capacity returns about how many full-size packets can wait to be read.
func (s *Socket) Capacity() int {
	// The kernel charges for the buffer that a packet came in, whatever its size.
	const charge = 2304
	granted, _ := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF) // zero if closed
	return granted / max(charge, s.maxSize)
}

// ReadBatch fills packets with those that are waiting and returns how many. A
// count below len(packets) means that none is left. Each Data belongs to the
// socket, and is valid until the next call.
func (s *Socket) ReadBatch(packets []Packet) (int, error) {
	if len(packets) == 0 {
		return 0, nil
	}
	if s.in.grow(len(packets)) {
		s.payload = make([]byte, len(packets)*s.maxSize)
		for i := range packets {
			s.in.expect(i, s.payload[i*s.maxSize:][:s.maxSize])
		}
	}
	n, errno := s.call(unix.SYS_RECVMMSG, s.in.headers[:len(packets)])
	if errno == unix.EAGAIN {
		return 0, nil
	} else if errno != 0 {
		return 0, os.NewSyscallError("recvmmsg", errno)
	}
	for i := range n {
		room := s.payload[i*s.maxSize:][:s.maxSize:s.maxSize]
		packets[i] = Packet{Remote: s.in.source(i), Local: s.local, Data: room[:s.in.headers[i].size]}
		if ip, ok := s.in.contacted(i); ok {
			packets[i].Local = netip.AddrPortFrom(ip, s.local.Port())
		}
		s.in.expect(i, room)
	}
	return n, nil
}

// WriteBatch sends packets and returns how many the system took. One that
// cannot be sent is skipped, and the last such failure is the error.
func (s *Socket) WriteBatch(packets []Packet) (sent int, err error) {
	s.out.grow(min(len(packets), maxWrite))
	for len(packets) > 0 {
		n := 0
		for ; n < maxWrite && len(packets) > 0; packets = packets[1:] {
			if p := &packets[0]; s.inet6 || p.Remote.Addr().Is4() {
				s.out.prepare(n, p, s.inet6, s.wildcard())
				n++
			} else {
				err = unix.EAFNOSUPPORT
			}
		}
		for rest := s.out.headers[:n]; len(rest) > 0; {
			took, errno := s.call(unix.SYS_SENDMMSG, rest)
			if errno != 0 {
				err, rest = errno, rest[1:]
				continue
			}
			sent, rest = sent+took, rest[took:]
		}
	}
	return sent, err
}

// maxWrite bounds the headers kept for sending.
const maxWrite = 64

// call bypasses the scheduler's system-call accounting, which is safe because
// the socket never blocks, and which would otherwise wake the runtime's monitor
// thread at every step.
func (s *Socket) call(trap uintptr, headers []header) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(trap, uintptr(s.fd), uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
	return int(n), errno
}

// Close releases the socket.
func (s *Socket) Close() error {
	fd := s.fd
	s.fd = -1
	return os.NewSyscallError("close", unix.Close(fd))
}
