package store

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/finality"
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

func TestWhatIsSavedOutlastsARestartAndAFinalBlockIsNeverReplaced(t *testing.T) {
	dir, chain := t.TempDir(), finality.Hash{1}
	before := opened(t, dir)
	var made []*block.Block
	for i := range byte(2) {
		b, err := block.Make(before.Key, block.Genesis, 1, time.Now(), []byte{i})
		must(t, err)
		made = append(made, b)
		if err := before.Save(finality.Change{Block: b, Certificate: []byte{i}, Final: 1, Chain: chain, Stand: []byte{i, i}}); (err == nil) != (i == 0) {
			t.Errorf("block %d of one height: %v", i, err)
		}
	}
	must(t, before.Save(finality.Change{Chain: finality.Hash{2}, Stand: []byte{9}}))
	must(t, before.Close())
	s := opened(t, dir)
	if !s.Key.Equal(before.Key) || s.Final() != made[0].Ref || !bytes.Equal(s.Block(made[0].Ref), made[0].Bytes) || s.Block(made[1].Ref) != nil ||
		!bytes.Equal(s.Certificate(1), []byte{0}) || !bytes.Equal(s.Stand(chain), []byte{0, 0}) {
		t.Error("the restart has changed something")
	}
}

func TestAFileThatIsCutShortGetsAnErrorWithItsCure(t *testing.T) {
	dir := t.TempDir()
	must(t, opened(t, dir).Close())
	for _, size := range []int64{12288, 8192, 4096, 1, 0} {
		must(t, os.Truncate(filepath.Join(dir, "chain.db"), size))
		if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "move it aside") {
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
		must(t, s.Save(finality.Change{Block: b, Final: b.Height}))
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
				if !strings.Contains(err.Error(), "move it aside") {
					t.Errorf("%d bytes kept of %d: %v", size, len(data), err)
				}
				continue
			}
			// Only free pages may have been lost.
			data = s.Block(block.Ref{Height: 6, ID: tip})
			must(t, s.Close())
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
		must(t, s.Save(finality.Change{Block: b}))
		ids = append(ids, b.ID)
	}
	chain, stand := finality.Hash{1}, []byte("a vote")
	must(t, s.Save(finality.Change{Final: 6, Chain: chain, Stand: stand}))
	must(t, s.Close())
	whole, err := os.ReadFile(filepath.Join(dir, "chain.db"))
	must(t, err)
	entries := [][]byte{slices.Concat(finalEntry, encode(6)), executedEntry, executedValue(0, 6), slices.Concat(chain[:], stand), standsBucket, slices.Concat(seedEntry, s.Key.Seed())}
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
			if err == nil || !strings.Contains(err.Error(), "move it aside") {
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
	must(t, s.Save(finality.Change{Block: b}))
	must(t, s.db.Update(func(tx *bolt.Tx) error { return tx.Bucket(ownBucket).Put(finalEntry, encode(1)) }))
	must(t, s.Close())
	if s = opened(t, dir); s.Final() != b.Ref || s.Executed() != 1 {
		t.Errorf("got %v, executed up to %d", s.Final(), s.Executed())
	}
}

// Earlier releases check the sum too, and advise a new key if it differs from theirs.
func TestTheSumDoesNotDependOnTheExecutedHeight(t *testing.T) {
	must(t, opened(t, t.TempDir()).db.Update(func(tx *bolt.Tx) error {
		with := sum(tx, 1)
		err := tx.Bucket(ownBucket).Delete(executedEntry)
		if !bytes.Equal(with, sum(tx, 1)) {
			t.Error("it does")
		}
		return err
	}))
}
