package node

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/host/store"
	"github.com/tessellate/peersample/internal/protocol/core"
)

// When the usual size has grown to savedGrowth times the saved one, it is saved at once.
// A crash must not take much from what the node requires.
const savedGrowth = 1.1

// disk decides what a node keeps between runs, and when it is written.
type disk struct {
	// store is nil for a node without a state directory.
	store *store.Store
	key   [32]byte
	log   *slog.Logger

	// worthy is set once the core holds a memory of the whole network: it has
	// served, or was given one.
	worthy atomic.Bool
	due    signal
	// saving keeps two saves apart.
	saving sync.Mutex
	// timetable belongs to the loop, as does savedUsual, the usual size when a save was last due.
	timetable  store.Schedule
	savedUsual float64

	failures  atomic.Uint64
	lastError atomic.Pointer[string]
}

func openDisk(dir string, log *slog.Logger) (*disk, error) {
	d := &disk{log: log, due: newSignal()}
	if dir == "" {
		d.key = newEntropy()
		return d, nil
	}
	opened, err := store.Open(dir, log)
	if err != nil {
		return nil, err
	}
	d.store, d.key = opened, opened.Key()
	return d, nil
}

// recall returns the saved memory, if any, and how long ago it was saved.
func (d *disk) recall(network string, wall time.Time) (core.Snapshot, time.Duration) {
	if d.store == nil {
		return core.Snapshot{}, 0
	}
	m, ok := d.store.LoadMemory(network)
	if !ok {
		return core.Snapshot{}, 0
	}
	d.worthy.Store(true)
	// Downtime only lowers the usual size, so none is the cautious reading of a clock set back.
	return core.Snapshot{Hosts: m.Hosts, Usual: m.Usual, UsualIPv6: m.UsualIPv6, Floors: m.Floors, Served: m.Served}, max(0, wall.Sub(m.SavedAt))
}

// schedule is called by the loop at each step.
func (d *disk) schedule(now core.Instant, serving bool, usual float64) {
	due := d.timetable.Due(now, serving)
	if due || usual > savedGrowth*d.savedUsual {
		d.savedUsual = usual
		d.due.raise()
	}
}

func (d *disk) close() error {
	if d.store == nil {
		return nil
	}
	return d.store.Close()
}

func (n *Node) saveWhenDue() {
	for n.disk.due.wait(n.done) {
		n.save()
	}
}

// saveMemory holds mu only to copy the memory.
func (n *Node) saveMemory() error {
	if !n.disk.worthy.Load() {
		return nil
	}
	n.enter()
	snapshot := n.core.Snapshot()
	n.mu.Unlock()
	if len(snapshot.Hosts) == 0 {
		return nil
	}
	return n.disk.store.SaveMemory(store.Memory{
		Network: n.config.Network, SavedAt: n.Wall(), Hosts: snapshot.Hosts,
		Usual: snapshot.Usual, UsualIPv6: snapshot.UsualIPv6, Floors: snapshot.Floors, Served: snapshot.Served,
	})
}

// save writes what the node keeps. A full or broken disk costs a warning.
func (n *Node) save() {
	d := n.disk
	if d.store == nil {
		return
	}
	d.saving.Lock()
	defer d.saving.Unlock()
	err := n.saveWithFiles()
	var text *string
	if err != nil {
		d.failures.Add(1)
		text = new(err.Error())
	}
	failedBefore := d.lastError.Swap(text) != nil
	switch {
	case err != nil && !failedBefore:
		d.log.Warn("cannot save the memory; carrying on without", "error", err)
	case err == nil && failedBefore:
		d.log.Info("the memory can be saved again")
	}
}
