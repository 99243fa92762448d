package sim

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// disk is what outlasts a node's process.
type disk struct {
	key [32]byte
	// wallShift is the error of the wall clock, by which a node tells its downtime.
	wallShift time.Duration
	// full makes every save fail, until the next start.
	full        bool
	first, last *file
	// files are the signed network files.
	files [][]byte
}

// file is a snapshot, packed so that every node of a large run can have one.
type file struct {
	hosts prefix.List
	// rest is the snapshot without its hosts.
	rest core.Snapshot
	wall time.Duration
}

// load returns what a process that starts now finds, and its age.
func (d *disk) load(now time.Duration, state scenario.Disk) (core.Snapshot, time.Duration) {
	d.full = state == scenario.FullDisk
	switch state {
	case scenario.OldDisk:
		d.last = d.first
	case scenario.DamagedDisk:
		d.last = nil // the store's checksum makes a damaged file a missing one
	default:
	}
	if d.last == nil {
		return core.Snapshot{}, 0
	}
	return d.last.unpack(), max(0, now+d.wallShift-d.last.wall)
}

// save writes the station's memory to its disk. Few saves are ever read, and the
// timetable says which, so it skips the others.
func (w *worker) save() {
	st, d := w.station, &w.station.disk
	if d.full || !st.worthSaving {
		return
	}
	restarts, old, overwritten := w.future(st.saves.Next() + longestWait + core.Step)
	old = old && d.first == nil
	if !restarts || overwritten && !old {
		d.last = nil
		return
	}
	d.last = pack(st.node.Snapshot(), w.now+d.wallShift)
	if old {
		d.first = d.last
	}
}

// future reports whether the station's node will restart, whether ever with an
// old disk, and whether it is sure to run undisturbed until a time.
func (w *worker) future(until time.Duration) (restarts, old, undisturbed bool) {
	undisturbed = until < w.plan.Duration
	for events := w.station.events; len(events) > 0; {
		e := events[0]
		events = events[1:]
		switch e.Kind {
		case plan.Up:
			restarts, old = true, old || e.Disk == scenario.OldDisk
		case plan.Down, plan.Pause:
			undisturbed = undisturbed && e.At > until
		case plan.Move:
			events = w.plan.Nodes[e.Other].Events
		default:
		}
	}
	return restarts, old, undisturbed
}

func pack(s core.Snapshot, wall time.Duration) *file {
	f := &file{hosts: prefix.ListOf(s.Hosts), rest: s, wall: wall}
	f.rest.Hosts = nil
	return f
}

func (f *file) unpack() core.Snapshot {
	s := f.rest
	s.Hosts = f.hosts.Hosts()
	return s
}
