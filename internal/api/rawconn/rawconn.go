// Package rawconn reads and writes a socket without telling the Go scheduler, which is safe because
// the socket never blocks. In a process that is mostly asleep, an ordinary system call wakes the
// runtime's monitor thread, which then polls every 20 µs until all work is done. That costs as
// much as a round.
package rawconn

import "net"

// Conn is a TCP or Unix socket. Only Linux tells what its own methods ask, and elsewhere they give zero.
type Conn interface {
	net.Conn
	// Received counts the bytes that Read has returned.
	Received() uint64
	// Arrived counts the bytes that have been read, or wait to be.
	Arrived() uint64
	// Queued returns the kernel's memory for what the other end is known to have left in the socket.
	Queued() int
	// HungUp reports whether either end has closed the socket, whatever is left to read.
	// Over TCP an end that has only finished sending looks the same.
	HungUp() bool
	// StillReads reports whether the other end is known to be there, even if it has finished sending.
	StillReads() bool
}

// New wraps an open socket of package net. One that is a Conn already stays as it is.
func New(socket net.Conn) Conn {
	if c, ok := socket.(Conn); ok {
		return c
	}
	return wrap(socket)
}
