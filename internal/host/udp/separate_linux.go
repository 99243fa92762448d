//go:build !portableudp

package udp

import (
	"cmp"
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Separate gives packets of these shapes a queue of their own from now on, so that
// no others can displace them.
func (s *Socket) Separate(shapes ...Shape) error {
	fd, err := s.addQueue(func(number uint32) (rules []unix.SockFilter) {
		for _, shape := range shapes {
			rules = append(rules,
				unix.SockFilter{Code: unix.BPF_LD | unix.BPF_LEN},
				unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: uint32(shape.Size), Jf: 3},
				unix.SockFilter{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 1},
				unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: uint32(shape.Second), Jf: 1},
				unix.SockFilter{Code: unix.BPF_RET, K: number})
		}
		return rules
	})
	if err != nil {
		return err
	}
	s.gauges = append(s.gauges, gauge{fd: fd})
	s.queues.add(netip.AddrPort{}, fd)
	return nil
}

// sorter is the kernel's program that sorts the port's packets. It returns the number
// of a socket on the port, in the order of their binding, or zero if no rule fits.
type sorter struct {
	rules  []unix.SockFilter
	queues uint32
}

// addQueue opens one more socket on the port, and adds the rules that choose it.
// It closes the peers' queues first, which would take up numbers until they close.
func (s *Socket) addQueue(rulesFor func(number uint32) []unix.SockFilter) (int, error) {
	if err := s.Expect(nil); err != nil {
		return -1, err
	}
	fd, err := s.sharePort(bufferBytes)
	if err != nil {
		return -1, err
	}
	number := s.sorter.queues + 1
	rules := slices.Concat(s.sorter.rules, rulesFor(number))
	program := append(rules, unix.SockFilter{Code: unix.BPF_RET, K: 0})
	err = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	if err != nil {
		return -1, cmp.Or(os.NewSyscallError("setsockopt", err), unix.Close(fd))
	}
	s.sorter = sorter{rules: rules, queues: number}
	return fd, nil
}
