package keyed

import (
	"crypto/rand"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Fresh returns secret bytes from the system, for a key or a seed of randomness.
//
// A node calls it at each step. Before Linux 6.11 crypto/rand would tell the scheduler of its system call,
// and so wake the runtime's monitor thread. It is needed only to wait for a system that has just booted.
func Fresh() (secret [32]byte) {
	_, _, errno := unix.RawSyscall(unix.SYS_GETRANDOM, uintptr(unsafe.Pointer(&secret)), uintptr(len(secret)), unix.GRND_NONBLOCK)
	if errno != 0 {
		_, _ = rand.Read(secret[:]) // documented never to fail
	}
	return secret
}
