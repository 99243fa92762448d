package files

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/test/harness"
)

func TestMemoryIsSavedOnceReadyAndAFailingDiskIsSurvived(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Cluster(10)
		config := harness.Member()
		config.StateDir = t.TempDir()
		memory := filepath.Join(config.StateDir, "memory")
		saved := func() bool { _, err := os.Stat(memory); return err == nil }

		config.MinPrefixes = 100
		n := m.Start(harness.Address(10), config)
		time.Sleep(40 * time.Second)
		harness.WantText(t, n.Status().Advice, "min-prefixes")
		if harness.CloseNode(t, n.Node); saved() {
			t.Fatal("a node that never served saved its memory")
		}

		config.MinPrefixes = 0
		n = m.Start(harness.Address(10), config)
		harness.WaitReady(t, n.Node, 30*time.Second)
		harness.Await(t, time.Second, "the memory is saved", saved)

		obstacle := filepath.Join(config.StateDir, "memory.new")
		if err := errors.Join(os.MkdirAll(filepath.Join(obstacle, "x"), 0o700), os.Remove(memory)); err != nil {
			t.Fatal(err)
		}
		harness.Await(t, 2*time.Minute, "two saves fail", func() bool { harness.Sample(t, n.Node); return n.Status().Counters.SaveFailures == 2 })
		harness.WantText(t, n.Status().Advice, "cannot be saved")
		if err := os.RemoveAll(obstacle); err != nil {
			t.Fatal(err)
		}
		harness.Await(t, store.SlowestSave, "the memory is saved again", func() bool { return saved() && n.Status().DiskError == "" })
		if warnings := strings.Count(n.Logs.String(), "cannot save"); warnings != 1 {
			t.Errorf("%d warnings:\n%s", warnings, &n.Logs)
		}
	})
}

// firstLook is a little more than a node needs to learn its usual size.
const firstLook = 100 * time.Second

func TestCutOffSurvivesARestartUntilReset(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(24)
		config := harness.Member()
		config.StateDir = t.TempDir()
		n := m.Start(harness.Address(24), config)
		harness.WaitReady(t, n.Node, 30*time.Second)
		time.Sleep(firstLook)
		for _, gone := range nodes[11:] {
			harness.CloseNode(t, gone.Node)
		}
		cutOff := func() bool {
			_, err := n.Sample(20)
			return errors.Is(err, peersample.ErrCutOff)
		}
		harness.Await(t, 30*time.Second, "it refuses with cut_off", cutOff)
		harness.WantText(t, n.Status().Advice, "fetch its newest file")
		if round, err := n.SampleRound(peersample.Request{Count: 5, AllowPartial: true}); err != nil || !round.Partial {
			t.Errorf("a partial round gave %+v, %v", round, err)
		}
		synctest.Wait()
		harness.WantText(t, &n.Logs, "refusing samples")

		harness.CloseNode(t, n.Node)
		n = m.Start(harness.Address(24), config)
		harness.During(40*time.Second, func() {
			if _, err := n.Sample(20); err == nil {
				t.Fatalf("a restart forgot the usual reach: %+v", n.Status())
			}
		})
		harness.Await(t, 0, "it refuses with cut_off", cutOff)
		harness.WantNoError(t, n.ResetReach())
		harness.WaitReady(t, n.Node, 15*time.Second)
	})
}

func TestNoDowntimeLowersTheUsualSize(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(24)
		config := harness.Member()
		config.StateDir = t.TempDir()
		n := m.Start(harness.Address(24), config)
		harness.WaitReady(t, n.Node, 30*time.Second)
		time.Sleep(firstLook)
		for _, gone := range append(nodes[11:], n) {
			harness.CloseNode(t, gone.Node)
		}
		// Their warnings would stop a node that has been off for long, whatever its own size.
		for _, left := range nodes[:11] {
			harness.WantNoError(t, left.ResetReach())
		}
		// The day behind stands for a wall clock that was set back.
		for _, down := range []time.Duration{-400 * 24 * time.Hour, time.Hour, 7 * 24 * time.Hour, 0} {
			n = m.StartSkewed(harness.Address(24), config, down)
			time.Sleep(40 * time.Second)
			if _, err := n.Sample(1); !errors.Is(err, peersample.ErrCutOff) {
				t.Fatalf("after %v down, Sample gave %v", down, err)
			}
			harness.CloseNode(t, n.Node)
		}
	})
}

func TestDamagedFilesLoseNeitherTheKeyNorTheStart(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Cluster(10)
		config := harness.Member()
		config.StateDir = t.TempDir()
		n := m.Start(harness.Address(10), config)
		id := n.ID()
		for name, damage := range map[string]func([]byte) []byte{
			"cut":     func(b []byte) []byte { return b[:len(b)/2] },
			"zeroed":  func(b []byte) []byte { return make([]byte, len(b)) },
			"flipped": func(b []byte) []byte { b = bytes.Clone(b); b[len(b)-9] ^= 4; return b },
		} {
			harness.WaitReady(t, n.Node, 30*time.Second)
			harness.CloseNode(t, n.Node)
			memory := rewrite(t, filepath.Join(config.StateDir, "memory"), damage)
			rewrite(t, filepath.Join(config.StateDir, "key"), damage)

			n = m.Start(harness.Address(10), config)
			harness.WantText(t, &n.Logs, "memory is damaged")
			harness.WantText(t, &n.Logs, "repaired one copy of the key")
			if aside, _ := os.ReadFile(filepath.Join(config.StateDir, "memory.damaged")); !bytes.Equal(aside, memory) {
				t.Errorf("%s: the memory was not set aside", name)
			}
			if n.ID() != id {
				t.Fatalf("%s: the key changed", name)
			}
		}
		harness.WaitReady(t, n.Node, 30*time.Second)
		harness.CloseNode(t, n.Node)

		for _, name := range []string{"key", "key.copy"} {
			rewrite(t, filepath.Join(config.StateDir, name), func([]byte) []byte { return nil })
		}
		_, err := peersample.Start(t.Context(), peersample.Config{Network: "test", Private: true, StateDir: config.StateDir, Transport: m.Listen(harness.Address(10))})
		harness.WantText(t, err, "key cannot be read")
	})
}

func rewrite(t *testing.T, path string, change func([]byte) []byte) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err == nil {
		data = change(data)
		err = os.WriteFile(path, data, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestMissingFloorIsSuggestedFromTheSavedState(t *testing.T) {
	config := peersample.Config{Network: "fixture", Listen: "127.0.0.1:0", StateDir: t.TempDir()}
	if err := config.Validate(); !errors.Is(err, peersample.ErrNoMinPrefixes) || strings.Contains(err.Error(), "last saw") {
		t.Errorf("an empty directory gave %v", err)
	}
	if err := os.CopyFS(config.StateDir, os.DirFS("../../internal/node/host/store/testdata/format1")); err != nil {
		t.Fatal(err)
	}
	_, err := peersample.Start(t.Context(), config)
	if harness.WantText(t, err, "suggests min-prefixes = 8800"); !errors.Is(err, peersample.ErrNoMinPrefixes) {
		t.Error(err)
	}
}
