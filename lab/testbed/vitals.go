package testbed

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/check/measure"
	"github.com/tessellate/peersample/lab/machine"
)

const (
	heartbeat = 250 * time.Millisecond
	// peakBeats is ten seconds, the window of "steady".
	peakBeats = 40
	// The nodes at the first queuePorts ports have their waits for a core read every queueBeats.
	queuePorts, queueBeats = 64, 4
)

// vitals watch the machine under the run, so that its faults can be told from the nodes'.
type vitals struct {
	// missed counts the rounds that a client had before they were due, and came too late to use.
	missed atomic.Uint64
	queues [queuePorts]atomic.Pointer[machine.Queue]
	// busy and stolen are those of the load at the last heartbeat.
	busy, stolen atomic.Uint64

	mu sync.Mutex
	// first is the reading at the start of the run.
	first       load
	dropsBefore uint64
	health      measure.Health
}

// watch returns when the run ends. The host process outranks its children, so a late
// heartbeat means that the machine stood still, or is far too small.
func (h *host) watch(ctx context.Context) {
	v := &h.vitals
	h.sleepUntil(ctx, 0)
	v.mu.Lock()
	v.first, v.dropsBefore = newLoad(), machineDrops()
	v.mu.Unlock()
	var window [peakBeats]load
	for beat := 0; ; beat++ {
		due := h.clock().Truncate(heartbeat) + heartbeat
		if due >= h.plan.Duration || !h.sleepUntil(ctx, due) {
			return
		}
		late, now := h.clock()-due, newLoad()
		v.beat(now)
		v.mu.Lock()
		if late > v.health.Stall {
			v.health.Stall, v.health.StallAt = late, due
		}
		if busy, _ := now.since(window[beat%peakBeats]); beat >= peakBeats && busy > v.health.PeakCPU {
			v.health.PeakCPU, v.health.PeakAt = busy, due
		}
		v.mu.Unlock()
		window[beat%peakBeats] = now
		if beat%queueBeats == 0 {
			v.readQueues(due)
		}
	}
}

func (v *vitals) beat(now load) {
	v.busy.Store(now.busy)
	v.stolen.Store(now.stolen)
}

// follow sets the process at a port, or nil.
func (v *vitals) follow(port int, q *machine.Queue) {
	if port < queuePorts {
		v.queues[port].Store(q)
	}
}

// readQueues notes how long nodes have waited for a core. They stand back, so the heartbeat does not feel that.
func (v *vitals) readQueues(now time.Duration) {
	var longest time.Duration
	for port := range v.queues {
		if q := v.queues[port].Load(); q != nil {
			longest = max(longest, q.Waited())
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if longest > v.health.Queued {
		v.health.Queued, v.health.QueuedAt = longest, now
	}
}

// woke notes how late the uplink's tick came. The heartbeat can miss up to a whole beat of a standstill.
func (v *vitals) woke(late time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.health.Standstill = max(v.health.Standstill, late)
}

// called counts a call that got its round. stolen is as it was after the call before.
func (v *vitals) called(call measure.Call, stolen uint64) {
	if call.Took >= measure.SlowCall {
		call.Stolen = min(call.Took, time.Duration(newLoad().stolen-stolen)*loadTick)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.health.Calls.Add(call)
}

// describe says how the host has fared so far. Its attackers have used that much CPU time.
func (h *host) describe(attackers time.Duration) check.HostInfo {
	v, now := &h.vitals, newLoad()
	v.mu.Lock()
	defer v.mu.Unlock()
	info := check.HostInfo{Index: h.Index, Count: len(h.Hosts), Real: true, HarnessCPU: now.own - v.first.own + attackers, Health: v.health}
	info.Cores, info.AttackerCPU = cores, attackers
	info.CPUShare, info.Health.Steal = now.since(v.first)
	info.Health.PeakCPU = max(info.Health.PeakCPU, info.CPUShare) // a run may be shorter than the window
	info.Health.Drops = machineDrops() - v.dropsBefore
	info.Health.Datagrams, info.Health.Missed = h.uplink.datagrams.Load(), v.missed.Load()
	for i := range h.taps {
		t := &h.taps[i]
		info.Health.Drops += t.toUplink.lost.Load() + t.fromUplink.lost.Load() + t.toAttackers.lost.Load() + t.fromAttackers.lost.Load()
	}
	for i := range h.routes.links {
		l := &h.routes.links[i]
		info.Health.Links = append(info.Health.Links, measure.Link{Sent: l.sent.Load(), Received: l.received.Load()})
		info.Health.Late += uint64(l.late.Load())
	}
	return info
}
