package store

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/host/clock"
)

// When the usual size has grown to savedGrowth times the saved one, it is saved at once.
// A crash must not take much from what the node requires.
const savedGrowth = 1.1

// State is what a node keeps between runs, beside its key.
type State struct {
	// Memory is not written if it has no hosts, nor Files if it is nil.
	Memory Memory
	Files  *NetworkFiles
}

// Keeper decides when a running node's state is written. A full or broken disk costs
// a warning. It is safe for concurrent use, except for Watch.
type Keeper struct {
	Key [32]byte
	// Failures counts the saves that failed.
	Failures atomic.Uint64

	log *slog.Logger
	// collect is told whether the memory is worth copying.
	collect func(withMemory bool) State
	// worthy is set once the node holds a memory of the whole network: it has served, or was given one.
	worthy    atomic.Bool
	due       clock.Signal
	lastError atomic.Pointer[string]

	// timetable belongs to Watch, as does savedUsual, the usual size when a save was last due.
	timetable  Schedule
	savedUsual float64

	// mu keeps two saves apart, and guards what follows.
	mu sync.Mutex
	// store is nil without a state directory, and after Close.
	store *Store
	files NetworkFiles
}

// Keep opens a state directory. If dir is empty, the key is new and nothing is kept.
func Keep(dir string, log *slog.Logger, collect func(withMemory bool) State) (k *Keeper, err error) {
	k = &Keeper{log: log, collect: collect, due: clock.NewSignal()}
	if dir == "" {
		_, _ = rand.Read(k.Key[:]) // documented never to fail
		return k, nil
	}
	k.store, err = Open(dir, log)
	if err != nil {
		return nil, err
	}
	k.Key = k.store.Key()
	return k, nil
}

// Recall returns what the last run saved, with zeros for what is missing. Call it before any save.
func (k *Keeper) Recall(network string) (Memory, NetworkFiles) {
	if k.store == nil {
		return Memory{}, NetworkFiles{}
	}
	k.files = k.store.LoadNetworkFiles()
	memory, ok := k.store.LoadMemory(network)
	if !ok {
		return Memory{}, k.files
	}
	k.worthy.Store(true)
	return memory, k.files
}

// Watch is called at each step of the node, with the size that it has lastingly seen.
func (k *Keeper) Watch(now time.Duration, serving bool, usual float64) {
	if serving {
		k.worthy.Store(true)
	}
	due := k.timetable.Due(now, serving)
	if due || usual > savedGrowth*k.savedUsual {
		k.savedUsual = usual
		k.SaveSoon()
	}
}

// SaveSoon has Run save the state.
func (k *Keeper) SaveSoon() { k.due.Raise() }

// Run saves whenever that is due, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for k.due.Wait(ctx) {
		k.Save()
	}
}

// Save returns once the state is on the disk, or has failed to get there.
func (k *Keeper) Save() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.store == nil {
		return
	}
	err := k.write(k.collect(k.worthy.Load()))
	var text *string
	if err != nil {
		k.Failures.Add(1)
		text = new(err.Error())
	}
	failedBefore := k.lastError.Swap(text) != nil
	switch {
	case err != nil && !failedBefore:
		k.log.Warn("cannot save the memory; carrying on without", "error", err)
	case err == nil && failedBefore:
		k.log.Info("the memory can be saved again")
	}
}

// write saves the memory first. In that order no crash leaves a new file beside the usual size that it has reset.
func (k *Keeper) write(s State) (err error) {
	if len(s.Memory.Hosts) > 0 {
		err = k.store.SaveMemory(s.Memory)
	}
	if s.Files == nil || reflect.DeepEqual(*s.Files, k.files) {
		return err
	}
	filesErr := k.store.SaveNetworkFiles(*s.Files)
	if filesErr == nil {
		k.files = *s.Files
	}
	return errors.Join(err, filesErr)
}

// LastError returns why the last save failed, or nothing.
func (k *Keeper) LastError() string {
	if text := k.lastError.Load(); text != nil {
		return *text
	}
	return ""
}

// Close unlocks the directory. Later saves do nothing.
func (k *Keeper) Close() (err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.store != nil {
		err, k.store = k.store.Close(), nil
	}
	return err
}
