package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/tessellate/peersample/examples/chain/block"
)

func damaged(path string, how any) error {
	return fmt.Errorf("%s is damaged (%v): remove it to start afresh with a new key. Never restore a signer's from a copy, which lacks its latest votes", path, how)
}

// openSound opens and locks a file, reads it through, and makes the first write. bbolt panics or faults
// at a page that is missing or wrong, so this finds those while an error can still name the cure.
func openSound(path string, firstWrite func(*bolt.DB) error) (db *bolt.DB, err error) {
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
	return db, firstWrite(db)
}

// check covers all that a vote is made of. It parses the last final block, and each
// older ID must be the one that its child names. Whoever fetches an older block checks that.
func check(tx *bolt.Tx, size int64) error {
	if size < tx.Size() {
		return errors.New("it is cut short")
	}
	if name, _ := tx.Cursor().First(); name == nil {
		return nil
	}
	// An earlier release keeps no sum, and leaves that of an older commit.
	if kept := tx.Bucket(ownBucket).Get(sumEntry); bytes.HasPrefix(kept, encode(uint64(tx.ID()))) && !bytes.Equal(kept, sum(tx)) {
		return errors.New("its key, its votes or its final height has changed")
	}
	final, ids, blocks := finalHeight(tx), tx.Bucket(idsBucket), tx.Bucket(blocksBucket)
	var parent []byte
	for height := uint64(0); height <= final; height++ {
		id, data := ids.Get(encode(height)), blocks.Get(encode(height))
		if id == nil || height == 0 && block.ID(id) != block.Genesis || !bytes.HasPrefix(data, parent) {
			return fmt.Errorf("its chain is broken at height %d", height)
		}
		if height == final && final > 0 {
			if b, err := block.Parse(data); err != nil || b.ID != block.ID(id) {
				return fmt.Errorf("block %d is not the one that it names", height)
			}
		}
		parent = id
	}
	return nil
}

// sum is the number of a commit, and a hash of the entries that no block's ID covers.
func sum(tx *bolt.Tx) []byte {
	own := tx.Bucket(ownBucket)
	hash := sha256.New()
	hash.Write(slices.Concat(own.Get(seedEntry), own.Get(finalEntry), own.Get(joinedEntry)))
	if stands := tx.Bucket(standsBucket); stands != nil {
		cursor := stands.Cursor()
		for chain, stand := cursor.First(); chain != nil; chain, stand = cursor.Next() {
			hash.Write(chain)
			hash.Write(stand)
		}
	}
	return hash.Sum(encode(uint64(tx.ID())))
}
