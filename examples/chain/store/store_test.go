package store

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/tessellate/peersample/examples/chain/block"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func opened(t *testing.T, dir string) *Store {
	t.Helper()
	s, err := Open(dir)
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

// While a sync is under way, bbolt has the commit and the store's call has not returned.
// A commit behind the store's back holds that state still.
func TestACommitIsNotReadBeforeItsSyncHasReturned(t *testing.T) {
	s := opened(t, t.TempDir())
	ids := []block.ID{block.Genesis}
	for height := range uint64(3) {
		b, err := block.Make(s.Key, ids[height], height+1, time.Now(), nil)
		must(t, err)
		must(t, s.Prefer(b))
		ids = append(ids, b.ID)
	}
	must(t, s.Finalise(2))
	other := block.ID{1}
	must(t, s.db.Update(func(tx *bolt.Tx) error {
		chain := tx.Bucket(idsBucket)
		return errors.Join(chain.Put(encode(3), other[:]), chain.Put(encode(4), other[:]), tx.Bucket(ownBucket).Put(finalEntry, encode(3)))
	}))
	for from := range 6 {
		for limit := range 6 {
			want := ids[min(from, len(ids)):min(from+limit, len(ids))]
			if final, got, err := s.Read(uint64(from), limit); err != nil || final != 2 || !slices.Equal(got.IDs, want) {
				t.Errorf("%d from height %d: got %v with final %d and %v, want %v", limit, from, got.IDs, final, err, want)
			}
		}
	}
}

func TestAStoreOfTheFirstReleaseOpensWhole(t *testing.T) {
	file, err := os.Open("testdata/b4fec10.db.gz")
	must(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	must(t, err)
	data, err := io.ReadAll(unzipped)
	must(t, err)
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "chain.db"), data, 0o600))

	const key, tip = "09fe19e485404c971e37f8f5ac2bc73e6256578b0f0352350f3709262ecd5476", "83bb65e3645fe1a5822598629602815509c6c66ed0381dc7237e578608aa61bb"
	s := opened(t, dir)
	final, chain, err := s.Read(0, 100)
	must(t, err)
	if hex.EncodeToString(s.Key[32:]) != key || s.New || final != 3 || len(chain.IDs) != 6 || chain.IDs[5].String() != tip {
		t.Fatalf("key %x, new %t, final %d, chain %v", s.Key[32:], s.New, final, chain.IDs)
	}
	for height := uint64(1); height <= 5; height++ {
		data, err := s.Block(height, chain.IDs[height])
		must(t, err)
		if b, err := block.Parse(data); err != nil || b.ID != chain.IDs[height] {
			t.Errorf("block %d: %v", height, err)
		}
	}
}

func TestAFileThatIsCutShortGetsAnErrorWithItsCure(t *testing.T) {
	dir := t.TempDir()
	must(t, opened(t, dir).Close())
	for _, size := range []int64{12288, 8192, 4096, 1, 0} {
		must(t, os.Truncate(filepath.Join(dir, "chain.db"), size))
		if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "remove it") {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
}

func TestADamagedFileGetsAnErrorWithItsCure(t *testing.T) {
	dir := t.TempDir()
	s, tip := opened(t, dir), block.Genesis
	for height := range uint64(6) {
		b, err := block.Make(s.Key, tip, height+1, time.Now(), bytes.Repeat([]byte{1}, 20000))
		must(t, err)
		must(t, s.Prefer(b))
		tip = b.ID
	}
	must(t, s.Close())
	whole, err := os.ReadFile(filepath.Join(dir, "chain.db"))
	must(t, err)
	for size := 0; size < len(whole); size += 3 * 4096 {
		zeroed := append(slices.Clone(whole[:size]), make([]byte, len(whole)-size)...)
		for _, data := range [][]byte{whole[:min(size+4096, len(whole))], zeroed} {
			dir := t.TempDir()
			must(t, os.WriteFile(filepath.Join(dir, "chain.db"), data, 0o600))
			s, err := Open(dir)
			if err != nil {
				if !strings.Contains(err.Error(), "remove it") {
					t.Errorf("%d bytes kept of %d: %v", size, len(data), err)
				}
				continue
			}
			// Only free pages may have been lost.
			data, err = s.Block(6, tip)
			must(t, errors.Join(err, s.Close()))
			if b, err := block.Parse(data); err != nil || b.ID != tip {
				t.Errorf("with %d bytes kept it opens, and its tip is damaged: %v", size, err)
			}
		}
	}
}

func TestAFlippedBitInWhatAVoteIsMadeOfGetsAnErrorWithItsCure(t *testing.T) {
	dir := t.TempDir()
	s, ids := opened(t, dir), []block.ID{block.Genesis}
	for height := range uint64(6) {
		b, err := block.Make(s.Key, ids[height], height+1, time.Now(), nil)
		must(t, err)
		must(t, s.Prefer(b))
		ids = append(ids, b.ID)
	}
	must(t, s.Finalise(4))
	must(t, s.Close())
	whole, err := os.ReadFile(filepath.Join(dir, "chain.db"))
	must(t, err)
	entries := [][]byte{slices.Concat(finalEntry, encode(4)), slices.Concat(seedEntry, s.Key.Seed())}
	for height, id := range ids {
		entries = append(entries, append(encode(uint64(height)), id[:]...))
	}
	for _, entry := range entries {
		for _, place := range []int{0, len(entry) - 1} {
			flipped := slices.Clone(entry)
			flipped[place] ^= 1
			must(t, os.WriteFile(filepath.Join(dir, "chain.db"), bytes.ReplaceAll(whole, entry, flipped), 0o600))
			s, err := Open(dir)
			if err == nil {
				must(t, s.Close())
			}
			if err == nil || !strings.Contains(err.Error(), "remove it") {
				t.Errorf("byte %d of %x: %v", place, entry, err)
			}
		}
	}
}

func TestAStoreThatAnEarlierReleaseHasWrittenSinceIsNotDamaged(t *testing.T) {
	dir := t.TempDir()
	s := opened(t, dir)
	b, err := block.Make(s.Key, block.Genesis, 1, time.Now(), nil)
	must(t, err)
	must(t, s.Prefer(b))
	must(t, s.db.Update(func(tx *bolt.Tx) error { return tx.Bucket(ownBucket).Put(finalEntry, encode(1)) }))
	must(t, s.Close())
	if final, _, err := opened(t, dir).Read(0, 0); err != nil || final != 1 {
		t.Errorf("final %d, %v", final, err)
	}
}
