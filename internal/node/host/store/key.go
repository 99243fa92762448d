package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
)

const (
	keyFile     = "key"
	keyCopyFile = "key.copy"
	// maxKeyFile leaves room to recognise a longer key of a later format.
	maxKeyFile = 64 << 10
)

// ErrKeyLost means that the directory once had a key and no copy can be read.
var ErrKeyLost = errors.New("the node's key cannot be read")

// Key returns the seed of the node's Ed25519 key.
func (s *Store) Key() [32]byte { return s.key }

func encodeKey(key [32]byte) []byte {
	return endFrame(append(startFrame(keyMagic, keyFormat, len(key)), key[:]...))
}

func decodeKey(file []byte) (key [32]byte, err error) {
	body, _, err := openFrame(keyMagic, keyFormat, file)
	if err != nil {
		return key, err
	}
	if len(body) != len(key) {
		return key, fmt.Errorf("%w: the key has %d bytes", errDamaged, len(body))
	}
	return [32]byte(body), nil
}

func (s *Store) readKey(name string) ([32]byte, error) {
	file, err := s.read(name, maxKeyFile)
	if err != nil {
		return [32]byte{}, err
	}
	return decodeKey(file)
}

// loadKey makes a new key only if neither file exists. A damaged file is moved
// only while the other is good, so no failure can turn into that case.
func (s *Store) loadKey() error {
	mend, err := s.findKey()
	if err != nil || mend == nil {
		return err
	}
	return mend()
}

// findKey reads the key, and changes no file. Mend, unless it is nil, writes the copies that are lacking.
func (s *Store) findKey() (mend func() error, _ error) {
	first, firstErr := s.readKey(keyFile)
	second, secondErr := s.readKey(keyCopyFile)
	switch {
	case errors.Is(firstErr, errFormat) || errors.Is(secondErr, errFormat):
		return nil, fmt.Errorf("the key was %w; run that version, or use another directory", errFormat)
	case errors.Is(firstErr, fs.ErrNotExist) && errors.Is(secondErr, fs.ErrNotExist):
		return s.makeKey, nil
	case firstErr != nil && secondErr != nil && (!gone(firstErr) || !gone(secondErr)):
		return nil, fmt.Errorf("the key may be intact, but cannot be opened: %w; %w", firstErr, secondErr)
	case firstErr != nil && secondErr != nil:
		return nil, fmt.Errorf("%w (%s: %w; %s: %w); restore either file, or delete both to start with a new identity",
			ErrKeyLost, keyFile, firstErr, keyCopyFile, secondErr)
	case errors.Is(firstErr, fs.ErrPermission) || errors.Is(secondErr, fs.ErrPermission):
		// It may have been restored, beside the copy of a key that was only made for the time being.
		return nil, fmt.Errorf("one copy of the key may be intact, but cannot be opened: %w", errors.Join(firstErr, secondErr))
	case firstErr != nil:
		s.key = second
		return func() error { return s.repairKey(keyFile, firstErr) }, nil
	case secondErr != nil:
		s.key = first
		return func() error { return s.repairKey(keyCopyFile, secondErr) }, nil
	case first != second:
		return nil, fmt.Errorf("%s and %s hold different keys; delete the one that is not this node's", keyFile, keyCopyFile)
	}
	s.key = first
	return nil, nil
}

// gone reports whether an error shows that a file holds no key. One that could not
// be read, as when it has the wrong owner, may hold the only copy.
func gone(err error) bool { return errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) }

func (s *Store) makeKey() error {
	_, _ = rand.Read(s.key[:]) // documented never to fail
	for _, name := range []string{keyFile, keyCopyFile} {
		if err := s.replace(name, encodeKey(s.key)); err != nil {
			return fmt.Errorf("cannot save a new key: %w", err)
		}
	}
	return nil
}

// repairKey rewrites a copy that is bad or missing. If the disk is full the node
// runs on the good one.
func (s *Store) repairKey(name string, cause error) error {
	if errors.Is(cause, errDangling) {
		s.log.Warn("one copy of the key is out of reach; using the other", "cause", cause)
		return nil
	}
	// The good copy may be one that a killed first start renamed but never synced.
	if err := s.disk.syncDir(s.dir); err != nil {
		return err
	}
	if !errors.Is(cause, fs.ErrNotExist) {
		_ = s.setAside(name) // only evidence: replace works without it
	}
	if err := s.replace(name, encodeKey(s.key)); err != nil {
		s.log.Warn("one copy of the key is unusable and cannot be repaired; using the other", "file", s.path(name), "cause", cause, "error", err)
	} else {
		s.log.Warn("repaired one copy of the key from the other", "file", s.path(name), "cause", cause)
	}
	return nil
}
