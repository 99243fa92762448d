package testbed

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"

	"github.com/gofrs/flock"

	"github.com/tessellate/peersample/internal/host/store"
	"github.com/tessellate/peersample/lab/scenario"
)

// workspace is the folder of one host's state directories, sockets and logs.
// Its name comes from the run, so a host that is started again finds its own
// nodes' disks, and never those of another run.
type workspace struct {
	dir       string
	temporary bool
	lock      *flock.Flock
}

// openWorkspace makes a folder in parent, or a temporary one if parent is empty.
func openWorkspace(parent, name string) (*workspace, error) {
	w := &workspace{temporary: parent == ""}
	if w.temporary {
		parent = os.TempDir()
	}
	var err error
	if w.dir, err = filepath.Abs(filepath.Join(parent, name)); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(w.dir, 0o700); err != nil {
		return nil, err
	}
	w.lock = flock.New(filepath.Join(w.dir, "lock"))
	if locked, err := w.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("the same command is already running here: %s is locked", w.dir)
	}
	return w, nil
}

func (w *workspace) close() {
	if w.temporary {
		_ = os.RemoveAll(w.dir) // what stays is only litter in the temporary folder
	}
	_ = w.lock.Close()
}

// disk is one node's state directory, and the files beside it.
type disk string

func (w *workspace) disk(node int) disk { return disk(filepath.Join(w.dir, "node"+strconv.Itoa(node))) }

func (d disk) log() string        { return string(d) + ".log" }
func (d disk) socketName() string { return filepath.Base(string(d)) + ".sock" }
func (d disk) memory() string     { return filepath.Join(string(d), "memory") }
func (d disk) oldMemory() string  { return string(d) + ".old" }

func (d disk) exists() bool {
	_, err := os.Stat(string(d))
	return err == nil
}

// keepFirstMemory keeps the node's first saved memory for a later OldDisk, and
// reports whether there is one. A save replaces the file, so a link is a copy.
func (d disk) keepFirstMemory() bool {
	err := os.Link(d.memory(), d.oldMemory())
	return err == nil || errors.Is(err, fs.ErrExist)
}

// prepare puts the disk of a stopped node in the state that the plan asks for.
func (d disk) prepare(state scenario.Disk) error {
	switch state {
	case scenario.EmptyDisk:
		return os.RemoveAll(string(d))
	case scenario.FullDisk:
		// In the plan a node has its key from its first instant. A slow process may have been killed sooner.
		s, err := store.Open(string(d), slog.New(slog.DiscardHandler))
		if err != nil {
			return err
		}
		return s.Close()
	case scenario.OldDisk:
		return d.replaceMemory(d.oldMemory(), func([]byte) {})
	case scenario.DamagedDisk:
		return d.replaceMemory(d.memory(), func(b []byte) {
			for i := len(b) / 2; i < len(b); i += 97 {
				b[i] ^= 0x10
			}
		})
	default:
		return nil
	}
}

// replaceMemory does nothing if the node had not saved yet.
func (d disk) replaceMemory(source string, change func([]byte)) error {
	content, err := os.ReadFile(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	change(content)
	if err := os.RemoveAll(d.memory()); err != nil { // it may be linked to the old one
		return err
	}
	return os.WriteFile(d.memory(), content, 0o600)
}
