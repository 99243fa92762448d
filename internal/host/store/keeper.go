package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/host/clock"
)

const (
	// When the usual size has grown to savedGrowth times the saved one, it is saved at once.
	// A crash must not take much from what the node requires.
	savedGrowth = 1.1
	// A save that takes over savePatience is reported, and does not hold up a stop.
	savePatience  = 10 * time.Second
	closePatience = time.Second
)

// State is what a node keeps between runs, beside its key.
type State struct {
	// Memory is written only if it has hosts or an operator's word, and Files only if it is not nil.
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

	// store is nil without a state directory.
	store *Store
	// Each file is written by one save at a time, which may never end. So neither waits for the other.
	memory, network slot
	// files is what the disk has. It belongs to whoever holds network.
	files NetworkFiles
	// closed is set by Close.
	closed atomic.Bool
}

// Keep opens a state directory. If dir is empty, the key is new and nothing is kept.
func Keep(dir string, log *slog.Logger, collect func(withMemory bool) State) (k *Keeper, err error) {
	k = &Keeper{log: log, collect: collect, due: clock.NewSignal(), memory: newSlot(memoryFile), network: newSlot(networkName)}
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
	k.worthy.Store(len(memory.Hosts) > 0)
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
		k.Save(ctx)
	}
}

// Save returns once the state is on the disk or has failed to get there, or after savePatience.
// The disk may then still finish, so another save is due.
func (k *Keeper) Save(ctx context.Context) {
	if k.store == nil {
		return
	}
	ctx, cancel := context.WithTimeoutCause(ctx, savePatience, errSlow)
	defer cancel()
	files := make(chan error, 1)
	go func() { files <- k.network.run(ctx, k.writeFiles) }()
	err := cmp.Or(k.memory.run(ctx, k.writeMemory), <-files)
	if errors.Is(err, errSlow) {
		k.SaveSoon()
	}
	if !errors.Is(err, context.Canceled) {
		k.note(err)
	}
}

func (k *Keeper) writeMemory() error {
	if k.closed.Load() {
		return nil
	}
	if m, worth := k.memoryToSave(); worth {
		return k.store.SaveMemory(m)
	}
	return nil
}

// memoryToSave leaves out the hosts of half a crawl. What is left is worth saving only for an operator's word.
func (k *Keeper) memoryToSave() (m Memory, worth bool) {
	// This waits for the node's step to end. The caller may have seen it serve before Watch has.
	m = k.collect(true).Memory
	if k.worthy.Load() {
		return m, len(m.Hosts) > 0
	}
	m.Hosts = nil
	return m, m.Usual.Accepted
}

func (k *Keeper) writeFiles() error {
	files := k.collect(false).Files
	if files == nil || reflect.DeepEqual(*files, k.files) || k.closed.Load() {
		return nil
	}
	err := k.store.SaveNetworkFiles(*files)
	if err == nil {
		k.files = *files
	}
	return err
}

// note records the outcome of a save.
func (k *Keeper) note(err error) {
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

// LastError returns why the last save failed, or nothing.
func (k *Keeper) LastError() string {
	if text := k.lastError.Load(); text != nil {
		return *text
	}
	return ""
}

// Close unlocks the directory. Later saves do nothing. If a save hangs, the directory stays
// locked until that ends, since it could overwrite another node's files, and Close does not wait.
func (k *Keeper) Close() error {
	if k.store == nil || k.closed.Swap(true) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), closePatience)
	defer cancel()
	err := wait(ctx, start(func() error {
		for _, s := range []slot{k.memory, k.network} {
			_ = s.take(context.Background()) // it fails only when the context ends
			defer s.release()
		}
		return k.store.Close()
	}))
	if errors.Is(err, context.DeadlineExceeded) {
		k.log.Warn("a save has not ended; the state directory stays locked until it does")
		return nil
	}
	return err
}
