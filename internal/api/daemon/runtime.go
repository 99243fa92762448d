package daemon

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"
)

// softMemoryLimit leaves room under 100 MiB for the program's code. It is reached only
// while clients hold all that they may, when the collector would let the heap double.
const softMemoryLimit = 64 << 20

// gcPercent keeps a steady daemon's own memory near 12 MiB. With GOGC=55 it takes 3 less,
// and up to a tenth more of the processor: journal/steady-second.md.
const gcPercent = 150

// A start makes five times the garbage that the heap holds. With startPercent that takes a twelfth less
// of the processor, and 4 MiB more for up to longestStart: journal/price-of-a-packet.md.
const startPercent, longestStart = 200, 2 * time.Minute

// starting says that the collector has startPercent.
var starting atomic.Bool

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
		debug.SetGCPercent(startPercent)
		starting.Store(true)
	}
}

// tightenAfterStart gives a tuned runtime its lasting setting, once the node serves or has had its time.
func tightenAfterStart(ctx context.Context, waitReady func(context.Context) error) {
	if starting.Swap(false) {
		ctx, cancel := context.WithTimeout(ctx, longestStart)
		defer cancel()
		_ = waitReady(ctx) // a founder may have no peers for days
		debug.SetGCPercent(gcPercent)
	}
}
