package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/tessellate/peersample/examples/chain/block"
)

func damaged(path string, how any) error {
	return fmt.Errorf("%s is damaged (%v): restore it, or remove it to start afresh with a new key", path, how)
}

// openSound opens and locks a file, and reads it through. bbolt panics or faults at a page that
// is missing or wrong, so this finds those while an error can still name the cure.
func openSound(path string) (db *bolt.DB, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if how := recover(); how != nil {
			err = damaged(path, how)
		}
		if err != nil && db != nil {
			db, err = nil, errors.Join(err, db.Close())
		}
	}()
	db, err = bolt.Open(path, 0o600, &bolt.Options{Timeout: time.Second})
	if errors.Is(err, bolterrors.ErrInvalid) || errors.Is(err, bolterrors.ErrChecksum) {
		return nil, damaged(path, err)
	}
	if err != nil {
		return nil, fmt.Errorf("open and lock %s: %w", path, err)
	}
	info, err := os.Stat(path)
	if err != nil {
		return db, err
	}
	if err := db.View(func(tx *bolt.Tx) error { return check(tx, info.Size()) }); err != nil {
		return db, damaged(path, err)
	}
	return db, nil
}

// check visits every entry, and parses the pending blocks. Whoever fetches an older one checks that.
func check(tx *bolt.Tx, size int64) error {
	if size < tx.Size() {
		return errors.New("it is cut short")
	}
	if tx.Bucket(ownBucket) == nil {
		return nil
	}
	final, blocks := finalHeight(tx), tx.Bucket(blocksBucket)
	return tx.Bucket(idsBucket).ForEach(func(key, id []byte) error {
		height, data := binary.BigEndian.Uint64(key), blocks.Get(key)
		if height <= final {
			return nil
		}
		if b, err := block.Parse(data); err != nil || b.ID != block.ID(id) {
			return fmt.Errorf("block %d is not the one that it names", height)
		}
		return nil
	})
}
