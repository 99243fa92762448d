package server

import (
	"errors"
	"fmt"
	"net"
	"syscall"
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

// spareFiles is how many files clients may take. Half of the process's are left to the node.
func spareFiles() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // after an error the usual limit stands
	return int(min(limit.Cur, 1<<20)) / 2
}
