package store

import (
	"errors"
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

func TestALinkToAVolumeThatIsLateIsNeverTakenForAbsentNorReplaced(t *testing.T) {
	names := []string{keyFile, keyCopyFile, networkName, memoryFile}
	for linked := 1; linked < 1<<len(names); linked++ {
		sv := saverOn(t, systemDisk{}, new(atomic.Value))
		check(t, sv.Close())
		dir, volume, late := sv.store.dir, filepath.Join(t.TempDir(), "volume"), t.TempDir()
		for i, name := range names {
			if linked>>i&1 == 1 {
				check(t, os.Rename(filepath.Join(dir, name), filepath.Join(late, name)))
				check(t, os.Symlink(filepath.Join(volume, name), filepath.Join(dir, name)))
			}
		}
		start := func() error {
			again, err := NewSaver(dir, sv.log, sv.collect)
			if err != nil {
				return err
			}
			defer again.Close()
			memory, files, err := again.Recall("")
			if again.Key != sv.Key || err == nil && (len(memory.Hosts) == 0 || len(files.Signed) == 0) {
				t.Errorf("with the links %04b it has another key, or has lost a file", linked)
			}
			return err
		}
		checked := CheckReadable(dir)
		if err, oneKey := start(), linked == 1 || linked == 2; (err == nil) != oneKey || (checked == nil) != oneKey {
			t.Errorf("with the links %04b a start gives %v, and a check %v", linked, err, checked)
		}
		check(t, os.Rename(late, volume))
		check(t, start())
		for i, name := range names {
			if _, err := os.Readlink(filepath.Join(dir, name)); linked>>i&1 == 1 && err != nil {
				t.Errorf("with the links %04b: %v", linked, err)
			}
		}
	}
}

// closedDisk has one file that belongs to another user.
type closedDisk struct {
	*frailDisk
	name string
}

func (d closedDisk) read(path string, limit int64) ([]byte, error) {
	if path == d.name {
		return nil, os.ErrPermission
	}
	return d.frailDisk.read(path, limit)
}

func TestAKeyOfAnotherUserIsNeverReplacedByTheOtherCopy(t *testing.T) {
	for _, name := range []string{keyFile, keyCopyFile} {
		d := newFrailDisk(files{keyFile: encodeKey([32]byte{1}), keyCopyFile: encodeKey([32]byte{2})}, -1)
		s := storeOn(d)
		s.disk = closedDisk{d, name}
		if err := s.loadKey(); !errors.Is(err, os.ErrPermission) || len(d.seen) != 2 {
			t.Errorf("with %s closed it says %v, and has %d files", name, err, len(d.seen))
		}
	}
}
