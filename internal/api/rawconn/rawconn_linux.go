// Package rawconn reads and writes a socket without telling the Go scheduler, which is safe because
// the socket never blocks. In a process that is mostly asleep, an ordinary system call wakes the
// runtime's monitor thread, which then polls every 20 µs until all work is done. That costs as
// much as a round.
package rawconn

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Conn is a TCP or Unix socket.
type Conn struct {
	net.Conn
	raw syscall.RawConn

	// reading is held from the system call until its bytes are counted.
	reading  sync.Mutex
	received atomic.Uint64
}

// New wraps an open socket of package net.
func New(socket net.Conn) *Conn {
	raw, _ := socket.(syscall.Conn).SyscallConn() // it fails only for the zero socket
	return &Conn{Conn: socket, raw: raw}
}

func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.transfer(c.raw.Read, unix.SYS_READ, p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Write(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		n, err = c.transfer(c.raw.Write, unix.SYS_WRITE, p[written:])
	}
	return written, err
}

func (c *Conn) transfer(whenReady func(func(uintptr) bool) error, trap uintptr, p []byte) (int, error) {
	var n uintptr
	var errno unix.Errno
	if err := whenReady(func(fd uintptr) (done bool) {
		if trap == unix.SYS_READ {
			c.reading.Lock()
			defer c.reading.Unlock()
		}
		n, _, errno = unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		if trap == unix.SYS_READ && errno == 0 {
			c.received.Add(uint64(n))
		}
		return errno != unix.EAGAIN
	}); err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// Received counts the bytes that Read has returned.
func (c *Conn) Received() uint64 { return c.received.Load() }

// Arrived counts the bytes that have been read, or wait to be.
func (c *Conn) Arrived() uint64 {
	c.reading.Lock()
	defer c.reading.Unlock()
	return c.received.Load() + uint64(c.queue(unix.SIOCINQ))
}

// Queued returns the kernel's memory for what the other end is known to have left in the socket.
func (c *Conn) Queued() int {
	if other, overTCP := c.RemoteAddr().(*net.TCPAddr); overTCP {
		return unreadAt(other.AddrPort(), c.LocalAddr().(*net.TCPAddr).AddrPort())
	}
	return c.queue(unix.SIOCOUTQ)
}

func (c *Conn) isLocal() bool {
	_, local := c.Conn.(*net.UnixConn)
	return local
}

func (c *Conn) queue(which uintptr) int {
	var size int32
	// The next read or write will find a broken socket.
	_ = c.raw.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, which, uintptr(unsafe.Pointer(&size)))
	})
	return int(size)
}

// HungUp reports whether either end has closed the socket, whatever is left to read.
// Over TCP an end that has only finished sending looks the same.
func (c *Conn) HungUp() bool {
	var state unix.PollFd
	if !c.isLocal() {
		state.Events = unix.POLLRDHUP
	}
	err := c.raw.Control(func(fd uintptr) {
		state.Fd = int32(fd)
		for errno := unix.EINTR; errno == unix.EINTR; {
			var noWait unix.Timespec
			_, _, errno = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&state)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
		}
	})
	return err != nil || state.Revents != 0
}

// StillReads reports whether the other end is known to be there, even if it has finished sending.
func (c *Conn) StillReads() bool { return !c.HungUp() }
