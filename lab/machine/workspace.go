package machine

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/gofrs/flock"
)

// Workspace is the folder of one host's state directories, sockets and logs.
// Its name comes from the run, so a host that is started again finds its own
// nodes' disks, and never those of another run.
type Workspace struct {
	Dir       string
	temporary bool
	lock      *flock.Flock
}

// OpenWorkspace makes a folder in parent, or a temporary one if parent is empty.
func OpenWorkspace(parent, name string) (*Workspace, error) {
	w := &Workspace{temporary: parent == ""}
	if w.temporary {
		parent = os.TempDir()
	}
	var err error
	if w.Dir, err = filepath.Abs(filepath.Join(parent, name)); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(w.Dir, 0o700); err != nil {
		return nil, err
	}
	w.lock = flock.New(filepath.Join(w.Dir, "lock"))
	if locked, err := w.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("the same command is already running here: %s is locked", w.Dir)
	}
	return w, nil
}

// Close unlocks the folder, and removes it if it is temporary.
func (w *Workspace) Close() {
	if w.temporary {
		_ = os.RemoveAll(w.Dir) // what stays is only litter in the temporary folder
	}
	_ = w.lock.Close()
}

// Disk is one node's state directory, and the files beside it.
type Disk string

// Disk returns that of a node.
func (w *Workspace) Disk(node int) Disk { return Disk(filepath.Join(w.Dir, "node"+strconv.Itoa(node))) }

// Log is the path of the node's output.
func (d Disk) Log() string { return string(d) + ".log" }

// SocketName is the name of the node's API socket in the workspace.
func (d Disk) SocketName() string { return filepath.Base(string(d)) + ".sock" }
