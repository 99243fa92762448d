package testbed

import (
	"math"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// On a full core every runnable process gets a turn, and the host process, which
// is the client of all nodes, would get no more than one of them. So its children
// stand back: the nodes furthest, since attackers who fall behind flatter them.
const (
	attackerNice = 3
	nodeNice     = 10
	// gatherNice is the nodes' when the host process carries their packets too. If it
	// fell behind, every packet would be late, and the retries would keep it behind.
	// Beside other work such a node can wait a second for its turn. A stream is drawn
	// ahead by more than that, but a call would be late, so called nodes do not stand back.
	gatherNice = 19
	// fewNodes leave the host process its turns anyway. Standing back would only let
	// any other work on the machine starve them.
	fewNodes = 32
	// Each level of nice divides a thread's weight by niceStep.
	niceStep, mostWeight = 1.25, 4
)

// The kernel may put off the lab's timers by timerSlack, and those of a node that stands back by nodeSlack.
const timerSlack, nodeSlack = 2 * time.Millisecond, 20 * time.Millisecond

// nice returns how far a node stands back, if so many share each core.
func (s *nodeSpec) nice(perCore int) int32 {
	switch {
	case s.Gather && s.Called:
		return 0
	case s.Gather:
		return gatherNice
	}
	// In a burst they are all runnable, and the host process needs a tenth of each core. With less, its clients miss rounds, for
	// which the nodes draw more, so the cores stay full for good. So together they weigh no more than mostWeight of its threads.
	return max(nodeNice, int32(math.Ceil(math.Log(float64(perCore)/mostWeight)/math.Log(niceStep))))
}

// standBack lowers this process's priority, and has it wait for its turn when it
// wakes. Linux keeps both for each thread, and new threads inherit them.
func (s *childSpec) standBack(nice int32) error {
	if s.Nodes <= fewNodes || nice == 0 {
		return nil
	}
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return err
	}
	given, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return os.NewSyscallError("sched_getattr", err)
	}
	if given.Policy == unix.SCHED_IDLE {
		return nil // there is nothing lower
	}
	if s.Node != nil {
		setSlack(nodeSlack)
	}
	lower := unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: min(19, given.Nice+nice)}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if err := unix.SchedSetAttr(id, &lower, 0); err != nil {
			return os.NewSyscallError("sched_setattr", err)
		}
	}
	return nil
}

// calmTimers lets the kernel put off the Go runtime's monitor thread, which else
// wakes every 20 µs while a process works, or waits for a core. Children inherit that. The sleep
// between a node's steps is not affected.
func calmTimers() { setSlack(timerSlack) }

func setSlack(slack time.Duration) {
	// A build with cgo refuses, and is only a little dearer for it.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
