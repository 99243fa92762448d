package rawconn

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// Wrap returns a connection that reads and writes without telling the Go
// scheduler, which is safe because a socket of package net never blocks.
func Wrap(socket net.Conn) net.Conn {
	raw, _ := socket.(syscall.Conn).SyscallConn() // fails only for a nil connection
	return &conn{socket, newDirection(syscall.SYS_READ, raw.Read), newDirection(syscall.SYS_WRITE, raw.Write)}
}

type conn struct {
	net.Conn
	in, out *direction
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.in.call(p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *conn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = c.out.call(p[written:])
		written += n
	}
	return written, err
}

// direction holds the arguments and results of a call, so that none allocates.
type direction struct {
	whenReady func(func(fd uintptr) bool) error
	try       func(fd uintptr) bool

	mu    sync.Mutex
	bytes []byte
	moved uintptr
	errno syscall.Errno
}

func newDirection(trap uintptr, whenReady func(func(fd uintptr) bool) error) *direction {
	d := &direction{whenReady: whenReady}
	d.try = func(fd uintptr) bool {
		d.moved, _, d.errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(d.bytes))), uintptr(len(d.bytes)))
		return d.errno != syscall.EAGAIN
	}
	return d
}

// call makes one read or write, waiting in the poller until it can.
func (d *direction) call(p []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.bytes = p
	err := d.whenReady(d.try)
	d.bytes = nil
	switch {
	case err != nil:
		return 0, err
	case d.errno != 0:
		return 0, os.NewSyscallError("socket", d.errno)
	}
	return int(d.moved), nil
}
