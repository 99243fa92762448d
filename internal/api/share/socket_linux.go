package share

import (
	"io"
	"net"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// processOf names the process that connected. Those in a PID namespace that the
// server cannot see count as one for each user.
func processOf(socket *net.UnixConn) (name string) {
	control(socket, func(fd int) {
		if peer, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
			name = strconv.Itoa(int(peer.Uid)) + "/" + strconv.Itoa(int(peer.Pid))
		}
	})
	return name
}

func read(socket net.Conn, p []byte) (int, error) {
	n, err := transfer(socket, syscall.RawConn.Read, unix.SYS_READ, p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func write(socket net.Conn, p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		n, err = transfer(socket, syscall.RawConn.Write, unix.SYS_WRITE, p[written:])
	}
	return written, err
}

// transfer reads or writes once, without telling the Go scheduler, which is safe because the
// socket never blocks. In a process that is mostly asleep, an ordinary system call wakes
// the runtime's monitor thread, which then polls every 20 µs until all work is done.
// That costs as much as a round.
func transfer(socket net.Conn, whenReady func(syscall.RawConn, func(uintptr) bool) error, trap uintptr, p []byte) (int, error) {
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var n uintptr
	var errno unix.Errno
	if err := whenReady(raw, func(fd uintptr) (done bool) {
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

// hasUnread makes a raw call for the same reason.
func hasUnread(socket *net.UnixConn) bool {
	var unread int32
	control(socket, func(fd int) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCOUTQ, uintptr(unsafe.Pointer(&unread)))
	})
	return unread > 0
}

// control does nothing with a broken socket, which its next read or write will find.
func control(socket *net.UnixConn, use func(fd int)) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}
