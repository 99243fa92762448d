package testbed

import (
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// load is a reading of the machine's CPU counters and of this process's.
type load struct {
	busy, total uint64
	own         time.Duration
}

// newLoad counts only the processors that this process may run on, so that a
// run under taskset reports the load of its own cores.
func newLoad() load {
	var l load
	var allowed unix.CPUSet
	var own unix.Timespec
	_ = unix.SchedGetaffinity(0, &allowed) // neither call can fail for oneself
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &own)
	l.own = time.Duration(own.Nano())
	stat, _ := os.ReadFile("/proc/stat") // without it the load reads as zero
	for line := range strings.Lines(string(stat)) {
		// cpuN user nice system idle iowait irq softirq steal
		const idle, iowait, columns = 3, 4, 8
		name, counters, _ := strings.Cut(line, " ")
		if cpu, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err != nil || !allowed.IsSet(cpu) {
			continue
		}
		for i, field := range strings.Fields(counters)[:columns] {
			ticks, _ := strconv.ParseUint(field, 10, 64)
			if l.total += ticks; i != idle && i != iowait {
				l.busy += ticks
			}
		}
	}
	return l
}

// since returns the share of the time that the processors have been busy since
// the reading, and the CPU time that this process has used.
func (l load) since() (busy float64, own time.Duration) {
	now := newLoad()
	return float64(now.busy-l.busy) / float64(max(1, now.total-l.total)), now.own - l.own
}
