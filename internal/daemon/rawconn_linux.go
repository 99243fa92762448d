package daemon

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// rawConn reads and writes without telling the Go scheduler, which is safe on a
// socket that never blocks. An ordinary call in an idle process wakes the
// runtime's monitor thread, which then polls every 20 µs until the work is done.
type rawConn struct {
	net.Conn
	raw syscall.RawConn
}

func withRawCalls(conn net.Conn) net.Conn {
	raw, _ := conn.(syscall.Conn).SyscallConn() // fails only for a nil connection
	return &rawConn{conn, raw}
}

func (c *rawConn) Read(p []byte) (int, error) {
	n, err := rawCall(c.raw.Read, syscall.SYS_READ, p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *rawConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = rawCall(c.raw.Write, syscall.SYS_WRITE, p[written:])
		written += n
	}
	return written, err
}

// rawCall makes one read or write, waiting in the poller until it can.
func rawCall(whenReady func(func(fd uintptr) bool) error, trap uintptr, p []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := whenReady(func(fd uintptr) bool {
		n, _, errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("socket", errno)
	}
	return int(n), nil
}
