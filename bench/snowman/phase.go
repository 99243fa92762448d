package snowman

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// System is where an engine gets its votes.
type System int

// The systems. The List loses as many packets as Polls do.
const (
	Polls System = iota
	List
	LosslessList
)

var systemNames = [...]string{Polls: "polls", List: "known list", LosslessList: "without loss"}

// Phase is a part of a run.
type Phase struct {
	Name string
	Usage
	// open counts the blocks that are not yet final.
	open atomic.Int64

	mu   sync.Mutex
	took [len(systemNames)][]time.Duration
}

// time records a block, unless its engine fails or dies.
func (p *Phase) time(system System, finalise func() (time.Duration, error)) error {
	p.open.Add(1)
	defer p.open.Add(-1)
	took, err := finalise()
	if err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.took[system] = append(p.took[system], took)
	}
	return err
}

// Finality returns the seconds within which a share of the blocks were final, and how many blocks there were.
func (p *Phase) Finality(system System, share float64) (seconds float64, blocks int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	took := slices.Sorted(slices.Values(p.took[system]))
	if len(took) == 0 {
		return math.NaN(), 0
	}
	return took[int(math.Ceil(share*float64(len(took))))-1].Seconds(), len(took)
}

// Ratio returns the median finality of polls, as a multiple of another system's.
func (p *Phase) Ratio(to System) float64 {
	ours, _ := p.Finality(Polls, 0.5)
	theirs, _ := p.Finality(to, 0.5)
	return ours / theirs
}

func (p *Phase) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %.3f times the known list, and %.3f times that without loss\n", p.Name, p.Ratio(List), p.Ratio(LosslessList))
	for system, name := range systemNames {
		median, blocks := p.Finality(System(system), 0.5)
		slow, _ := p.Finality(System(system), 0.99)
		fmt.Fprintf(&text, "%-12s  median %.3f s, slowest 1%% from %.2f s, %d blocks\n", name, median, slow, blocks)
	}
	u := p.Usage
	fmt.Fprintf(&text, "a node's second: %.1f polls, %.0f wake-ups, %.1f ms of CPU with all engines; %.0f refusals in all",
		u.Polls/u.Seconds, u.Wakeups/u.Seconds, 1000*u.CPU/u.Seconds, u.Refusals)
	return text.String()
}

// Usage is summed over all nodes, as is the time that has passed, in Seconds. CPU is the whole process's, in seconds too.
type Usage struct{ Seconds, CPU, Polls, Wakeups, Refusals float64 }

func (u Usage) since(before Usage) Usage {
	return Usage{u.Seconds - before.Seconds, u.CPU - before.CPU, u.Polls - before.Polls, u.Wakeups - before.Wakeups, u.Refusals - before.Refusals}
}

func (r *run) usage() Usage {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // it fails only for bad arguments
	u := Usage{CPU: time.Duration(used.Utime.Nano() + used.Stime.Nano()).Seconds(), Refusals: float64(r.refusals.Load())}
	for _, v := range r.validators {
		status := v.node.Status()
		u.Seconds += status.Uptime.Seconds()
		u.Polls += float64(status.Counters.Polling.Polls)
		u.Wakeups += float64(status.Counters.Wakeups)
	}
	return u
}
