package machine

import (
	"fmt"
	"iter"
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
	waited := make(map[string]time.Duration, len(q.waited))
	for thread, stat := range q.read("schedstat") {
		var ran, total time.Duration
		if _, err := fmt.Sscan(stat, &ran, &total); err == nil {
			waited[thread], longest = total, max(longest, total-q.waited[thread])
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
	for _, stat := range q.read("stat") {
		if _, rest, _ := strings.Cut(stat, ") "); rest != "" {
			states += rest[:1]
		}
	}
	return states, cpuTime(q.pid, exact)
}

// read yields each thread's name, and the start of one of its files.
// It runs most when the cores are full, and package os would take three times as many system calls.
func (q *Queue) read(file string) iter.Seq2[string, string] {
	return func(yield func(thread, start string) bool) {
		dir, err := unix.Open(q.tasks, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return
		}
		defer unix.Close(dir)
		var buffer [2048]byte
		n, _ := unix.ReadDirent(dir, buffer[:])
		_, _, threads := unix.ParseDirent(buffer[:max(n, 0)], -1, nil)
		for _, thread := range threads {
			if fd, err := unix.Openat(dir, thread+"/"+file, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
				n, _ = unix.Read(fd, buffer[:64])
				if _ = unix.Close(fd); !yield(thread, string(buffer[:max(n, 0)])) {
					return
				}
			}
		}
	}
}
