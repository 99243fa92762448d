package clock

import "time"

// Sleeper lets one goroutine sleep again and again, and another stop it.
type Sleeper interface {
	// Sleep waits for d, which must be positive. It returns false after Stop.
	Sleep(d time.Duration) bool
	// Wake ends the sleep in progress, or else the next one.
	Wake()
	// Stop ends the sleep in progress and all later ones. Call it once.
	Stop()
}

// NewGoSleeper returns a Sleeper that uses a Go timer, and so also works in the
// virtual time of testing/synctest.
func NewGoSleeper() Sleeper {
	return &goSleeper{timer: time.NewTimer(time.Hour), woken: NewSignal(), stopped: make(chan struct{})}
}

type goSleeper struct {
	timer   *time.Timer
	woken   Signal
	stopped chan struct{}
}

func (s *goSleeper) Sleep(d time.Duration) bool {
	s.timer.Reset(d)
	select {
	case <-s.timer.C:
		return true
	case <-s.woken:
		return true
	case <-s.stopped:
		return false
	}
}

func (s *goSleeper) Wake() { s.woken.Raise() }

func (s *goSleeper) Stop() { close(s.stopped) }
