// Package rawconn reads and writes a socket without telling the Go scheduler, which is safe because
// the socket never blocks. In a process that is mostly asleep, an ordinary system call wakes the
// runtime's monitor thread, which then polls every 20 µs until all work is done. That costs as
// much as a round.
package rawconn

import (
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Conn is a TCP or Unix socket.
type Conn struct {
	net.Conn
	raw syscall.RawConn
}

// New wraps an open socket of package net.
func New(socket net.Conn) *Conn {
	raw, _ := socket.(syscall.Conn).SyscallConn() // it fails only for the zero socket
	return &Conn{socket, raw}
}

func (c *Conn) Read(p []byte) (int, error) {
	n, err := transfer(c.raw.Read, unix.SYS_READ, p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Write(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		n, err = transfer(c.raw.Write, unix.SYS_WRITE, p[written:])
	}
	return written, err
}

func transfer(whenReady func(func(uintptr) bool) error, trap uintptr, p []byte) (int, error) {
	var n uintptr
	var errno unix.Errno
	if err := whenReady(func(fd uintptr) (done bool) {
		n, _, errno = unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		return errno != unix.EAGAIN
	}); err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// Unread reports whether the other end is known to have left something in the socket.
func (c *Conn) Unread() bool {
	var unread int32
	if _, local := c.Conn.(*net.UnixConn); local {
		// The next read or write will find a broken socket.
		_ = c.raw.Control(func(fd uintptr) {
			_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCOUTQ, uintptr(unsafe.Pointer(&unread)))
		})
	}
	return unread > 0
}
