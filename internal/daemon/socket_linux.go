package daemon

import (
	"errors"
	"net"
	"syscall"
	"unsafe"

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
	var unread int32
	// A raw call, for the reason given in package rawconn.
	_ = raw.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCOUTQ, uintptr(unsafe.Pointer(&unread)))
	})
	return unread > 0
}
