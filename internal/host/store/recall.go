package store

import (
	"errors"
	"io/fs"
)

// recallMemory is LoadMemory for a node that will write over the file, and so must not take an unread one for absent.
func (s *Store) recallMemory(network string) (Memory, error) {
	file, err := s.read(memoryFile, maxMemoryFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Memory{}, s.unread(memoryFile, err)
	}
	m, err := decodeMemory(file, network)
	if err != nil {
		m, _ = s.LoadMemory(network) // it logs why, and sets a damaged file aside
	}
	return m, nil
}
