// Package store keeps a validator's key, its votes, and its final blocks with their certificates.
// They share one file, so that a signer which loses its votes loses its key too, and signs no more.
package store

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"

	bolt "go.etcd.io/bbolt"

	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/finality"
)

var (
	idsBucket          = []byte("ids")          // height → ID; those above the final height count for nothing yet
	blocksBucket       = []byte("blocks")       // height → block
	certificatesBucket = []byte("certificates") // height → certificate
	standsBucket       = []byte("stands")       // a chain's hash → its present signers, and this one's last vote
	ownBucket          = []byte("own")          // the entries below
	seedEntry          = []byte("seed")         // of the validator's key
	finalEntry         = []byte("final")        // the height of the last final block
	joinedEntry        = []byte("joined")       // unused, but the sum of an older store covers it
	rollEntry          = []byte("roll")         // unused
	sumEntry           = []byte("sum")          // of the first three, and of the stands
	executedEntry      = []byte("executed")     // how far the application has come, the final height, and a hash of both
)

// Store is a finality.Disk. It is safe for concurrent use. bbolt shows a commit to its readers while
// the sync is still under way, so never answer with a vote that was read from here.
type Store struct {
	db   *bolt.DB
	path string
	// Sound ends when a transaction meets damage, with that as its cause. Nothing is saved after that.
	// Calls that are under way may then never return, since bbolt can panic with its mutexes held.
	Sound context.Context
	fail  context.CancelCauseFunc
	// Key is the validator's key, which is made when the store is.
	Key ed25519.PrivateKey
}

// Close waits for calls in progress, and unlocks the store. One that has met damage stays locked until
// the process ends.
func (s *Store) Close() error { return s.guarded(s.db.Close) }

// Save returns once a change is synced. A crash leaves all of it or none.
func (s *Store) Save(c finality.Change) error {
	err := s.update(func(tx *bolt.Tx) (err error) {
		put := func(bucket, key, value []byte) {
			if value != nil {
				err = errors.Join(err, tx.Bucket(bucket).Put(key, value))
			}
		}
		if b := c.Block; b != nil {
			if b.Height <= finalHeight(tx) {
				return fmt.Errorf("height %d is final already", b.Height)
			}
			put(idsBucket, encode(b.Height), b.ID[:])
			put(blocksBucket, encode(b.Height), b.Bytes)
			put(certificatesBucket, encode(b.Height), c.Certificate)
		}
		put(standsBucket, c.Chain[:], c.Stand)
		executed, damage := executedHeight(tx)
		if damage != nil {
			return damaged(s.path, damage)
		}
		put(ownBucket, finalEntry, encode(max(c.Final, finalHeight(tx))))
		return errors.Join(err, putExecuted(tx, executed))
	})
	if err != nil {
		return err
	}
	// bbolt's commits take turns at two meta pages. It takes damage to the newer for a torn write, and
	// silently goes back to the older. After a second commit, both have the change.
	return s.update(func(*bolt.Tx) error { return nil })
}

func (s *Store) update(change func(*bolt.Tx) error) error {
	return s.guarded(func() error {
		return s.db.Update(func(tx *bolt.Tx) error {
			if err := checkSum(tx, tx.ID()-1); err != nil { // or the new sum would hide the damage
				return damaged(s.path, err)
			}
			if err := change(tx); err != nil {
				return err
			}
			return tx.Bucket(ownBucket).Put(sumEntry, sum(tx, tx.ID()))
		})
	})
}

// guarded runs a transaction, and remembers if that has met a damaged page.
func (s *Store) guarded(transaction func() error) (err error) {
	if damage := context.Cause(s.Sound); damage != nil {
		return damage
	}
	if damage := guard(s.path, func() error { err = transaction(); return nil }); damage != nil {
		s.fail(damage)
		return damage
	}
	return err
}

// Final returns the last final block.
func (s *Store) Final() (last block.Ref) {
	s.view(func(tx *bolt.Tx) {
		last.Height = finalHeight(tx)
		last.ID = block.ID(tx.Bucket(idsBucket).Get(encode(last.Height)))
	})
	return last
}

// FinalBlock returns the bytes of the final block at a height, or nil.
func (s *Store) FinalBlock(height uint64) []byte {
	if height > s.Final().Height {
		return nil
	}
	return s.get(blocksBucket, encode(height))
}

// Block returns the bytes of a block, or nil.
func (s *Store) Block(ref block.Ref) (data []byte) {
	s.view(func(tx *bolt.Tx) {
		if bytes.Equal(tx.Bucket(idsBucket).Get(encode(ref.Height)), ref.ID[:]) {
			data = bytes.Clone(tx.Bucket(blocksBucket).Get(encode(ref.Height)))
		}
	})
	return data
}

// Certificate returns that of a final block, or nil.
func (s *Store) Certificate(height uint64) []byte { return s.get(certificatesBucket, encode(height)) }

// Stand returns the last that was saved for a chain, or nil.
func (s *Store) Stand(chain finality.Hash) []byte { return s.get(standsBucket, chain[:]) }

func (s *Store) get(bucket, key []byte) (value []byte) {
	s.view(func(tx *bolt.Tx) { value = bytes.Clone(tx.Bucket(bucket).Get(key)) })
	return value
}

// view reads mapped memory. That fails only after Close or damage, when the store holds nothing and saves nothing.
func (s *Store) view(read func(*bolt.Tx)) {
	_ = s.guarded(func() error {
		return s.db.View(func(tx *bolt.Tx) error {
			read(tx)
			return nil
		})
	})
}

func finalHeight(tx *bolt.Tx) uint64 {
	return binary.BigEndian.Uint64(tx.Bucket(ownBucket).Get(finalEntry))
}

// encode makes heights sort in order.
func encode(height uint64) []byte { return binary.BigEndian.AppendUint64(nil, height) }
