package share

import (
	"cmp"
	"net"
	"os"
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

// write is socket.Write without telling the Go scheduler, which is safe because the
// socket never blocks. In a process that is mostly asleep, an ordinary system call wakes
// the runtime's monitor thread, which then polls every 20 µs until all work is done.
// That costs as much as the round that a stream sends.
func write(socket net.Conn, p []byte) (written int, err error) {
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var failed error
	err = raw.Write(func(fd uintptr) (done bool) {
		for written < len(p) && failed == nil {
			switch n, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&p[written])), uintptr(len(p)-written)); errno {
			case 0:
				written += int(n)
			case unix.EAGAIN:
				return false
			default:
				failed = os.NewSyscallError("write", errno)
			}
		}
		return true
	})
	return written, cmp.Or(err, failed)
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
