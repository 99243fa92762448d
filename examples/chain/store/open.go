package store

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	bolt "go.etcd.io/bbolt"

	"github.com/tessellate/peersample/examples/chain/block"
)

const fileName = "chain.db"

// leastSize is that of bbolt's first write. It crashes on a file that holds a part of it, and takes
// an empty one for new.
const leastSize = 4 * 4096

// Open opens or makes the store in a directory, and locks it.
func Open(dir string) (*Store, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, fileName)
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = makeWhole(path)
	case err == nil && info.Size() < leastSize:
		err = damaged(path, "it is cut short")
	case err == nil:
		err = readable(path, leastSize) // bbolt drops the error of this read
	}
	if err != nil {
		return nil, err
	}
	// The file's name must outlast a power cut, as its votes do.
	if err := errors.Join(syncDir(dir), syncDir(filepath.Dir(filepath.Clean(dir)))); err != nil {
		return nil, err
	}
	return open(path)
}

// OpenExisting is Open, but makes no store.
func OpenExisting(dir string) (*Store, error) {
	if _, err := os.Stat(filepath.Join(dir, fileName)); err != nil {
		return nil, err
	}
	return Open(dir)
}

// makeWhole gives a new store its name only once it is complete, so a full disk leaves nothing behind.
func makeWhole(path string) error {
	draft := path + "." + rand.Text()
	defer os.Remove(draft)
	s, err := open(draft)
	if err != nil {
		return err
	}
	if err := s.Close(); err != nil {
		return err
	}
	// A rename could replace the store of a process that has started at the same moment.
	if err := os.Link(draft, path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if errors.Is(err, fs.ErrPermission) { // then it is not one that Open has made
		return nil
	}
	if err != nil {
		return err
	}
	defer dir.Close()
	if runtime.GOOS == "windows" { // which has no such call
		return nil
	}
	// Nor have some file systems, such as a virtual machine's shared folders.
	if err := dir.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

func open(path string) (*Store, error) {
	s := &Store{path: path}
	s.Sound, s.fail = context.WithCancelCause(context.Background())
	err := guard(path, s.openSound)
	if err == nil {
		err = s.update(s.load) // this also syncs and repeats what a killed process has written last
	}
	if err == nil {
		return s, nil
	}
	if s.db != nil {
		err = errors.Join(err, s.Close())
	}
	return nil, err
}

// load adds what a new store lacks, or one of an earlier release.
func (s *Store) load(tx *bolt.Tx) error {
	isNew := tx.Bucket(ownBucket) == nil
	for _, name := range [][]byte{idsBucket, blocksBucket, certificatesBucket, standsBucket, ownBucket} {
		if _, err := tx.CreateBucketIfNotExists(name); err != nil {
			return err
		}
	}
	own := tx.Bucket(ownBucket)
	if isNew {
		seed := make([]byte, ed25519.SeedSize)
		rand.Read(seed)
		if err := errors.Join(own.Put(seedEntry, seed), own.Put(finalEntry, encode(0)), tx.Bucket(idsBucket).Put(encode(0), block.Genesis[:])); err != nil {
			return err
		}
	}
	s.Key = ed25519.NewKeyFromSeed(own.Get(seedEntry))
	executed, err := executedHeight(tx)
	if err != nil {
		return damaged(s.path, err)
	}
	return putExecuted(tx, executed)
}
