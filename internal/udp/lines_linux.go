//go:build !portableudp

package udp

import (
	"cmp"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// lineBytes is the buffer asked for a line: all that a stock Linux grants any socket,
	// so that forging a peer's address is no cheaper a way to fill one.
	lineBytes = 208 << 10
	// lineTries bounds the reads of a line that end in an error.
	lineTries = 4
)

// lines are sockets on the same port, each connected to one peer. The kernel hands
// a packet to the socket that fits it best, so packets from other addresses can't fill a line.
type lines struct {
	peers []netip.AddrPort
	// polls has the socket of each peer. Its Revents is set from Poll until it is read to its end.
	polls []unix.PollFd
	// turn is the line that was read last.
	turn int
	// missing is scratch space for Expect.
	missing map[netip.AddrPort]bool
}

// Expect gives each of these peers a queue of its own, so that its packets are
// kept when all others overflow, and closes the queues of the last call that are
// not named again. Each costs a file descriptor. Packets in them are read only after Poll.
func (s *Socket) Expect(peers []netip.AddrPort) (err error) {
	l := &s.lines
	if l.missing == nil {
		l.missing = map[netip.AddrPort]bool{}
	}
	clear(l.missing)
	for _, peer := range peers {
		l.missing[peer] = true
	}
	kept := 0
	for i, peer := range l.peers {
		if !l.missing[peer] {
			err = cmp.Or(err, unix.Close(int(l.polls[i].Fd)))
			continue
		}
		delete(l.missing, peer)
		l.peers[kept], l.polls[kept] = peer, l.polls[i]
		kept++
	}
	l.peers, l.polls = l.peers[:kept], l.polls[:kept]
	for peer := range l.missing {
		err = cmp.Or(s.openLine(peer), err)
	}
	return err
}

func (s *Socket) openLine(peer netip.AddrPort) error {
	// The port was bound without this option, so a second daemon still finds it taken.
	if err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return os.NewSyscallError("setsockopt", err)
	}
	fd, err := s.newSocket()
	if err != nil {
		return err
	}
	err = s.bind(fd, option{unix.SOL_SOCKET, unix.SO_RCVBUF, lineBytes}, option{unix.SOL_SOCKET, unix.SO_REUSEPORT, 1})
	if err == nil {
		err = os.NewSyscallError("connect", unix.Connect(fd, s.sockaddr(peer)))
	}
	if err != nil {
		_ = unix.Close(fd)
		return err
	}
	s.lines.peers = append(s.lines.peers, peer)
	s.lines.polls = append(s.lines.polls, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	return nil
}

// Poll looks at the queues before they are read. It returns how full the common
// one is; from 1 on, packets may have been dropped.
func (s *Socket) Poll() float64 {
	if polls := s.lines.polls; len(polls) > 0 {
		var now unix.Timespec
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polls[0])), uintptr(len(polls)), uintptr(unsafe.Pointer(&now)), 0, 0, 0)
	}
	var memory [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(memory))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	full, drops := float64(memory[unix.SK_MEMINFO_RMEM_ALLOC])/float64(max(memory[unix.SK_MEMINFO_RCVBUF], 1)), memory[unix.SK_MEMINFO_DROPS]
	// A huge datagram is dropped before the queue is quite full, and one with a bad checksum at any time.
	if drops != s.drops && full > 0.5 {
		full = max(full, 1)
	}
	s.drops = drops
	return full
}

// read fills the first headers from the lines that Poll found ready, and returns how
// many. The lines take turns, so that a peer who keeps its own full holds up no other.
func (l *lines) read(headers []header) (n int) {
	for i := 0; i < len(l.polls) && n < len(headers); i++ {
		l.turn = (l.turn + 1) % len(l.polls)
		line := &l.polls[l.turn]
		if line.Revents == 0 {
			continue
		}
		// An ICMP error, which anyone can forge, is reported ahead of the packets that wait.
		for range lineTries {
			count, errno := call(unix.SYS_RECVMMSG, int(line.Fd), headers[n:])
			if n += count; errno == 0 || errno == unix.EAGAIN {
				break
			}
		}
		if n < len(headers) {
			line.Revents = 0
		}
	}
	return n
}
