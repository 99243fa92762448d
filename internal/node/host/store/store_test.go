package store

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
)

var sampleMemory = Memory{
	Network: "fixture",
	SavedAt: time.Unix(1_800_000_000, 0),
	Usual:   reach.Usual{Sizes: []reach.Seen{formerSize(11000.5, 1_800_000_000, 0)}},
	Met:     11000,
	Hosts:   Hosts{}.Append(prefix.V4(0x7f090001, 7946)).Append(prefix.Host{Hi: 0xfd00 << 48, Lo: 1, Port: 9651}).Append(prefix.V4(0x7f010203, 1)),
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// visit opens a directory, returns all that it gives, and closes it again.
func visit(t *testing.T, dir, network string) (key [32]byte, m Memory, log string, err error) {
	t.Helper()
	var lines bytes.Buffer
	s, err := Open(dir, slog.New(slog.NewTextHandler(&lines, nil)))
	if err == nil {
		key = s.Key()
		m, _ = s.LoadMemory(network)
		check(t, s.Close())
	}
	return key, m, lines.String(), err
}

// fixture copies the files that 0.1.0 wrote. They must always open.
func fixture(t *testing.T) (dir string, key [32]byte) {
	t.Helper()
	dir = t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS("testdata/format1")))
	return dir, [32]byte([]byte("a fixture, never a real node key"))
}

// damages returns the file cut at every length, with each bit flipped, zeroed,
// and with a byte added.
func damages(file []byte) (all [][]byte) {
	for i := range file {
		all = append(all, file[:i])
		for bit := range 8 {
			flipped := bytes.Clone(file)
			flipped[i] ^= 1 << bit
			all = append(all, flipped)
		}
	}
	return append(all, make([]byte, len(file)), append(bytes.Clone(file), 0))
}

func TestFormat1StillOpens(t *testing.T) {
	dir, want := fixture(t)
	key, m, log, err := visit(t, dir, "fixture")
	if err != nil || log != "" || key != want || !reflect.DeepEqual(m, sampleMemory) {
		t.Fatalf("key %q, memory %+v, log %q, error %v", key, m, log, err)
	}
}

func TestKeyAndMemoryAreKeptAndPrivate(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "state")
	s := must(Open(dir, slog.Default()))
	check(t, s.SaveMemory(sampleMemory))
	check(t, s.Close())
	key, m, log, err := visit(t, dir, "fixture")
	if err != nil || log != "" || key != s.Key() || !reflect.DeepEqual(m, sampleMemory) {
		t.Fatalf("key %x, memory %+v, log %q, error %v", key, m, log, err)
	}
	if other, _, _, _ := visit(t, t.TempDir(), "fixture"); other == key {
		t.Error("two directories got one key")
	}
	for name, want := range map[string]os.FileMode{".": 0o700, keyFile: 0o600, keyCopyFile: 0o600} {
		if mode := must(os.Stat(filepath.Join(dir, name))).Mode().Perm(); mode != want && runtime.GOOS != "windows" {
			t.Errorf("%s has mode %v, want %v", name, mode, want)
		}
	}
}

func TestDirectoryIsLocked(t *testing.T) {
	dir := t.TempDir()
	s := must(Open(dir, slog.Default()))
	if _, _, _, err := visit(t, dir, "x"); !errors.Is(err, ErrLocked) || !strings.Contains(err.Error(), dir) {
		t.Fatalf("a second open gave %v", err)
	}
	check(t, s.Close())
	_, _, _, err := visit(t, dir, "x")
	check(t, err)
}

func TestEveryDamageIsNoticed(t *testing.T) {
	for _, file := range damages(encodeKey([32]byte{1})) {
		if _, err := decodeKey(file); !errors.Is(err, errDamaged) {
			t.Fatalf("key %x: %v", file, err)
		}
	}
	for _, file := range damages(encodeMemory(sampleMemory)) {
		if _, err := decodeMemory(file, "fixture"); !errors.Is(err, errDamaged) {
			t.Fatalf("memory %x: %v", file, err)
		}
	}
}

func TestOneDamagedKeyFileIsRepairedWithAWarning(t *testing.T) {
	for _, name := range []string{keyFile, keyCopyFile} {
		dir, want := fixture(t)
		check(t, os.WriteFile(filepath.Join(dir, name), []byte("rubbish"), 0o600))
		key, _, log, err := visit(t, dir, "fixture")
		if err != nil || key != want || !strings.Contains(log, "repaired") {
			t.Fatalf("%s: key %q, log %q, error %v", name, key, log, err)
		}
		if !bytes.Equal(must(os.ReadFile(filepath.Join(dir, name))), encodeKey(want)) {
			t.Errorf("%s was not repaired", name)
		}
		if string(must(os.ReadFile(filepath.Join(dir, name+".damaged")))) != "rubbish" {
			t.Errorf("%s was not set aside", name)
		}
	}
}

func TestKeyIsNeverReplaced(t *testing.T) {
	good, rubbish := encodeKey([32]byte{1}), []byte("rubbish")
	newer := endFrame(append([]byte(keyMagic), keyFormat+1))
	for _, c := range []struct {
		files map[string][]byte
		want  string
	}{
		{map[string][]byte{keyFile: rubbish, keyCopyFile: {}}, "restore either file"},
		{map[string][]byte{keyFile: rubbish}, "restore either file"},
		{map[string][]byte{keyCopyFile: rubbish}, "restore either file"},
		{map[string][]byte{keyFile: good, keyCopyFile: encodeKey([32]byte{2})}, "different keys"},
		{map[string][]byte{keyFile: newer, keyCopyFile: good}, "another version"},
	} {
		dir := t.TempDir()
		for name, data := range c.files {
			check(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		}
		// A supervisor's second try must fail as the first did.
		for range 2 {
			if _, _, _, err := visit(t, dir, "x"); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Fatalf("got %v, want %q", err, c.want)
			}
		}
		for name, data := range c.files {
			if !bytes.Equal(must(os.ReadFile(filepath.Join(dir, name))), data) {
				t.Errorf("%s: %s was changed", c.want, name)
			}
		}
	}
}

func TestMemoryOfAnotherNetworkIsIgnored(t *testing.T) {
	dir, _ := fixture(t)
	if _, m, log, err := visit(t, dir, "other"); err != nil || m.Hosts != nil || !strings.Contains(log, "another network") {
		t.Fatalf("memory %+v, log %q, error %v", m, log, err)
	}
}

// FuzzSavedState also frames its input, since a fuzzer cannot guess checksums.
func FuzzSavedState(f *testing.F) {
	for _, file := range [][]byte{encodeMemory(sampleMemory), encodeKey([32]byte{1})} {
		f.Add(file)
		f.Add(file[len(keyMagic)+1 : len(file)-4])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		framed := func(magic string, format byte) []byte {
			return endFrame(append(startFrame(magic, format, len(data)), data...))
		}
		for _, file := range [][]byte{data, framed(keyMagic, 1), framed(memoryMagic, 1), framed(memoryMagic, 2), framed(memoryMagic, 3), framed(memoryMagic, 4), framed(memoryMagic, 5), framed(memoryMagic, 6), framed(memoryMagic, 7), framed(memoryMagic, 8)} {
			if key, err := decodeKey(file); err == nil && !bytes.Equal(encodeKey(key), file) {
				t.Fatalf("key %x is not what its file holds", key)
			}
			m, err := decodeMemory(file, "fixture")
			if err != nil {
				continue
			}
			if again, err := decodeMemory(encodeMemory(m), "fixture"); err != nil || m.Usual.Largest() < 0 || !reflect.DeepEqual(again, m) {
				t.Fatalf("%+v came back as %+v, error %v", m, again, err)
			}
		}
	})
}

func BenchmarkSaveMemory(b *testing.B) {
	s := must(Open(b.TempDir(), slog.Default()))
	m := Memory{Network: "bench"}
	for i := range uint32(48_000) {
		m.Hosts = m.Hosts.Append(prefix.V4(i<<14, 7946))
	}
	for b.Loop() {
		if err := s.SaveMemory(m); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(encodeMemory(m))), "file-bytes")
}

func TestFormats6And7OpenWhole(t *testing.T) {
	saved := sampleMemory.SavedAt.Unix()
	sizes := []reach.Seen{formerSize(6900, 0, 3), formerSize(11000.5, saved-50*60*60, 0), formerSize(7000, saved-60, 0)}
	for format, sizes := range map[string][]reach.Seen{"format6": sizes[1:], "format7": sizes} {
		want := sampleMemory
		want.Met, want.Usual = 9000, reach.Usual{Sizes: sizes, Accepted: true}
		if m, err := decodeMemory(must(os.ReadFile(filepath.Join("testdata", format, "memory"))), "fixture"); err != nil || !reflect.DeepEqual(m, want) {
			t.Errorf("%s: memory %+v, error %v", format, m, err)
		}
	}
}

func TestFormats8And9KeepEachSizesWordAndLeaveTheKeyAsItWas(t *testing.T) {
	dir, _ := fixture(t)
	want := sampleMemory
	want.Met, want.Usual = 9000, reach.Usual{Accepted: true, Unit: 0xabcdef01, Sizes: []reach.Seen{
		{Prefixes: 11000.5, Word: reach.Word{Serial: 4, Confirmed: 1_799_000_000}}, {Prefixes: 7000, Word: reach.Word{Serial: 9, ShrunkAt: 7, Confirmed: 1_799_900_000}},
	}}
	if m, err := decodeMemory(must(os.ReadFile(filepath.Join("testdata", "format8", "memory"))), "fixture"); err != nil || !reflect.DeepEqual(m, want) {
		t.Errorf("format 8: memory %+v, error %v", m, err)
	}
	want.Usual.Unsure = 0.03125
	s := must(Open(dir, slog.Default()))
	check(t, errors.Join(s.SaveMemory(want), s.Close()))
	key, m, log, err := visit(t, dir, "fixture")
	if err != nil || log != "" || !reflect.DeepEqual(m, want) {
		t.Fatalf("memory %+v, log %q, error %v", m, log, err)
	}
	for file, written := range map[string][]byte{"format1/key": encodeKey(key), "format9/memory": encodeMemory(want)} {
		if !bytes.Equal(written, must(os.ReadFile(filepath.Join("testdata", file)))) {
			t.Errorf("%s is now written as %x", file, written)
		}
	}
}

func TestFormats2To5OpenWhole(t *testing.T) {
	for format, accepted := range map[string]bool{"format2": false, "format3": false, "format3-short": false, "format4": true, "format5": true} {
		want := sampleMemory
		want.Usual.Accepted = accepted
		if m, err := decodeMemory(must(os.ReadFile(filepath.Join("testdata", format, "memory"))), "fixture"); err != nil || !reflect.DeepEqual(m, want) {
			t.Errorf("%s: memory %+v, error %v", format, m, err)
		}
	}
}

// afterReset opens a memory of formats 3 to 5, as if it had no usual size and so many seconds served.
func afterReset(t *testing.T, format string, served uint32) Memory {
	const usualAt, servedAt = 40, 68
	file := must(os.ReadFile(filepath.Join("testdata", format, "memory")))
	body := file[len(memoryMagic)+1:]
	order.PutUint64(body[usualAt:], 0)
	order.PutUint32(body[servedAt:], served)
	m, err := decodeMemory(endFrame(file[:len(file)-4]), "fixture")
	check(t, err)
	return m
}

func TestFormat5KeepsTheFloorMetThroughAReset(t *testing.T) {
	if m := afterReset(t, "format5", 0); m.Met != 9000 {
		t.Errorf("memory %+v", m)
	}
}

// Format 3 told of a reset by 49.5 s served, of which it saved 49.
func TestFormat3TellsOfAResetByTheTimeServed(t *testing.T) {
	for served, accepted := range map[uint32]bool{0: false, 48: false, 49: true, 3000: true} {
		if m := afterReset(t, "format3", served); m.Usual.Accepted != accepted {
			t.Errorf("after %d s: memory %+v", served, m)
		}
	}
}

// forbidden is a disk on which every file has the wrong owner. File modes would not stop root.
type forbidden struct{ systemDisk }

func (forbidden) read(path string, _ int64) ([]byte, error) {
	return nil, &os.PathError{Op: "open", Path: path, Err: os.ErrPermission}
}

func TestKeyWithTheWrongOwnerIsToBeGivenBackNotDeleted(t *testing.T) {
	dir, want := fixture(t)
	s := &Store{dir: dir, log: slog.Default(), disk: forbidden{}}
	err := explain(dir, s.open())
	if text := err.Error(); !strings.Contains(text, "chown -R") || strings.Contains(text, "delete both") || errors.Is(err, ErrKeyLost) {
		t.Error(err)
	}
	if key, _, _, err := visit(t, dir, "fixture"); err != nil || key != want {
		t.Errorf("key %q, error %v", key, err)
	}
}

func TestHostsComeBackInOrder(t *testing.T) {
	want := []prefix.Host{prefix.V4(0x7f090001, 7946), {Hi: 0xfd00 << 48, Lo: 1, Port: 9651}, prefix.V4(0x7f010203, 1)}
	if got := sampleMemory.Hosts.Unpack(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
}
