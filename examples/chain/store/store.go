// Package store keeps a validator's key, its final blocks and the branch that it prefers.
// Each change is on the disk before Read shows it, and a crash leaves all of it or none.
package store

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	bolt "go.etcd.io/bbolt"

	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/snowman"
)

// ErrNoBlock is the error for a block that the store does not hold.
var ErrNoBlock = errors.New("no such block")

var (
	idsBucket    = []byte("ids")    // height → ID, of final and preferred blocks alike
	blocksBucket = []byte("blocks") // height → block
	ownBucket    = []byte("own")    // the entries below
	seedEntry    = []byte("seed")   // of the validator's key
	finalEntry   = []byte("final")  // the height of the last final block
	joinedEntry  = []byte("joined") // 1 once the validator has joined or begun a chain, and 0 until then
	sumEntry     = []byte("sum")    // of those three
	rollEntry    = []byte("roll")   // who has voted lately
)

// Store is safe for concurrent use. Reads do not wait for a write to reach the disk.
type Store struct {
	db *bolt.DB
	// Key is the validator's key, which is made when the store is.
	Key ed25519.PrivateKey
	// New says that Joined was not called before Open.
	New bool
	// Roll is what KeepRoll was last given before Open.
	Roll []byte

	// writing keeps a commit and the change of synced together.
	writing sync.Mutex
	// synced is the chain from the last final block on, as of the last sync that has returned.
	// bbolt itself shows a commit to its readers while that sync is still under way.
	synced atomic.Pointer[snowman.Branch]
}

// update commits a change, and only then shows it.
func (s *Store) update(change func(*bolt.Tx) error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	var head snowman.Branch
	err := s.db.Update(func(tx *bolt.Tx) error {
		if err := change(tx); err != nil {
			return err
		}
		head.From = finalHeight(tx)
		head.IDs = readIDs(tx, head.From, math.MaxInt)
		return tx.Bucket(ownBucket).Put(sumEntry, sum(tx))
	})
	if err == nil {
		s.synced.Store(&head)
	}
	return err
}

// Close waits for calls in progress, and unlocks the store.
func (s *Store) Close() error { return s.db.Close() }

// Prefer puts a block in the place of all those at its height and above, unless it is held already.
func (s *Store) Prefer(b *block.Block) error {
	return s.update(func(tx *bolt.Tx) error {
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
	return s.update(func(tx *bolt.Tx) error { return tx.Bucket(ownBucket).Put(finalEntry, encode(height)) })
}

// Joined records that the validator has joined or begun a chain.
func (s *Store) Joined() error {
	return s.update(func(tx *bolt.Tx) error { return tx.Bucket(ownBucket).Put(joinedEntry, []byte{1}) })
}

// KeepRoll saves who has voted lately.
func (s *Store) KeepRoll(roll []byte) error {
	return s.update(func(tx *bolt.Tx) error { return tx.Bucket(ownBucket).Put(rollEntry, roll) })
}

// Read returns the height of the last final block, and up to limit IDs of the chain from a height on.
func (s *Store) Read(from uint64, limit int) (final uint64, branch snowman.Branch, err error) {
	head := s.synced.Load()
	branch.From = from
	if from < head.From { // no write changes these
		err = s.db.View(func(tx *bolt.Tx) error {
			branch.IDs = readIDs(tx, from, int(min(uint64(limit), head.From-from)))
			return nil
		})
	}
	for err == nil && len(branch.IDs) < limit {
		id, ok := head.At(from + uint64(len(branch.IDs)))
		if !ok {
			break
		}
		branch.IDs = append(branch.IDs, id)
	}
	return head.From, branch, err
}

func readIDs(tx *bolt.Tx, from uint64, limit int) (ids []block.ID) {
	cursor := tx.Bucket(idsBucket).Cursor()
	for _, id := cursor.Seek(encode(from)); id != nil && len(ids) < limit; _, id = cursor.Next() {
		ids = append(ids, block.ID(id))
	}
	return ids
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
