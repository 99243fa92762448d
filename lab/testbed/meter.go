package testbed

import (
	"strings"
	"sync"
	"time"

	"github.com/tessellate/peersample/lab/check/timing"
	"github.com/tessellate/peersample/lab/machine"
)

// meter reads what one process of a node has spent. Any goroutine may use it.
type meter struct {
	host *host

	mu sync.Mutex
	// queue is nil unless the process runs.
	queue  *machine.Queue
	read   timing.Spent
	before timing.Spent // the host's part of the reading at the start
	looked time.Duration
}

// ofHost returns the counters that are the same for all of a host's processes, as of its last heartbeat.
func (m *meter) ofHost() timing.Spent {
	v := &m.host.vitals
	perCore := func(ticks uint64) int64 { return int64(ticks) * loadTick.Milliseconds() / int64(cores) }
	return timing.Spent{Age: m.host.clock().Milliseconds(), Busy: perCore(v.busy.Load()), Stolen: perCore(v.stolen.Load())}
}

func (m *meter) start(q *machine.Queue) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.queue, m.before, m.looked = q, m.ofHost(), m.host.clock()
}

// spent counts from the start of the process, and stands still after its end.
func (m *meter) spent() timing.Spent {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.queue == nil {
		return m.read
	}
	if all, user, kernel := m.queue.Ran(); all > 0 {
		now := m.ofHost().Plus(-1, m.before)
		now.CPU, now.User, now.Kernel = all.Milliseconds(), user.Milliseconds(), kernel.Milliseconds()
		now.Queued, now.Disk = m.read.Queued+m.queue.Waited().Milliseconds(), m.read.Disk
		m.read = now
	}
	return m.read
}

// look books the time since the last look to the disk, if a thread is waiting for it now.
// The kernel counts such waits only where root has asked it to.
func (m *meter) look() {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.host.clock()
	if states, _ := m.queue.States(); strings.Contains(states, "D") {
		m.read.Disk += (now - m.looked).Milliseconds()
	}
	m.looked = now
}

// stop returns the last reading.
func (m *meter) stop() timing.Spent {
	last := m.spent()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.queue = nil
	return last
}
