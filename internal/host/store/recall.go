package store

import (
	"errors"
	"io/fs"
)

// CheckReadable returns the error with which a start would refuse the files in dir. It changes nothing
// there. It finds no fault if it can't read the key either, since whoever checks need not own the directory.
func CheckReadable(dir string) error {
	s := &Store{dir: dir, disk: systemDisk{}}
	if _, err := s.read(keyFile, maxKeyFile); errors.Is(err, fs.ErrPermission) {
		return nil
	}
	_, _, err := s.readNetworkFiles()
	_, memoryErr := s.readMemoryFile()
	return errors.Join(err, memoryErr)
}

// readMemoryFile returns nothing if there is none.
func (s *Store) readMemoryFile() ([]byte, error) {
	file, err := s.read(memoryFile, maxMemoryFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, s.unread(memoryFile, err)
	}
	return file, nil
}

// recallMemory is LoadMemory for a node that will write over the file, and so must not take an unread one for absent.
func (s *Store) recallMemory(network string) (Memory, error) {
	file, err := s.readMemoryFile()
	if err != nil {
		return Memory{}, err
	}
	m, err := decodeMemory(file, network)
	if err != nil {
		m, _ = s.LoadMemory(network) // it logs why, and sets a damaged file aside
	}
	return m, nil
}
