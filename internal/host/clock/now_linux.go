package clock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now reads CLOCK_BOOTTIME.
func Now() time.Duration {
	var t unix.Timespec
	// The call neither blocks nor fails. unix.ClockGettime would tell the
	// scheduler about it, and so wake the runtime's monitor thread.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}
