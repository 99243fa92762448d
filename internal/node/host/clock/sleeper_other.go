//go:build !linux

package clock

// NewSleeper returns the system's cheapest Sleeper.
func NewSleeper() (Sleeper, error) { return NewGoSleeper(), nil }
