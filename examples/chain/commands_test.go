package main

import (
	"archive/zip"
	"compress/gzip"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessellate/peersample/examples/chain/finality"
	"github.com/tessellate/peersample/examples/chain/store"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func output(t *testing.T, name string, args ...string) string {
	var out strings.Builder
	must(t, command(&out, name, args))
	return out.String()
}

func fileOf(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file.txt")
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func fourDirs(t *testing.T) []string {
	return []string{t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()}
}

// offline is a validator that has a disk and no network.
type offline struct {
	*validator
	disk   *store.Store
	logged *strings.Builder
}

func openAll(t *testing.T, genesisPath string, dirs ...string) (all []offline) {
	genesis, err := readFile(genesisPath, finality.ParseGenesis)
	must(t, err)
	for _, dir := range dirs {
		v := offline{logged: new(strings.Builder)}
		v.disk, err = store.Open(dir)
		must(t, err)
		t.Cleanup(func() { v.disk.Close() })
		v.validator = &validator{key: v.disk.Key, log: slog.New(slog.NewTextHandler(v.logged, nil)), jobs: new(errgroup.Group)}
		v.ledger, err = finality.Open(genesis, v.key, v.disk, v.application(v.disk))
		must(t, err)
		all = append(all, v)
	}
	return all
}

func openValidator(t *testing.T) offline {
	return openAll(t, fileOf(t, output(t, "key", fourDirs(t)...)), t.TempDir())[0]
}

// extend has validators poll each other until a new block is final at all. It says whether one is.
func extend(t *testing.T, all ...offline) bool {
	b, err := all[0].ledger.Propose(time.Now(), nil)
	must(t, err)
	for range 200 {
		done := true
		for _, v := range all {
			var replies [][]byte
			for _, peer := range all {
				reply, _ := peer.ledger.Answer(v.ledger.Query())
				replies = append(replies, reply)
			}
			outcome, err := v.ledger.Count(time.Now(), v.ledger.Query(), replies)
			must(t, err)
			for _, want := range outcome.Wants {
				for parcel := range all[want.Peer].ledger.Parcels(want.Ref) {
					if arrival, err := want.Unpack(parcel); err == nil {
						_, err = v.ledger.Take(arrival)
						must(t, err)
					}
				}
			}
			done = done && v.disk.Final() == b.Ref
		}
		if done {
			return true
		}
	}
	return false
}

// Each fixture was written by the store of that commit, and has two pending blocks too.
func TestAStoreFromBeforeCertificatesKeepsItsKeyAndAllItsFinalBlocks(t *testing.T) {
	for commit, want := range map[string]struct {
		key   string
		final int
	}{
		"b4fec10": {"09fe19e485404c971e37f8f5ac2bc73e6256578b0f0352350f3709262ecd5476", 3},
		"dc743fb": {"973ce42274ed6f71ea4024d033e0a0956ee2aa4444481610880d7b8afb5bad4a", 4},
	} {
		file, err := os.Open("store/testdata/" + commit + ".db.gz")
		must(t, err)
		defer file.Close()
		unzipped, err := gzip.NewReader(file)
		must(t, err)
		data, err := io.ReadAll(unzipped)
		must(t, err)
		dirs := fourDirs(t)
		must(t, os.WriteFile(filepath.Join(dirs[0], "chain.db"), data, 0o600))

		genesis := output(t, "key", dirs...) + output(t, "base", dirs...)
		if !strings.HasPrefix(genesis, "signer "+want.key) || !strings.Contains(genesis, fmt.Sprintf("\nbase %d ", want.final)) {
			t.Fatalf("%s gives:\n%s", commit, genesis)
		}
		all := openAll(t, fileOf(t, genesis), dirs...)
		if !extend(t, all...) || strings.Count(all[1].logged.String(), "msg=final") != want.final+1 {
			t.Errorf("%s: a newcomer has logged:\n%s", commit, all[1].logged)
		}
	}
}

// Each fixture has a genesis file and its four signers' stores, as that commit wrote them, with three final blocks.
// The later one saves how far the application has come, and its first signer has yet to execute a block.
func TestStoresWithCertificatesGoOnWhereTheyStopped(t *testing.T) {
	for commit, owed := range map[string]int{"b8c71f6": 0, "7c7215f": 1} {
		fixture, err := zip.OpenReader("store/testdata/" + commit + ".zip")
		must(t, err)
		defer fixture.Close()
		dir := t.TempDir()
		must(t, os.CopyFS(dir, fixture))
		in := func(name string) string { return filepath.Join(dir, name) }

		all := openAll(t, in("genesis"), in("a"), in("b"), in("c"), in("d"), in("newcomer"))
		first, newcomer := all[0].logged, all[4].logged
		if all[0].disk.Final().Height != 3 || strings.Count(first.String(), "msg=final") != owed {
			t.Errorf("%s: the first signer is at %v, and has logged:\n%s", commit, all[0].disk.Final(), first)
		}
		// A new block needs the signers' old keys, and the newcomer needs the old blocks' certificates.
		if !extend(t, all...) || strings.Count(newcomer.String(), "msg=final") != 4 {
			t.Errorf("%s: a newcomer has logged:\n%s", commit, newcomer)
		}
	}
}

func TestSignersHandOverByTheCommands(t *testing.T) {
	old, heirs := fourDirs(t), fourDirs(t)
	genesis, handover := fileOf(t, output(t, "key", old...)), output(t, "key", heirs...)+"serial 1"
	for _, dir := range old[1:] {
		handover += output(t, "sign", dir, genesis, fileOf(t, handover))
	}
	all := openAll(t, genesis, append(old, heirs...)...)
	_, err := readFile(fileOf(t, handover), all[0].ledger.HandOver)
	must(t, err)
	if !extend(t, all...) || !extend(t, all[4:]...) || extend(t, all[:4]...) {
		t.Error("the heirs, and only they, should go on")
	}
}

func TestASignerWithAnEmptiedDiskSignsNothing(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		dirs := fourDirs(t)
		genesis := fileOf(t, output(t, "key", dirs...))
		if emptied {
			must(t, os.RemoveAll(dirs[0]))
		}
		if extend(t, openAll(t, genesis, dirs[:3]...)...) == emptied {
			t.Errorf("three signers of four finalise: %t", emptied)
		}
	}
}

func TestAMistypedCommandMakesNoStore(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, args := range [][]string{{"key"}, {"key", "-state", "dir"}, {"base", "dir"}, {"sign", "dir"}, {"keys", "dir"}} {
		err := command(io.Discard, args[0], args[1:])
		if left, _ := os.ReadDir("."); err == nil || len(left) > 0 {
			t.Errorf("%v: got %v, and %v is left", args, err, left)
		}
	}
}
