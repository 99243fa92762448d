package testbed

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/tessellate/peersample/internal/host/store"
	"github.com/tessellate/peersample/lab/machine"
	"github.com/tessellate/peersample/lab/scenario"
)

// disk is a node's state directory, to which the plan's faults are applied.
type disk struct{ machine.Disk }

func (d disk) dir() string       { return string(d.Disk) }
func (d disk) memory() string    { return filepath.Join(d.dir(), "memory") }
func (d disk) oldMemory() string { return d.dir() + ".old" }

// programDir is the part of the disk that a user's program has.
func (d disk) programDir() string { return d.dir() + ".program" }

func (d disk) exists() bool {
	_, err := os.Stat(d.dir())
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
		return errors.Join(os.RemoveAll(d.dir()), os.RemoveAll(d.programDir()))
	case scenario.FullDisk:
		// In the plan a node has its key from its first instant. A slow process may have been killed sooner.
		s, err := store.Open(d.dir(), slog.New(slog.DiscardHandler))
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
