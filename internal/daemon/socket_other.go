//go:build !linux

package daemon

import (
	"net"
	"syscall"
)

// closeToOthers does nothing here: only Linux lets a socket's mode be set
// before it is bound.
func closeToOthers(_, _ string, _ syscall.RawConn) error { return nil }

// hasUnread cannot tell here, so a slow reader's socket fills first.
func hasUnread(*net.UnixConn) bool { return false }
