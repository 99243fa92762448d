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

type conn struct {
	net.Conn
	raw syscall.RawConn

	// reading is held from the system call until its bytes are counted.
	reading  sync.Mutex
	received atomic.Uint64
}

func wrap(socket net.Conn) *conn {
	raw, _ := socket.(syscall.Conn).SyscallConn() // it fails only for the zero socket
	return &conn{Conn: socket, raw: raw}
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.transfer(c.raw.Read, unix.SYS_READ, p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *conn) Write(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		n, err = c.transfer(c.raw.Write, unix.SYS_WRITE, p[written:])
	}
	return written, err
}

func (c *conn) transfer(whenReady func(func(uintptr) bool) error, trap uintptr, p []byte) (int, error) {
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

func (c *conn) Received() uint64 { return c.received.Load() }

func (c *conn) Arrived() uint64 {
	c.reading.Lock()
	defer c.reading.Unlock()
	return c.received.Load() + uint64(c.queue(unix.SIOCINQ))
}

func (c *conn) Queued() int {
	if other, overTCP := c.RemoteAddr().(*net.TCPAddr); overTCP {
		return unreadAt(other.AddrPort(), c.LocalAddr().(*net.TCPAddr).AddrPort())
	}
	return c.queue(unix.SIOCOUTQ)
}

func (c *conn) isLocal() bool {
	_, local := c.Conn.(*net.UnixConn)
	return local
}

func (c *conn) queue(which uintptr) int {
	var size int32
	// The next read or write will find a broken socket.
	_ = c.raw.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, which, uintptr(unsafe.Pointer(&size)))
	})
	return int(size)
}

func (c *conn) HungUp() bool {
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

func (c *conn) StillReads() bool { return !c.HungUp() }
