//go:build !portableudp

package udp

import (
	"cmp"
	"errors"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// Separate gives packets of these shapes a queue of their own until Merge, so that
// no others can displace them. The port must have no other queue yet.
func (s *Socket) Separate(shapes ...Shape) error {
	fd, err := s.sharePort(bufferBytes)
	if err != nil {
		return err
	}
	program := sorter(shapes)
	err = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	if err != nil {
		return cmp.Or(os.NewSyscallError("setsockopt", err), unix.Close(fd))
	}
	s.gauges = append(s.gauges, gauge{fd: fd})
	s.queues.add(netip.AddrPort{}, fd)
	return nil
}

// sorter returns the kernel's program that sorts the port's packets. Its result is the
// number of a socket on the port, in the order of their binding.
func sorter(shapes []Shape) (program []unix.SockFilter) {
	const common, separate = 0, 1
	for _, shape := range shapes {
		program = append(program,
			unix.SockFilter{Code: unix.BPF_LD | unix.BPF_LEN},
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGE, K: uint32(shape.Least), Jf: 4},
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGT, K: uint32(shape.Most), Jt: 3},
			unix.SockFilter{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 1},
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: uint32(shape.Second), Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET, K: separate})
	}
	return append(program, unix.SockFilter{Code: unix.BPF_RET, K: common})
}

// Merge closes every queue but the common one, with what waits in them. While the port
// has others, any process of the same user can bind it too.
func (s *Socket) Merge() error {
	s.gauges = s.gauges[:1]
	return errors.Join(s.queues.close(), os.NewSyscallError("setsockopt", unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 0)))
}
