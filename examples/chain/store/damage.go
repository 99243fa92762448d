package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/tessellate/peersample/examples/chain/block"
)

// damaged is the error for a file that bbolt or check finds fault with. To bbolt a page that it could
// not read looks like a wrong one, so only a file that can be read through is called damaged.
func damaged(path string, how any) error {
	if err := readable(path, math.MaxInt64); err != nil {
		return err
	}
	return fmt.Errorf("%s is damaged (%v): move it aside to start afresh with a new key. Never restore a signer's from a copy, which lacks its latest votes", path, how)
}

// readable reads the first bytes of a file.
func readable(path string, size int64) error {
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		_, err = io.Copy(io.Discard, io.LimitReader(file, size))
	}
	if err != nil {
		return fmt.Errorf("the store may be intact, so keep it and check its disk: %w", err)
	}
	return nil
}

// guard turns bbolt's panic or fault, at a page that is missing or wrong, into an error.
func guard(path string, use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if how := recover(); how != nil {
			err = damaged(path, how)
		}
	}()
	return use()
}

// openSound opens and locks the file, and checks it. The caller closes any database that it has set.
func (s *Store) openSound() (err error) {
	s.db, err = bolt.Open(s.path, 0o600, &bolt.Options{Timeout: time.Second})
	if errors.Is(err, bolterrors.ErrInvalid) || errors.Is(err, bolterrors.ErrChecksum) {
		return damaged(s.path, err)
	}
	if err != nil {
		return fmt.Errorf("open and lock %s: %w", s.path, err)
	}
	info, err := os.Stat(s.path)
	if err != nil {
		return err
	}
	if err := s.db.View(func(tx *bolt.Tx) error { return check(tx, info.Size()) }); err != nil {
		return damaged(s.path, err)
	}
	return nil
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
	if err := checkSum(tx, tx.ID()); err != nil {
		return err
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

// checkSum compares the entries with the sum that a commit has left. An earlier release keeps no sum,
// and leaves that of an older commit.
func checkSum(tx *bolt.Tx, commit int) error {
	own := tx.Bucket(ownBucket)
	if own == nil {
		return nil
	}
	// Earlier releases lack some entries, so one with a damaged name would not be missed.
	known, cursor := [][]byte{seedEntry, finalEntry, joinedEntry, rollEntry, sumEntry, executedEntry}, own.Cursor()
	for name, _ := cursor.First(); name != nil; name, _ = cursor.Next() {
		if !slices.ContainsFunc(known, func(k []byte) bool { return bytes.Equal(k, name) }) {
			return errors.New("the name of an entry has changed")
		}
	}
	if kept := own.Get(sumEntry); bytes.HasPrefix(kept, encode(uint64(commit))) && !bytes.Equal(kept, sum(tx, commit)) {
		return errors.New("its key, its votes or its final height has changed")
	}
	return nil
}

// sum is the number of a commit, and a hash of the entries that no block's ID covers.
func sum(tx *bolt.Tx, commit int) []byte {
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
	return hash.Sum(encode(uint64(commit)))
}
