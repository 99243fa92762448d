//go:build !portableudp

package udp

import (
	"os"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

// filter has the kernel drop lists whose nonce lacks the tag, and 15 in 16 of the pushes that only announce and whose cookie lacks it.
func filter(fd int) error {
	const payload = 8
	raw, err := bpf.Assemble([]bpf.Instruction{
		bpf.LoadAbsolute{Off: payload + 1, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(wire.Peers), SkipFalse: 2},
		bpf.LoadAbsolute{Off: payload + 17, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: wire.Asked, SkipTrue: 8, SkipFalse: 7},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(wire.Push), SkipFalse: 7},
		bpf.LoadAbsolute{Off: payload + 8, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(wire.Announce), SkipFalse: 5},
		bpf.LoadAbsolute{Off: payload + 9, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: wire.Asked, SkipTrue: 3},
		bpf.LoadExtension{Num: bpf.ExtRand},
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: 15, SkipFalse: 1},
		bpf.RetConstant{Val: 0},
		bpf.RetConstant{Val: 1 << 16},
	})
	if err != nil {
		return err
	}
	program := make([]unix.SockFilter, len(raw))
	for i, r := range raw {
		program[i] = unix.SockFilter{Code: r.Op, Jt: r.Jt, Jf: r.Jf, K: r.K}
	}
	return os.NewSyscallError("setsockopt", unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}))
}

// Filter is for a node's own socket.
func (s *Socket) Filter() error { return filter(s.fd) }
