package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"
)

// These write the files that are kept outside a state directory, such as publishers' keys. A kill or a
// power cut leaves a file as it was or whole, and a change that has returned outlasts both.

// Create makes a file. It replaces none but an empty one, as a killed command of an earlier release can leave.
func Create(path string, data []byte, mode fs.FileMode) error {
	return inFolder(path, func() error {
		if err := CheckFree(path); err != nil {
			return err
		}
		return writeWhole(path, data, mode)
	})
}

// CheckFree returns an error if something is in the way of Create.
func CheckFree(path string) error {
	switch info, err := os.Lstat(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case info.Size() > 0 || !info.Mode().IsRegular():
		return &fs.PathError{Op: "create", Path: path, Err: syscall.EEXIST}
	}
	return nil
}

// Update gives a file the contents that next returns. No other process changes its folder between the two.
func Update(path string, mode fs.FileMode, next func() ([]byte, error)) error {
	return inFolder(path, func() error {
		data, err := next()
		if err != nil {
			return err
		}
		return writeWhole(path, data, mode)
	})
}

// Remove deletes a file.
func Remove(path string) error { return inFolder(path, func() error { return os.Remove(path) }) }

// syncFolder is replaced by a test, since only a power cut shows that it was called.
var syncFolder = syncDir

// inFolder locks a file's folder for a change, and then syncs it.
func inFolder(path string, change func() error) error {
	folder := filepath.Dir(path)
	lock := flock.New(folder, flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		return err
	}
	err := change()
	if err == nil {
		err = syncFolder(folder)
	}
	return errors.Join(err, lock.Unlock())
}

// writeWhole needs the folder's lock. That makes one temporary name enough, so kills leave no pile of secrets.
func writeWhole(path string, data []byte, mode fs.FileMode) error {
	temporary := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".partial")
	err := systemDisk{}.write(temporary, data)
	if err == nil {
		_ = os.Chmod(temporary, mode) // it only widens the mode, and a memory stick may have none
		err = os.Rename(temporary, path)
	}
	if err != nil {
		_ = os.Remove(temporary) // it may not have been made
	}
	return err
}

var errDangling = errors.New("it is a link to a file that is not there, as when a volume is not mounted yet")

// OpenFile is os.Open, except that a link whose target is missing does not pass for a file that is absent.
func OpenFile(path string) (*os.File, error) {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if info, _ := os.Lstat(path); info != nil && info.Mode()&fs.ModeSymlink != 0 {
			err = &fs.PathError{Op: "open", Path: path, Err: errDangling}
		}
	}
	return f, err
}
