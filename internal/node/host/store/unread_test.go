package store

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
)

// failingDisk fails so many reads of one file.
type failingDisk struct {
	systemDisk
	name     string
	failures int
}

func (d *failingDisk) read(path string, limit int64) ([]byte, error) {
	if filepath.Base(path) == d.name && d.failures > 0 {
		d.failures--
		return nil, syscall.EIO
	}
	return d.systemDisk.read(path, limit)
}

func TestAStartHasAllThatWasSavedOrFails(t *testing.T) {
	for _, name := range []string{networkName, networkCopyName, memoryFile} {
		for failures := range 3 * readTries {
			sv := saverOn(t, &failingDisk{name: name, failures: failures}, new(atomic.Value))
			memory, files, err := sv.Recall("")
			if whole := len(memory.Hosts) > 0 && len(files.Signed) == 1; err == nil && !whole || err != nil && failures <= 1 {
				t.Errorf("%d failed reads of %s gave %v, %q and %v", failures, name, memory.Hosts, files.Signed, err)
			}
			check(t, sv.Close())
		}
	}
}

func TestTheCopyStandsInForAFileThatWasMovedAway(t *testing.T) {
	sv := saverOn(t, systemDisk{}, new(atomic.Value))
	check(t, os.Remove(sv.store.path(networkName)))
	if _, files, err := sv.Recall(""); err != nil || len(files.Signed) != 1 {
		t.Errorf("it has %q (%v)", files.Signed, err)
	}
	check(t, sv.Close())
}
