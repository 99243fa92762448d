//go:build !linux

package server

import (
	"net"
	"syscall"
)

// closeToOthers does nothing here: only Linux lets a socket's mode be set
// before it is bound.
func closeToOthers(_, _ string, _ syscall.RawConn) error { return nil }

// awaitRequests does nothing here: the option is Linux's.
func awaitRequests(_, _ string, _ syscall.RawConn) error { return nil }

// shortenQueue does nothing here: the BSDs' queue is short already.
func shortenQueue(*net.UnixListener) error { return nil }

// originOf cannot tell processes apart here.
func originOf(socket net.Conn) (process string) {
	return hostOf(socket)
}
