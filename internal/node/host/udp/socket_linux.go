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

	queues peerQueues
	gauges []gauge
	absent absentees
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

func (s *Socket) open() (err error) {
	ip := s.local.Addr()
	if !ip.IsValid() {
		return errors.New("no IP address")
	}
	s.inet6 = ip.Is6() || ip.IsUnspecified()
	// A kernel booted without IPv6 can still serve 0.0.0.0.
	s.fd, err = s.newSocket()
	if ip.IsUnspecified() && errors.Is(err, unix.EAFNOSUPPORT) {
		ip = netip.IPv4Unspecified()
		s.inet6, s.local = false, netip.AddrPortFrom(ip, s.local.Port())
		s.fd, err = s.newSocket()
	}
	if err != nil {
		return err
	}
	if err := s.bind(s.fd, option{unix.SOL_SOCKET, unix.SO_RCVBUF, bufferBytes}, option{unix.SOL_SOCKET, unix.SO_SNDBUF, bufferBytes}); err != nil {
		return err
	}
	s.gauges = []gauge{{fd: s.fd}}
	bound, err := unix.Getsockname(s.fd)
	switch bound := bound.(type) {
	case *unix.SockaddrInet4:
		s.local = netip.AddrPortFrom(ip, uint16(bound.Port))
	case *unix.SockaddrInet6:
		s.local = netip.AddrPortFrom(ip, uint16(bound.Port))
	}
	return os.NewSyscallError("getsockname", err)
}

func (s *Socket) newSocket() (int, error) {
	family := unix.AF_INET
	if s.inet6 {
		family = unix.AF_INET6
	}
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	return fd, os.NewSyscallError("socket", err)
}

type option struct{ level, name, value int }

// bind sets a new socket's options, and gives it the local address.
func (s *Socket) bind(fd int, options ...option) error {
	local := s.local
	switch {
	case s.wildcard() && s.inet6:
		local = netip.AddrPortFrom(netip.IPv6Unspecified(), local.Port())
		options = append(options, option{unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0}, option{unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1})
	case s.wildcard():
		options = append(options, option{unix.IPPROTO_IP, unix.IP_PKTINFO, 1})
	}
	for _, o := range options {
		if err := unix.SetsockoptInt(fd, o.level, o.name, o.value); err != nil {
			return os.NewSyscallError("setsockopt", err)
		}
	}
	return os.NewSyscallError("bind", unix.Bind(fd, s.sockaddr(local)))
}

// sockaddr spells an address so that the kernel refuses it, if it is of the wrong family.
func (s *Socket) sockaddr(a netip.AddrPort) unix.Sockaddr {
	if s.inet6 || a.Addr().Is6() {
		return &unix.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
	}
	return &unix.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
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
func (s *Socket) ReadBatch(packets []Packet) (n int, err error) {
	if len(packets) == 0 {
		return 0, nil
	}
	if s.in.grow(len(packets)) {
		s.payload = make([]byte, len(packets)*s.maxSize)
		for i := range packets {
			s.in.expect(i, s.payload[i*s.maxSize:][:s.maxSize])
		}
	}
	// The peers' queues and the common queue each get half of a batch, and what the other leaves.
	headers := s.in.headers[:len(packets)]
	n = s.queues.read(headers[:len(headers)/2])
	count, errno := call(unix.SYS_RECVMMSG, s.fd, headers[n:])
	n += count
	if errno != 0 && errno != unix.EAGAIN {
		err = os.NewSyscallError("recvmmsg", errno)
	}
	n += s.queues.read(headers[n:])
	for i := range n {
		room := s.payload[i*s.maxSize:][:s.maxSize:s.maxSize]
		packets[i] = Packet{Remote: s.in.source(i), Local: s.local, Data: room[:s.in.headers[i].size]}
		if ip, ok := s.in.contacted(i); ok {
			packets[i].Local = netip.AddrPortFrom(ip, s.local.Port())
		}
		s.in.expect(i, room)
	}
	return n, err
}

// WriteBatch sends packets and returns how many the system took. One that
// cannot be sent is skipped, and the last such failure is the error.
func (s *Socket) WriteBatch(packets []Packet) (sent int, err error) {
	s.out.grow(min(len(packets), maxWrite))
	for len(packets) > 0 {
		n := 0
		for ; n < maxWrite && len(packets) > 0; packets = packets[1:] {
			switch p := &packets[0]; {
			case !s.inet6 && !p.Remote.Addr().Is4():
				err = unix.EAFNOSUPPORT
			case s.absent.has(s.fd, p.Remote.Addr()):
				err = unix.EHOSTUNREACH
			default:
				s.out.prepare(n, p, s.inet6, s.wildcard())
				n++
			}
		}
		for rest := s.out.headers[:n]; len(rest) > 0; {
			if took, errno := call(unix.SYS_SENDMMSG, s.fd, rest); errno == 0 {
				sent, rest = sent+took, rest[took:]
			} else {
				err, rest = errno, rest[1:]
			}
		}
	}
	return sent, err
}

// maxWrite bounds the headers kept for sending.
const maxWrite = 64

// call bypasses the scheduler's system-call accounting, which is safe because
// the socket never blocks, and which would otherwise wake the runtime's monitor
// thread at every step.
func call(trap uintptr, fd int, headers []header) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(trap, uintptr(fd), uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
	return max(int(n), 0), errno
}

// Close releases the socket.
func (s *Socket) Close() error {
	fd := s.fd
	s.fd, s.gauges = -1, nil
	return os.NewSyscallError("close", errors.Join(s.queues.close(), unix.Close(fd)))
}
