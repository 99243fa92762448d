package server

import (
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// closeToOthers sets the mode that bind gives the socket's file, so that a lax
// umask leaves no moment in which any user can connect.
func closeToOthers(_, _ string, conn syscall.RawConn) error {
	var chmodErr error
	err := conn.Control(func(fd uintptr) { chmodErr = syscall.Fchmod(int(fd), socketMode) })
	return errors.Join(err, chmodErr)
}

// shortenQueue lets as many connections wait as can be open. Go asks for 4,096,
// and a client that dials without end would put them all before each newcomer.
func shortenQueue(listener *net.UnixListener) error {
	conn, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	var listenErr error
	err = conn.Control(func(fd uintptr) { listenErr = syscall.Listen(int(fd), maxConnections) })
	return errors.Join(err, listenErr)
}

// originOf names the process that connected. Those in a PID namespace that the server
// cannot see count as one for each user.
func originOf(socket net.Conn) (process string, ancestors func() []string) {
	local, ok := socket.(*net.UnixConn)
	if !ok {
		return hostOf(socket), noAncestors
	}
	peer := new(syscall.Ucred)
	if raw, err := local.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if known, err := syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED); err == nil {
				peer = known
			}
		})
	}
	return fmt.Sprint(peer.Uid, "/", peer.Pid), func() []string { return ancestorsOf(int(peer.Pid)) }
}

// hasHungUp reports whether a local client has closed its end, whatever it wrote before.
func hasHungUp(socket net.Conn) bool {
	state := make([]unix.PollFd, 1)
	if raw, err := socket.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			state[0].Fd = int32(fd)
			_, _ = unix.Poll(state, 0) // after an error it counts as there
		})
	}
	return state[0].Revents&unix.POLLHUP != 0
}

// spareFiles is how many connections may wait at a door. Half of the process's files are left to the node.
func spareFiles() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // after an error one may wait
	return max(1, int(min(limit.Cur, 1<<20))/2-maxConnections)
}
