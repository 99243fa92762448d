package clock

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// NewSleeper returns the system's cheapest Sleeper, which here is a timerfd that
// the runtime's poller watches. That wakes one thread, once. A Go timer also
// wakes the runtime's monitor thread twice, and often the poller a second time
// for the last fraction of a millisecond.
func NewSleeper() (Sleeper, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	s := &fdSleeper{file: os.NewFile(uintptr(fd), "timer")}
	s.conn, _ = s.file.SyscallConn() // fails only for a nil file
	s.arm = s.armOnce
	return s, nil
}

type fdSleeper struct {
	file *os.File
	conn syscall.RawConn
	// arm is armOnce, bound once so that a sleep allocates nothing.
	arm   func(fd uintptr) bool
	spec  unix.ItimerSpec
	armed bool
}

func (s *fdSleeper) Sleep(d time.Duration) bool {
	s.spec.Value, s.armed = unix.NsecToTimespec(int64(d)), false
	err := s.conn.Read(s.arm)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return err == nil
	}
	// The waker may have just woken another process, which would wait for this
	// one if they share a core.
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	return s.file.SetReadDeadline(time.Time{}) == nil
}

// Wake uses a deadline in the past, which takes no system call.
func (s *fdSleeper) Wake() { _ = s.file.SetReadDeadline(time.Unix(1, 0)) }

// armOnce is called before the wait, and again when the timer has fired. Setting
// a timer clears its count, so it is never read.
func (s *fdSleeper) armOnce(fd uintptr) (done bool) {
	if s.armed {
		return true
	}
	s.armed = true
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&s.spec)), 0, 0, 0)
	return errno != 0
}

func (s *fdSleeper) Stop() { _ = s.file.Close() }
