//go:build !portableudp

package udp

import (
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Prompt gives packets whose second byte is from first to last a queue of their own from
// now on. Those from a peer that is named to Expect still go to that peer's queue.
func (s *Socket) Prompt(first, last byte) (Prompt, error) {
	fd, err := s.addQueue(func(number uint32) []unix.SockFilter {
		return []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 1},
			{Code: unix.BPF_JMP | unix.BPF_JGE, K: uint32(first), Jf: 2},
			{Code: unix.BPF_JMP | unix.BPF_JGT, K: uint32(last), Jt: 1},
			{Code: unix.BPF_RET, K: number},
		}
	})
	if err != nil {
		return nil, err
	}
	q := &promptQueue{file: os.NewFile(uintptr(fd), "prompt queue")}
	q.reader = Socket{fd: fd, local: s.local, inet6: s.inet6, maxSize: s.maxSize}
	q.writer = Socket{fd: s.fd, local: s.local, inet6: s.inet6}
	q.conn, _ = q.file.SyscallConn() // fails only for a nil file
	q.try = q.tryRead
	return q, nil
}

// promptQueue is the one socket on the port that the runtime's poller watches. It writes
// through the port's first socket, since each packet that left this one would wake the poller.
type promptQueue struct {
	file           *os.File
	conn           syscall.RawConn
	reader, writer Socket

	// try is tryRead, bound once so that a wait allocates nothing. The rest are its argument and results.
	try     func(uintptr) bool
	packets []Packet
	count   int
	err     error
}

func (q *promptQueue) WaitBatch(packets []Packet) (int, error) {
	q.packets = packets
	if q.conn.Read(q.try) != nil {
		return 0, net.ErrClosed
	}
	return q.count, q.err
}

func (q *promptQueue) tryRead(uintptr) (done bool) {
	q.count, q.err = q.reader.ReadBatch(q.packets)
	return q.count > 0 || q.err != nil
}

func (q *promptQueue) WriteBatch(packets []Packet) (int, error) { return q.writer.WriteBatch(packets) }

func (q *promptQueue) Close() error { return q.file.Close() }
