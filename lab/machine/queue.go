package machine

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Queue reads how long a process has stood in the kernel's run queue. One goroutine may use it, beside the Process's own.
type Queue struct {
	pid    int
	tasks  string
	waited map[string]time.Duration // by thread
}

// Queue returns a reader that counts from the process's start.
func (p *Process) Queue() *Queue {
	return &Queue{pid: p.pid, tasks: fmt.Sprintf("/proc/%d/task/", p.pid)}
}

// Waited returns the most that one thread has waited since the last call. A wait counts, whole, when it ends.
// It is zero for a process that is gone, and on a kernel that keeps no count.
func (q *Queue) Waited() (longest time.Duration) {
	threads, _ := os.ReadDir(q.tasks)
	waited := make(map[string]time.Duration, len(threads))
	for _, thread := range threads {
		var ran, total time.Duration
		stat, _ := os.ReadFile(q.tasks + thread.Name() + "/schedstat")
		if _, err := fmt.Sscan(string(stat), &ran, &total); err == nil {
			waited[thread.Name()], longest = total, max(longest, total-q.waited[thread.Name()])
		}
	}
	q.waited = waited
	return longest
}

// Ran returns the process's CPU time, and how much of it the kernel's ticks found in the program and
// in the kernel. All are zero for a process that is gone. Any goroutine may call it.
func (q *Queue) Ran() (all, user, kernel time.Duration) {
	user = cpuTime(q.pid, userTicks)
	return cpuTime(q.pid, exact), user, max(0, cpuTime(q.pid, allTicks)-user)
}

// The kinds of a process's CPU clock. clock_getcpuclockid(3) names the last.
const (
	allTicks = iota
	userTicks
	exact
)

func cpuTime(pid, kind int) time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|kind), &used) // a process that is gone counts as zero
	return time.Duration(used.Nano())
}

// States returns a letter for each thread, as ps(1) has them, and how long they have run in all. Any goroutine may call it.
func (q *Queue) States() (states string, ran time.Duration) {
	threads, _ := os.ReadDir(q.tasks)
	for _, thread := range threads {
		stat, _ := os.ReadFile(q.tasks + thread.Name() + "/stat") // a thread that is gone counts for nothing
		if _, rest, _ := strings.Cut(string(stat), ") "); rest != "" {
			states += rest[:1]
		}
		var own time.Duration
		stat, _ = os.ReadFile(q.tasks + thread.Name() + "/schedstat")
		_, _ = fmt.Sscan(string(stat), &own)
		ran += own
	}
	return states, ran
}
