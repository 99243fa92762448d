package daemon

import (
	"errors"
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

// hasUnread reports whether the other end has yet to read something written to
// conn. A connection that cannot be asked is broken, as the next write will find.
func hasUnread(conn *net.UnixConn) bool {
	raw, err := conn.SyscallConn()
	if err != nil {
		return false
	}
	var unread int
	_ = raw.Control(func(fd uintptr) { unread, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	return unread > 0
}
