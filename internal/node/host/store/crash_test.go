package store

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"syscall"
	"testing"
)

type files map[string][]byte

// frailDisk models the least that a file system promises: a change to a name
// lasts only once the directory is synced, and a write that is cut short is torn.
type frailDisk struct {
	seen, durable files
	// steps is how many more succeed; negative means all. After that the process
	// is dead and nothing works, unless only the disk is full.
	steps int
	full  bool
}

var errDead = errors.New("the process is dead")

func newFrailDisk(durable files, steps int) *frailDisk {
	return &frailDisk{seen: maps.Clone(durable), durable: maps.Clone(durable), steps: steps}
}

func (d *frailDisk) step(change func()) error {
	if d.steps == 0 {
		return errDead
	}
	d.steps--
	change()
	return nil
}

func (d *frailDisk) read(path string, _ int64) ([]byte, error) {
	if data, ok := d.seen[path]; ok {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (d *frailDisk) write(path string, parts ...[]byte) error {
	data := slices.Concat(parts...)
	if err := d.step(func() { d.seen[path] = data[:len(data)/2] }); err != nil {
		return err
	} else if d.full {
		return syscall.ENOSPC
	}
	return d.step(func() { d.seen[path] = data })
}

func (d *frailDisk) rename(from, to string) error {
	return d.step(func() { d.seen[to] = d.seen[from]; delete(d.seen, from) })
}

func (d *frailDisk) remove(path string) error { return d.step(func() { delete(d.seen, path) }) }

func (d *frailDisk) syncDir(string) error { return d.step(func() { d.durable = maps.Clone(d.seen) }) }

// outcomes lists what a power loss can leave: each unsynced name old or new.
func (d *frailDisk) outcomes() []files {
	names := maps.Clone(d.durable)
	maps.Copy(names, d.seen)
	all := []files{d.durable}
	for name := range names {
		data, exists := d.seen[name]
		if old, existed := d.durable[name]; exists == existed && bytes.Equal(old, data) {
			continue
		}
		for _, without := range slices.Clone(all) {
			with := maps.Clone(without)
			if with[name] = data; !exists {
				delete(with, name)
			}
			all = append(all, with)
		}
	}
	return all
}

func storeOn(d *frailDisk) *Store { return &Store{disk: d, log: slog.New(slog.DiscardHandler)} }

// crashEverywhere kills a start at each of its steps, with and without a power
// loss, and does the same to the starts that follow. Once one has succeeded, or
// if want is given, every later one must find the same key.
func crashEverywhere(t *testing.T, from *frailDisk, want *[32]byte, depth int) (starts int) {
	t.Helper()
	for steps := 0; ; steps++ {
		d := &frailDisk{seen: maps.Clone(from.seen), durable: maps.Clone(from.durable), steps: steps}
		if depth == 0 {
			d.steps = -1
		}
		s, promised := storeOn(d), want
		switch err := s.loadKey(); {
		case err != nil && !errors.Is(err, errDead):
			t.Fatalf("cannot start from %q: %v", from.seen, err)
		case err == nil && want != nil && s.key != *want:
			t.Fatalf("the key changed, starting from %q", from.seen)
		case err == nil:
			promised = &s.key
		}
		if starts++; depth > 0 {
			starts += crashEverywhere(t, d, promised, depth-1)
			for _, left := range d.outcomes() {
				starts += crashEverywhere(t, newFrailDisk(left, 0), promised, depth-1)
			}
		}
		if d.steps != 0 {
			return starts
		}
	}
}

func TestKeySurvivesACrashAtEveryStep(t *testing.T) {
	key := [32]byte{1, 2, 3}
	good, bad := encodeKey(key), []byte("rubbish")
	t.Log(crashEverywhere(t, newFrailDisk(files{}, 0), nil, 3), "starts from an empty directory")
	for _, start := range []files{
		{keyFile: good}, {keyCopyFile: good}, {keyFile: bad, keyCopyFile: good}, {keyFile: good, keyCopyFile: bad},
	} {
		t.Log(crashEverywhere(t, newFrailDisk(start, 0), &key, 3), "starts during a repair")
	}
}

func TestMemoryIsOldOrNewAfterACrashAtEveryStep(t *testing.T) {
	newer := sampleMemory
	newer.Met, newer.Hosts = 7, newer.Hosts[:host4Size]
	for steps, saved := 0, false; !saved; steps++ {
		d := newFrailDisk(files{memoryFile: encodeMemory(sampleMemory)}, steps)
		saved = storeOn(d).SaveMemory(newer) == nil
		for _, left := range d.outcomes() {
			m, _ := storeOn(newFrailDisk(left, -1)).LoadMemory("fixture")
			if !reflect.DeepEqual(m, newer) && (saved || !reflect.DeepEqual(m, sampleMemory)) {
				t.Fatalf("after %d steps (saved: %v) the memory is %+v", steps, saved, m)
			}
		}
	}
}

func TestFullDiskLosesNothing(t *testing.T) {
	key := [32]byte{1, 2, 3}
	start := files{keyCopyFile: encodeKey(key), memoryFile: encodeMemory(sampleMemory)}
	d := newFrailDisk(start, -1)
	d.full = true
	s := storeOn(d)
	if err := s.loadKey(); err != nil || s.key != key {
		t.Fatalf("key %x, error %v", s.key, err)
	}
	if err := s.SaveMemory(Memory{}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("saving gave %v", err)
	}
	if !reflect.DeepEqual(d.seen, start) {
		t.Fatalf("the directory holds %q", d.seen)
	}
	d.seen = files{}
	if err := s.loadKey(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a key that cannot be saved must not be used, but got %v", err)
	}
}

func encodeMemory(m Memory) []byte { return slices.Concat(memoryParts(m)...) }
