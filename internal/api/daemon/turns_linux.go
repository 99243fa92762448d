package daemon

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// shortestTurn is the least time slice that Linux grants.
const shortestTurn = 100 * time.Microsecond

// shortenTurns has Linux, from 6.12 on, run the daemon sooner when it wakes on a full core, though no more in all.
// New threads inherit that. A stream has its stock, so only a daemon that is called asks: among equals it would gain nothing.
func shortenTurns() {
	threads, _ := os.ReadDir("/proc/self/task") // after any failure the turns stay as they are
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy != unix.SCHED_DEADLINE {
			attr.Runtime = uint64(shortestTurn)
			_ = unix.SchedSetAttr(id, attr, 0)
		}
	}
}
