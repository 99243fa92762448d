// Package spoil does to a stopped node's state directory what a scenario's disk says.
package spoil

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/lab/scenario"
)

// Disk is a state directory, and a path outside it for the node's first memory.
type Disk struct{ Dir, First string }

// Memory is the path of the file that the node saves.
func (d Disk) Memory() string { return filepath.Join(d.Dir, "memory") }

// KeepFirst keeps the node's first saved memory for a later OldDisk, and
// reports whether there is one. A save replaces the file, so a link is a copy.
func (d Disk) KeepFirst() bool {
	err := os.Link(d.Memory(), d.First)
	return err == nil || errors.Is(err, fs.ErrExist)
}

// Prepare comes before a start. For a FullDisk the caller must then make the node's saves fail.
func (d Disk) Prepare(state scenario.Disk) error {
	switch state {
	case scenario.EmptyDisk:
		return os.RemoveAll(d.Dir)
	case scenario.FullDisk:
		// In the plan a node has its key from its first instant. A slow process may have been killed sooner.
		s, err := store.Open(d.Dir, slog.New(slog.DiscardHandler))
		if err != nil {
			return err
		}
		return s.Close()
	case scenario.OldDisk:
		return d.replaceMemory(d.First, func([]byte) {})
	case scenario.DamagedDisk:
		return d.replaceMemory(d.Memory(), func(b []byte) {
			for i := len(b) / 2; i < len(b); i += 97 {
				b[i] ^= 0x10
			}
		})
	default:
		return nil
	}
}

// replaceMemory does nothing if the node had not saved yet.
func (d Disk) replaceMemory(source string, change func([]byte)) error {
	content, err := os.ReadFile(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	change(content)
	if err := os.RemoveAll(d.Memory()); err != nil { // it may be linked to the old one
		return err
	}
	return os.WriteFile(d.Memory(), content, 0o600)
}
