//go:build !linux && !darwin

package clock

import "time"

var start = time.Now()

// Now reads Go's monotonic clock, which on Windows counts time asleep.
func Now() time.Duration { return time.Since(start) }
