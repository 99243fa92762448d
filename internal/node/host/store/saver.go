package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/term"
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

// Saver decides when a running node's state is written. A full or broken disk costs
// a warning. It is safe for concurrent use, except for Watch.
type Saver struct {
	Key [32]byte
	// Failures counts the saves that failed.
	Failures atomic.Uint64

	log *slog.Logger
	// collect is told whether the hosts are worth copying.
	collect func(withHosts bool) State
	// worthy is set once the node holds a memory of the whole network: it has served, or was given one.
	worthy atomic.Bool
	// served is set once it has served in this run, and idle is for how long it has not since.
	served    atomic.Bool
	idle      atomic.Int64
	due       clock.Signal
	lastError atomic.Pointer[string]

	// timetable belongs to Watch, as do lastServed and savedUsual, the usual size when a save was last due.
	timetable  Schedule
	lastServed time.Duration
	savedUsual float64

	// store is nil without a state directory.
	store *Store
	// Each file is written by one save at a time, which may never end. So none waits for another.
	memory, network, term slot
	// files is what the disk has. Twice says that both copies have it. They belong to whoever holds network.
	files NetworkFiles
	twice bool
	// recalled is the memory that it was given, without the hosts. Intact says that the disk still has it, and belongs to whoever holds memory.
	recalled Memory
	intact   bool
	// lastTerm is what the last run has left.
	lastTerm term.Term
	// closed is set by Close.
	closed atomic.Bool
}

// NewSaver opens a state directory. If dir is empty, the key is new and nothing is kept.
func NewSaver(dir string, log *slog.Logger, collect func(withHosts bool) State) (sv *Saver, err error) {
	sv = &Saver{log: log, collect: collect, due: clock.NewSignal(), memory: newSlot(memoryFile), network: newSlot(networkName), term: newSlot(termFile), lastTerm: term.Unknown}
	if dir == "" {
		_, _ = rand.Read(sv.Key[:]) // documented never to fail
		return sv, nil
	}
	sv.store, err = Open(dir, log)
	if err != nil {
		return nil, err
	}
	sv.Key = sv.store.Key()
	return sv, nil
}

// Recall returns what the last run saved, with zeros for what is missing. Call it before any save.
// After an error, which says that a file could not be read, the caller must close the Saver.
func (sv *Saver) Recall(network string) (Memory, NetworkFiles, error) {
	if sv.store == nil {
		return Memory{}, NetworkFiles{}, nil
	}
	files, err := sv.store.LoadNetworkFiles()
	if err == nil {
		sv.lastTerm, err = sv.store.loadTerm()
	}
	if err != nil {
		return Memory{}, files, err
	}
	sv.files = files
	sv.twice = sv.store.holds(networkName, files) && sv.store.holds(networkCopyName, files)
	memory, err := sv.store.LoadMemory(network)
	sv.worthy.Store(len(memory.Hosts) > 0)
	sv.recalled, sv.intact = memory, len(memory.Hosts) > 0
	sv.recalled.Hosts, sv.recalled.Usual.Sizes = nil, slices.Clone(memory.Usual.Sizes)
	return memory, files, err
}

// Watch is called at each step of the node, with the size that it has lastingly seen.
func (sv *Saver) Watch(now time.Duration, serving bool, usual float64) {
	if serving {
		sv.worthy.Store(true)
		sv.served.Store(true)
		sv.lastServed = now
	}
	sv.idle.Store(int64(now - sv.lastServed))
	due := sv.timetable.Due(now, serving)
	if due || usual > savedGrowth*sv.savedUsual {
		sv.savedUsual = usual
		sv.SaveSoon()
	}
}

// SaveSoon has Run save the state.
func (sv *Saver) SaveSoon() { sv.due.Raise() }

// Run saves whenever that is due, until ctx ends.
func (sv *Saver) Run(ctx context.Context) {
	for sv.due.Wait(ctx) {
		sv.Save(ctx)
	}
}

// Save returns once the state is on the disk or has failed to get there, or after savePatience.
// The disk may then still finish, so another save is due.
func (sv *Saver) Save(ctx context.Context) {
	if sv.store == nil {
		return
	}
	ctx, cancel := context.WithTimeoutCause(ctx, savePatience, errSlow)
	defer cancel()
	files := make(chan error, 1)
	go func() { files <- sv.network.run(ctx, sv.writeFiles) }()
	err := cmp.Or(sv.memory.run(ctx, sv.writeMemory), <-files)
	if errors.Is(err, errSlow) {
		sv.SaveSoon()
	}
	if !errors.Is(err, context.Canceled) {
		sv.note(err)
	}
}

func (sv *Saver) writeMemory() error {
	if sv.closed.Load() || !sv.hasNews() {
		return nil
	}
	if m, worth := sv.memoryToSave(); worth {
		sv.intact = false
		return sv.store.SaveMemory(m)
	}
	return nil
}

// hasNews reports whether the memory may be worth a copy. Until a node serves, it would save the hosts that it was given, or none.
func (sv *Saver) hasNews() bool {
	// This waits for the node's step to end. The caller may have seen it serve before Watch has.
	m := sv.collect(false).Memory
	same := sv.intact && m.Met == sv.recalled.Met && reflect.DeepEqual(m.Usual, sv.recalled.Usual)
	return sv.served.Load() || m.Usual.Accepted || sv.worthy.Load() && !same
}

// memoryToSave leaves out the hosts of half a crawl. What is left is worth saving only for an operator's word.
func (sv *Saver) memoryToSave() (m Memory, worth bool) {
	// This waits for the node's step to end. The caller may have seen it serve before Watch has.
	m = sv.collect(true).Memory
	// A start trusts a fresh memory, and one that is only saved again is not. An operator's word lapses by the same date, so it renews that.
	switch {
	case m.Usual.Accepted:
	case sv.served.Load():
		m.SavedAt = m.SavedAt.Add(-time.Duration(sv.idle.Load()))
	default:
		m.SavedAt = sv.recalled.SavedAt
	}
	if sv.worthy.Load() {
		return m, len(m.Hosts) > 0
	}
	m.Hosts = nil
	return m, m.Usual.Accepted
}

func (sv *Saver) writeFiles() error {
	files := sv.collect(false).Files
	if files == nil || sv.twice && reflect.DeepEqual(*files, sv.files) || sv.closed.Load() {
		return nil
	}
	err := sv.store.SaveNetworkFiles(*files)
	if err == nil {
		sv.files = *files
		err = sv.store.replace(networkCopyName, networkParts(*files)...)
	}
	sv.twice = err == nil
	return err
}

// note records the outcome of a save.
func (sv *Saver) note(err error) {
	var text *string
	if err != nil {
		sv.Failures.Add(1)
		text = new(err.Error())
	}
	failedBefore := sv.lastError.Swap(text) != nil
	switch {
	case err != nil && !failedBefore:
		sv.log.Warn("cannot save the memory; carrying on without", "error", err)
	case err == nil && failedBefore:
		sv.log.Info("the memory can be saved again")
	}
}

// LastError returns why the last save failed, or nothing.
func (sv *Saver) LastError() string {
	if text := sv.lastError.Load(); text != nil {
		return *text
	}
	return ""
}

// Close unlocks the directory. Later saves do nothing. If a save hangs, the directory stays
// locked until that ends, since it could overwrite another node's files, and Close does not wait.
func (sv *Saver) Close() error {
	if sv.store == nil || sv.closed.Swap(true) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), closePatience)
	defer cancel()
	err := wait(ctx, start(func() error {
		for _, s := range []slot{sv.memory, sv.network, sv.term} {
			_ = s.take(context.Background()) // it fails only when the context ends
			defer s.release()
		}
		return sv.store.Close()
	}))
	if errors.Is(err, context.DeadlineExceeded) {
		sv.log.Warn("a save has not ended; the state directory stays locked until it does")
		return nil
	}
	return err
}
