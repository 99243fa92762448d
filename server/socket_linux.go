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
	return control(conn, func(fd int) error { return syscall.Fchmod(fd, socketMode) })
}

func control(conn syscall.RawConn, call func(fd int) error) error {
	var callErr error
	err := conn.Control(func(fd uintptr) { callErr = call(int(fd)) })
	return errors.Join(err, callErr)
}

// awaitRequests has the kernel keep a connection until its client speaks, or for about 15 s. So a slow one holds no place that it could lose.
func awaitRequests(_, _ string, conn syscall.RawConn) error {
	return control(conn, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 15) })
}

// shortenQueue lets as many connections wait as can be open. Go asks for 4,096,
// and a client that dials without end would put them all before each newcomer.
func shortenQueue(listener *net.UnixListener) error {
	conn, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	return control(conn, func(fd int) error { return syscall.Listen(fd, maxConnections) })
}

// originOf names the process that connected.
func originOf(socket net.Conn) (process string) {
	local, ok := socket.(*net.UnixConn)
	if !ok {
		return hostOf(socket)
	}
	if raw, err := local.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { process = peerOf(int(fd)) }) // a closed socket needs no name
	}
	return process
}

func peerOf(socket int) (process string) {
	peer, err := unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)
	switch {
	case err != nil:
		return ""
	case peer.Pid == 0: // it is outside the server's PID namespace
		return fmt.Sprint(peer.Uid, "/#", peerInode(socket))
	}
	return fmt.Sprint(peer.Uid, "/", peer.Pid)
}

// peerInode tells processes apart in any namespace, from Linux 6.9. Before that it is the same for all.
func peerInode(socket int) uint64 {
	pidfd, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PEERPIDFD)
	if err != nil {
		return 0
	}
	defer unix.Close(pidfd)
	var stat unix.Stat_t
	_ = unix.Fstat(pidfd, &stat) // it has just been opened
	return stat.Ino
}
