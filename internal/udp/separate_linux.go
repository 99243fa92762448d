//go:build !portableudp

package udp

import (
	"cmp"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// Separate gives packets of these shapes a queue of their own from now on, so that
// no others can displace them. Call it at most once, and before Expect.
func (s *Socket) Separate(shapes ...Shape) error {
	fd, err := s.sharePort(bufferBytes)
	if err != nil {
		return err
	}
	// The program returns the number of a socket on the port, in the order of their binding.
	var program []unix.SockFilter
	for _, shape := range shapes {
		program = append(program,
			unix.SockFilter{Code: unix.BPF_LD | unix.BPF_LEN},
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: uint32(shape.Size), Jf: 3},
			unix.SockFilter{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 1},
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: uint32(shape.Second), Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET, K: 1})
	}
	program = append(program, unix.SockFilter{Code: unix.BPF_RET, K: 0})
	err = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	if err != nil {
		return cmp.Or(os.NewSyscallError("setsockopt", err), unix.Close(fd))
	}
	s.gauges = append(s.gauges, gauge{fd: fd})
	s.queues.add(netip.AddrPort{}, fd)
	return nil
}
