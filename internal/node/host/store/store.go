// Package store keeps a node's key and memory in a directory:
//
//	lock            held while a node runs
//	key, key.copy   the secret key, twice, so that it survives one damaged file
//	memory          the remembered hosts and the usual size
//	network         the signed network files
//	network.copy    the same, a moment later, for when that is damaged
//	term            which applications may go on taking queries
//	NAME.damaged    a file that failed its checks, kept for inspection
//
// The key cannot be remade, so trouble with it stops the node. So does any other
// file that may be intact but cannot be read, since the node would write over it. A file is written beside its final
// name, synced and renamed, and then the directory is synced.
package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// ErrLocked means that another node uses the directory.
var ErrLocked = errors.New("it is in use by another node")

// Store is an open state directory. Each of its files takes one writer at a time.
type Store struct {
	dir  string
	log  *slog.Logger
	disk disk
	lock *flock.Flock
	key  [32]byte
}

// Open makes the directory if need be, locks it, and loads or makes the key,
// which is safe from power loss by the time that Open returns.
func Open(dir string, log *slog.Logger) (*Store, error) {
	s := &Store{dir: dir, log: log, disk: systemDisk{}}
	if err := s.open(); err != nil {
		return nil, explain(dir, err)
	}
	return s, nil
}

func explain(dir string, err error) error {
	if errors.Is(err, os.ErrPermission) {
		err = fmt.Errorf("%w; give the directory and its files to the user that runs the node (chown -R %d %q), and delete nothing", err, os.Geteuid(), dir)
	}
	return fmt.Errorf("state directory %s: %w", dir, err)
}

// CheckReadable returns the error with which a start would refuse the files in dir. It changes nothing
// there. Another user's directory may be closed to whoever checks, and that is no fault.
func CheckReadable(dir string) error {
	s := &Store{dir: dir, disk: systemDisk{}}
	switch _, err := s.findKey(); {
	case errors.Is(err, os.ErrPermission) && !isOwn(dir):
		return nil
	case err != nil:
		return explain(dir, err)
	}
	_, _, err := s.readNetworkFiles()
	_, memoryErr := s.read(memoryFile, maxMemoryFile)
	_, termErr := s.read(termFile, maxTermFile)
	return errors.Join(err, s.unread(memoryFile, memoryErr), s.unread(termFile, termErr))
}

func (s *Store) open() error {
	if err := makeDir(s.dir); err != nil {
		return err
	}
	s.lock = flock.New(s.path("lock"))
	if locked, err := s.lock.TryLock(); err != nil {
		return err
	} else if !locked {
		return ErrLocked
	}
	if err := s.loadKey(); err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

// Close unlocks the directory.
func (s *Store) Close() error { return s.lock.Unlock() }

func (s *Store) path(name string) string { return filepath.Join(s.dir, name) }

// replace gives a file new contents, so that a crash leaves the old or the new.
func (s *Store) replace(name string, parts ...[]byte) error {
	// The lock makes one temporary name enough, so crashes leave no pile of them.
	temporary := s.path(name + ".new")
	err := s.disk.write(temporary, parts...)
	if err == nil {
		err = s.disk.rename(temporary, s.path(name))
	}
	if err != nil {
		_ = s.disk.remove(temporary) // on a full disk, give the room back
		return err
	}
	return s.disk.syncDir(s.dir)
}

// setAside moves a damaged file out of the way, over any earlier one.
func (s *Store) setAside(name string) error {
	return s.disk.rename(s.path(name), s.path(name+damagedSuffix))
}

const damagedSuffix = ".damaged"

// readTries is how often a file is read before its error counts, so that a passing fault stops no start.
const readTries = 5

// read returns at most limit bytes of a file.
func (s *Store) read(name string, limit int64) (file []byte, err error) {
	for range readTries {
		if file, err = s.disk.read(s.path(name), limit); err == nil || errors.Is(err, os.ErrNotExist) {
			break
		}
	}
	return file, err
}

// unread returns the error for a file that could not be read and must not be taken for absent, or nil if it is absent.
func (s *Store) unread(name string, cause error) error {
	if cause == nil || errors.Is(cause, os.ErrNotExist) {
		return nil
	}
	return explain(s.dir, fmt.Errorf("the file %q may be intact, but cannot be read; mend that, or move it away to start without it: %w", name, cause))
}

// disk is the steps that a crash can come between. Tests cut the power there.
type disk interface {
	// read returns at most limit bytes.
	read(path string, limit int64) ([]byte, error)
	// write makes a file that only its owner can read, and syncs its contents.
	write(path string, parts ...[]byte) error
	rename(from, to string) error
	remove(path string) error
	syncDir(path string) error
}

type systemDisk struct{}

func (systemDisk) rename(from, to string) error { return os.Rename(from, to) }
func (systemDisk) remove(path string) error     { return os.Remove(path) }
func (systemDisk) syncDir(path string) error    { return syncDir(path) }

func (systemDisk) read(path string, limit int64) ([]byte, error) {
	f, err := OpenFile(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(f, limit))
	return data, errors.Join(err, f.Close())
}

func (systemDisk) write(path string, parts ...[]byte) error {
	// A file that is left over might have a wider mode, which opening would keep.
	_ = os.Remove(path)
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	for i := 0; i < len(parts) && err == nil; i++ {
		_, err = f.Write(parts[i])
	}
	if err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// makeDir is os.MkdirAll, but syncs each new entry: a key is no safer than the
// directories above it.
func makeDir(dir string) error {
	dir = filepath.Clean(dir)
	parent := filepath.Dir(dir)
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) || parent == dir {
		return err
	}
	if err := makeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return syncDir(parent)
}
