package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
)

// softMemoryLimit leaves room under 100 MiB for the program's code. It is reached only
// while clients hold all that they may, when the collector would let the heap double.
const softMemoryLimit = 64 << 20

// gcPercent keeps a steady daemon's own memory near 12 MiB. With GOGC=55 it takes 3 less,
// and up to a tenth more of the processor: journal/steady-second.md.
const gcPercent = 150

// TuneRuntime sets up the Go runtime for a process that runs one daemon and nothing
// else. The variables GOMAXPROCS, GOGC and GOMEMLIMIT still have the last word.
func TuneRuntime() {
	// A daemon needs about a hundredth of a core. With more threads, every
	// wake-up also wakes another one, which spins, finds no work and sleeps.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(softMemoryLimit)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
