// Package store keeps a validator's key, its final blocks and the branch that it prefers.
// Each change is on the disk before it can be read, and a crash leaves all of it or none.
package store

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/snowman"
)

// ErrNoBlock is the error for a block that the store does not hold.
var ErrNoBlock = errors.New("no such block")

var (
	idsBucket    = []byte("ids")    // height → ID, of final and preferred blocks alike
	blocksBucket = []byte("blocks") // height → block
	ownBucket    = []byte("own")    // the two entries below
	seedEntry    = []byte("seed")   // of the validator's key
	finalEntry   = []byte("final")  // the height of the last final block
)

// Store is safe for concurrent use. Reads do not wait for a write to reach the disk.
type Store struct {
	db *bolt.DB
	// Key is the validator's key, which is made when the store is.
	Key ed25519.PrivateKey
}

// Open opens or makes the store in a directory, and locks it.
func Open(dir string) (*Store, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, "chain.db")
	db, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: time.Second})
	if err != nil {
		return nil, fmt.Errorf("open and lock %s: %w", path, err)
	}
	s := &Store{db: db}
	err = db.Update(func(tx *bolt.Tx) error {
		if tx.Bucket(ownBucket) == nil {
			if err := create(tx); err != nil {
				return err
			}
		}
		s.Key = ed25519.NewKeyFromSeed(tx.Bucket(ownBucket).Get(seedEntry))
		return nil
	})
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return s, nil
}

func create(tx *bolt.Tx) error {
	for _, name := range [][]byte{idsBucket, blocksBucket, ownBucket} {
		if _, err := tx.CreateBucket(name); err != nil {
			return err
		}
	}
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	own := tx.Bucket(ownBucket)
	return errors.Join(own.Put(seedEntry, seed), own.Put(finalEntry, encode(0)), tx.Bucket(idsBucket).Put(encode(0), block.Genesis[:]))
}

// Close waits for calls in progress, and unlocks the store.
func (s *Store) Close() error { return s.db.Close() }

// Prefer puts a block in the place of all those at its height and above, unless it is held already.
func (s *Store) Prefer(b *block.Block) error {
	return s.db.Update(func(tx *bolt.Tx) error {
		ids, blocks, key := tx.Bucket(idsBucket), tx.Bucket(blocksBucket), encode(b.Height)
		switch {
		case bytes.Equal(ids.Get(key), b.ID[:]):
			return nil
		case b.Height <= finalHeight(tx):
			return fmt.Errorf("another block is final at height %d", b.Height)
		}
		for above := b.Height + 1; ids.Get(encode(above)) != nil; above++ {
			if err := errors.Join(ids.Delete(encode(above)), blocks.Delete(encode(above))); err != nil {
				return err
			}
		}
		return errors.Join(ids.Put(key, b.ID[:]), blocks.Put(key, b.Bytes))
	})
}

// Finalise makes the preferred blocks final, up to a height.
func (s *Store) Finalise(height uint64) error {
	return s.db.Update(func(tx *bolt.Tx) error { return tx.Bucket(ownBucket).Put(finalEntry, encode(height)) })
}

// Read returns the height of the last final block, and up to limit IDs of the chain from a height on.
func (s *Store) Read(from uint64, limit int) (final uint64, branch snowman.Branch, err error) {
	branch.From = from
	err = s.db.View(func(tx *bolt.Tx) error {
		final = finalHeight(tx)
		cursor := tx.Bucket(idsBucket).Cursor()
		for _, id := cursor.Seek(encode(from)); id != nil && len(branch.IDs) < limit; _, id = cursor.Next() {
			branch.IDs = append(branch.IDs, block.ID(id))
		}
		return nil
	})
	return final, branch, err
}

// Block returns the bytes of a final or preferred block, or ErrNoBlock.
func (s *Store) Block(height uint64, id block.ID) (data []byte, err error) {
	err = s.db.View(func(tx *bolt.Tx) error {
		if !bytes.Equal(tx.Bucket(idsBucket).Get(encode(height)), id[:]) || height == 0 {
			return ErrNoBlock
		}
		data = bytes.Clone(tx.Bucket(blocksBucket).Get(encode(height)))
		return nil
	})
	return data, err
}

func finalHeight(tx *bolt.Tx) uint64 {
	return binary.BigEndian.Uint64(tx.Bucket(ownBucket).Get(finalEntry))
}

// encode makes heights sort in order.
func encode(height uint64) []byte { return binary.BigEndian.AppendUint64(nil, height) }
