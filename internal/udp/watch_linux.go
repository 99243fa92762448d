//go:build !portableudp

package udp

import (
	"os"

	"golang.org/x/sys/unix"
)

// Watch returns a copy of the socket that the runtime's poller watches.
func (s *Socket) Watch() (*os.File, error) {
	fd, err := unix.FcntlInt(uintptr(s.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "udp"), nil
}
