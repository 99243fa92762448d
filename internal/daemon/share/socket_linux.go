package share

import (
	"net"
	"strconv"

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

func hasUnread(socket *net.UnixConn) (unread bool) {
	control(socket, func(fd int) {
		bytes, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		unread = err == nil && bytes > 0
	})
	return unread
}

// control does nothing with a broken socket, which its next read or write will find.
func control(socket *net.UnixConn, use func(fd int)) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}
