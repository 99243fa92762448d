package server

import (
	"errors"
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

// shortenQueue lets twice as many connections wait as can be open. Go asks for 4,096,
// and a client that dials without end would put them all before each newcomer.
func shortenQueue(listener *net.UnixListener) error {
	conn, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	var listenErr error
	err = conn.Control(func(fd uintptr) { listenErr = syscall.Listen(int(fd), 2*apiLimits.Connections) })
	return errors.Join(err, listenErr)
}
