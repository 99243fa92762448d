package server

import (
	"bytes"
	"errors"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
)

// closeToOthers sets the mode that bind gives the socket's file, so that a lax
// umask leaves no moment in which any user can connect.
func closeToOthers(_, _ string, conn syscall.RawConn) error {
	var chmodErr error
	err := conn.Control(func(fd uintptr) { chmodErr = syscall.Fchmod(int(fd), socketMode) })
	return errors.Join(err, chmodErr)
}

// shortenQueue lets as many connections wait as can be open. Go asks for 4,096,
// and a client that dials without end would put them all before each newcomer.
func shortenQueue(listener *net.UnixListener) error {
	conn, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	var listenErr error
	err = conn.Control(func(fd uintptr) { listenErr = syscall.Listen(int(fd), maxConnections) })
	return errors.Join(err, listenErr)
}

// originOf names the process that connected, its parent and its group. Those in a PID
// namespace that the server cannot see count as one for each user.
func originOf(socket net.Conn) (process string, ancestors []string) {
	local, ok := socket.(*net.UnixConn)
	if !ok {
		return hostOf(socket), nil
	}
	peer := new(syscall.Ucred)
	if raw, err := local.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if known, err := syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED); err == nil {
				peer = known
			}
		})
	}
	pid := strconv.Itoa(int(peer.Pid))
	group, _ := syscall.Getpgid(int(peer.Pid))
	parent := ""
	// The packaged service may not read this, and goes by the group alone.
	stat, _ := os.ReadFile("/proc/" + pid + "/stat")
	if afterName := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])); len(afterName) > 1 {
		parent = afterName[1]
	}
	return strconv.Itoa(int(peer.Uid)) + "/" + pid, []string{parent + "/" + strconv.Itoa(group), strconv.Itoa(group)}
}
