//go:build !portableudp

package udp

import (
	"cmp"
	"net/netip"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tessellate/peersample/internal/node/host/descriptors"
)

const (
	// queueBytes is the buffer asked for each peer: all that a stock Linux grants any socket,
	// so that forging a peer's address is no cheaper a way to fill one.
	queueBytes = 208 << 10
	// queueTries bounds the reads of a queue that end in an error.
	queueTries = 4
	// mostReprieves is how often a queue that is no longer wanted is kept for what waits in it.
	mostReprieves = 2
)

// openQueues counts those of all sockets, since the limit on open files is the process's.
var openQueues atomic.Int64

// peerQueues are sockets on the same port, each connected to one peer. The kernel hands
// a packet to the socket that fits it best, so packets from other addresses can't fill a peer's queue.
type peerQueues struct {
	// peers has the zero address for the queue that Separate makes, which is read like a peer's.
	peers []netip.AddrPort
	// sockets has the socket of each peer. Its Revents is set from Inspect until it is read to its end.
	sockets []unix.PollFd
	// reprieves counts, for each, the calls of Expect since the last that named it.
	reprieves []int
	// last is the queue that was read last.
	last int
	// missing is scratch space for Expect.
	missing map[netip.AddrPort]bool
}

// Expect gives each of these peers a queue of its own, so that its packets are
// kept when all others overflow, and closes the queues of the last call that are
// not named again, once they have been read. Packets in them are sure to be read only after Inspect.
// Each costs a file descriptor. If their share of those is too small, the last peers get none.
func (s *Socket) Expect(peers []netip.AddrPort) (err error) {
	l, share := &s.queues, descriptors.Budget().Queues
	peers = peers[:min(len(peers), share)]
	if l.missing == nil {
		l.missing = map[netip.AddrPort]bool{}
	}
	clear(l.missing)
	for _, peer := range peers {
		l.missing[peer] = true
	}
	kept := 0
	l.findReady()
	for i, peer := range l.peers {
		switch {
		case !peer.IsValid() || l.missing[peer]:
			l.reprieves[kept] = 0
		case l.sockets[i].Revents != 0 && l.reprieves[i] < mostReprieves:
			l.reprieves[kept] = l.reprieves[i] + 1
		default:
			err = cmp.Or(err, closeQueue(l.sockets[i]))
			continue
		}
		delete(l.missing, peer)
		l.peers[kept], l.sockets[kept] = peer, l.sockets[i]
		kept++
	}
	l.peers, l.sockets, l.reprieves = l.peers[:kept], l.sockets[:kept], l.reprieves[:kept]
	for _, peer := range peers {
		if l.missing[peer] && openQueues.Load() < int64(share) {
			delete(l.missing, peer)
			err = cmp.Or(s.openQueue(peer), err)
		}
	}
	return err
}

func (s *Socket) openQueue(peer netip.AddrPort) error {
	fd, err := s.sharePort(queueBytes)
	if err != nil {
		return err
	}
	if err := unix.Connect(fd, s.sockaddr(peer)); err != nil {
		return cmp.Or(os.NewSyscallError("connect", err), unix.Close(fd))
	}
	s.queues.add(peer, fd)
	return nil
}

// sharePort returns one more socket on the port.
func (s *Socket) sharePort(buffer int) (int, error) {
	// The port was bound without this option, so a second daemon still finds it taken.
	if err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return -1, os.NewSyscallError("setsockopt", err)
	}
	fd, err := s.newSocket()
	if err != nil {
		return -1, err
	}
	if err := s.bind(fd, option{unix.SOL_SOCKET, unix.SO_RCVBUF, buffer}, option{unix.SOL_SOCKET, unix.SO_REUSEPORT, 1}); err != nil {
		return -1, cmp.Or(err, unix.Close(fd))
	}
	return fd, nil
}

func (l *peerQueues) add(peer netip.AddrPort, fd int) {
	l.peers, l.sockets = append(l.peers, peer), append(l.sockets, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	l.reprieves = append(l.reprieves, 0)
	openQueues.Add(1)
}

func closeQueue(queue unix.PollFd) error {
	openQueues.Add(-1)
	return unix.Close(int(queue.Fd))
}

func (l *peerQueues) findReady() {
	if len(l.sockets) > 0 {
		var now unix.Timespec
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&l.sockets[0])), uintptr(len(l.sockets)), uintptr(unsafe.Pointer(&now)), 0, 0, 0)
	}
}

func (l *peerQueues) close() (err error) {
	for _, queue := range l.sockets {
		err = cmp.Or(err, closeQueue(queue))
	}
	*l = peerQueues{}
	return err
}

// read fills the first headers from the queues that Inspect found ready, and returns how
// many. It starts after the last one read, so that a peer who keeps its own full holds up no other.
func (l *peerQueues) read(headers []header) (n int) {
	for i := 0; i < len(l.sockets) && n < len(headers); i++ {
		l.last = (l.last + 1) % len(l.sockets)
		queue := &l.sockets[l.last]
		if queue.Revents == 0 {
			continue
		}
		// An ICMP error, which anyone can forge, is reported ahead of the packets that wait.
		for range queueTries {
			count, errno := call(unix.SYS_RECVMMSG, int(queue.Fd), headers[n:])
			n += count
			if errno == 0 || errno == unix.EAGAIN {
				break
			}
		}
		if n < len(headers) {
			queue.Revents = 0
		}
	}
	return n
}
