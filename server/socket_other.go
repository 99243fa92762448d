//go:build !linux

package server

import (
	"net"
	"syscall"
)

// closeToOthers does nothing here: only Linux lets a socket's mode be set
// before it is bound.
func closeToOthers(_, _ string, _ syscall.RawConn) error { return nil }

// shortenQueue does nothing here: the BSDs' queue is short already.
func shortenQueue(*net.UnixListener) error { return nil }

// originOf cannot tell processes apart here.
func originOf(socket net.Conn) (process string, ancestors func() []string) {
	return hostOf(socket), noAncestors
}

// hasHungUp leaves it to the first read to tell.
func hasHungUp(net.Conn) bool { return false }

// spareFiles leaves the waiting to the kernel, since all local processes would share one line.
func spareFiles() int { return 1 }
