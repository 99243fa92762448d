package daemon

import (
	"errors"
	"syscall"
)

// closeToOthers sets the mode that bind gives the socket's file, so that a lax
// umask leaves no moment in which any user can connect.
func closeToOthers(_, _ string, conn syscall.RawConn) error {
	var chmodErr error
	err := conn.Control(func(fd uintptr) { chmodErr = syscall.Fchmod(int(fd), socketMode) })
	return errors.Join(err, chmodErr)
}
