package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	bolt "go.etcd.io/bbolt"
)

// Executed returns the last height that SetExecuted has saved.
func (s *Store) Executed() (height uint64) {
	s.view(func(tx *bolt.Tx) { height = binary.BigEndian.Uint64(tx.Bucket(ownBucket).Get(executedEntry)) })
	return height
}

// SetExecuted notes how far the application has come.
func (s *Store) SetExecuted(height uint64) error {
	return s.update(func(tx *bolt.Tx) error { return putExecuted(tx, height) })
}

func putExecuted(tx *bolt.Tx, height uint64) error {
	return tx.Bucket(ownBucket).Put(executedEntry, executedValue(height, finalHeight(tx)))
}

// executedValue has a hash of its own. Earlier releases would take a store for damaged if its sum covered more.
func executedValue(height, final uint64) []byte {
	heights := slices.Concat(encode(height), encode(final))
	hash := sha256.Sum256(heights)
	return append(heights, hash[:]...)
}

// executedHeight reads the entry. An earlier release leaves it behind the final height, and executes each final block at once.
func executedHeight(tx *bolt.Tx) (uint64, error) {
	value := tx.Bucket(ownBucket).Get(executedEntry)
	var heights [2]uint64
	if _, err := binary.Decode(value, binary.BigEndian, &heights); value != nil && (err != nil || !bytes.Equal(value, executedValue(heights[0], heights[1]))) {
		return 0, errors.New("its executed height has changed")
	}
	if final := finalHeight(tx); final != heights[1] {
		return final, nil
	}
	return heights[0], nil
}
