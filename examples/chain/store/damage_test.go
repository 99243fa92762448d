package store

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tessellate/peersample/examples/chain/finality"
)

// spoil changes the file in place, so that an open store sees it.
func spoil(t *testing.T, dir string, change func(whole []byte)) {
	t.Helper()
	whole, err := os.ReadFile(filepath.Join(dir, fileName))
	must(t, err)
	change(whole)
	file, err := os.OpenFile(filepath.Join(dir, fileName), os.O_WRONLY, 0)
	must(t, err)
	defer file.Close()
	_, err = file.Write(whole)
	must(t, err)
}

func TestNoFlippedBitInAMetaPageTakesBackASavedVote(t *testing.T) {
	const header, meta = 16, 64 // bbolt's sizes
	random := rand.New(rand.NewPCG(1, 0))
	for run := range 16 {
		dir, last := t.TempDir(), byte(run/2%3)
		s := opened(t, dir)
		for vote := range last + 1 {
			must(t, s.Save(finality.Change{Stand: []byte{vote}}))
		}
		must(t, s.Close())
		place := run%2*os.Getpagesize() + header + random.IntN(meta)
		spoil(t, dir, func(whole []byte) { whole[place] ^= 1 << random.IntN(8) })
		if after := opened(t, dir); !after.Key.Equal(s.Key) || !bytes.Equal(after.Stand(finality.Hash{}), []byte{last}) {
			t.Errorf("byte %d: vote %d was saved, and the store has %d", place, last, after.Stand(finality.Hash{}))
		}
	}
}

func TestDamageToAnOpenStoreFailsTheNextSave(t *testing.T) {
	for name, change := range map[string]func(s *Store, whole []byte){
		"zeroed pages": func(_ *Store, whole []byte) { clear(whole[2*os.Getpagesize():]) },
		"all zeroed":   func(_ *Store, whole []byte) { clear(whole) },
		"another key":  func(s *Store, whole []byte) { copy(whole, bytes.ReplaceAll(whole, s.Key.Seed(), make([]byte, 32))) },
	} {
		for _, readsFirst := range []bool{false, true} {
			dir := t.TempDir()
			s := opened(t, dir)
			if spoil(t, dir, func(whole []byte) { change(s, whole) }); readsFirst {
				s.Certificate(1)
			}
			if err := s.Save(finality.Change{}); err == nil || !strings.Contains(err.Error(), "is damaged") {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

func TestDamageThatOnlyAReadMeetsIsMadeKnown(t *testing.T) {
	dir := t.TempDir()
	s := opened(t, dir)
	spoil(t, dir, func(whole []byte) { clear(whole) })
	if s.Certificate(1); s.Sound.Err() == nil || !strings.Contains(context.Cause(s.Sound).Error(), "is damaged") {
		t.Error(context.Cause(s.Sound))
	}
}

func TestAFileThatCannotBeReadIsNotCalledDamaged(t *testing.T) {
	unreadable := t.TempDir() // a directory opens, and then every read fails
	if err := damaged(unreadable, "invalid database"); strings.Contains(err.Error(), "is damaged") || !strings.Contains(err.Error(), "keep it") {
		t.Error(err)
	}
}
