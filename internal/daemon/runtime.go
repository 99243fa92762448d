package daemon

import (
	"os"
	"runtime"
)

// TuneRuntime sets up the Go runtime for a process that runs one daemon and
// nothing else. The GOMAXPROCS variable still has the last word.
func TuneRuntime() {
	// A daemon needs about a hundredth of a core. With more threads, every
	// wake-up also wakes another one, which spins, finds no work and sleeps.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
}
