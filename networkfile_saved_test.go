package peersample

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/host/store"
)

// obstruct makes each write of one file of the state fail, until the result is called.
func obstruct(t *testing.T, dir, name string) (repair func()) {
	synctest.Wait()
	obstacle := filepath.Join(dir, name+".new")
	wantNoError(t, os.MkdirAll(filepath.Join(obstacle, "x"), 0o700))
	return func() {
		synctest.Wait()
		wantNoError(t, os.RemoveAll(obstacle))
	}
}

// crashCopy returns the state that a crash would leave, if it came before any further save.
func crashCopy(t *testing.T, dir string) string {
	crashed := t.TempDir()
	for _, name := range []string{"memory", "network"} {
		if data, err := os.ReadFile(filepath.Join(dir, name)); err == nil {
			wantNoError(t, os.WriteFile(filepath.Join(crashed, name), data, 0o600))
		}
	}
	return crashed
}

func TestPublishConfirmsOnlyWhatItHasSaved(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice, bob := newPublisher(t, 1), newPublisher(t, 2)
		peers := m.following(alice.file(1, 8, 0), 10)
		config := Config{NetworkFile: alice.file(1, 8, 0), StateDir: t.TempDir()}
		n, change := m.start(testAddress(10), config), alice.sign(t, bob.sign(t, bob.rotation(1, 2, 8, 0)))
		waitReady(t, n.Node, time.Minute)

		repair := obstruct(t, config.StateDir, "network")
		wantText(t, n.Publish(change, PublishOptions{}), "nothing has changed")
		repair()
		time.Sleep(time.Minute)
		awaitSerial(t, append(peers, n), 1)

		wantNoError(t, n.Publish(change, PublishOptions{}))
		config.StateDir = crashCopy(t, config.StateDir)
		wantInForce(t, m.start(testAddress(11), config), 2, FileDisk, 8, 0)
	})
}

func TestResetReachConfirmsOnlyWhatItHasSaved(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(10)
		config := member()
		config.StateDir = t.TempDir()
		n := m.start(testAddress(10), config)
		time.Sleep(firstLook)

		repair := obstruct(t, config.StateDir, "memory")
		if wantText(t, n.ResetReach(), "nothing has changed"); n.Status().UsualPrefixes == 0 {
			t.Error("a reset that failed has taken the usual size")
		}
		repair()
		wantNoError(t, n.ResetReach())
		config.StateDir = crashCopy(t, config.StateDir)
		if usual := m.start(testAddress(11), config).Status().UsualPrefixes; usual != 0 {
			t.Errorf("after a crash the usual size is %d", usual)
		}
	})
}

func TestASignedFileOutranksAFlagWhicheverWayItCame(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		signed := alice.sign(t, alice.file(2, 9, 1))
		for i, flag := range []int{8, 20} {
			n := m.start(testAddress(10+i), Config{NetworkFile: signed, MinPrefixes: flag})
			wantInForce(t, n, 2, FileLocal, 9, 1)
			wantNoError(t, n.SetNetworkFile(signed, Floors{All: flag}))
			wantInForce(t, n, 2, FileLocal, 9, 1)
		}
		wantInForce(t, m.start(testAddress(12), Config{NetworkFile: signed, MinPrefixes: 20, IgnorePublishers: true}), 2, FileLocal, 20, 1)
	})
}

func TestAnEditedHandoverNeitherStartsNorReloads(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice, bob := newPublisher(t, 1), newPublisher(t, 2)
		handover := alice.sign(t, bob.file(2, 9, 1))
		edited := bytes.Replace(handover, []byte("serial = 2"), []byte("serial = 20"), 1)
		config := Config{NetworkFile: alice.file(1, 8, 1), StateDir: t.TempDir()}
		n := m.start(testAddress(0), config)
		wantNoError(t, n.Publish(handover, PublishOptions{Force: true}))
		wantText(t, n.SetNetworkFile(edited, Floors{}), "edited")
		closeNode(t, n.Node)

		started, err := Start(t.Context(), Config{NetworkFile: edited, StateDir: config.StateDir, Transport: m.listen(testAddress(0))})
		if err == nil {
			closeNode(t, started)
		}
		wantText(t, err, "edited")
		config.NetworkFile = handover
		wantInForce(t, m.start(testAddress(0), config), 2, FileLocal, 9, 1)
	})
}

func TestTheResetOfAYoungNodeIsSavedAsSuch(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(10)
		config := member()
		config.StateDir = t.TempDir()
		n := m.start(testAddress(10), config)
		waitReady(t, n.Node, time.Minute)
		wantNoError(t, n.ResetReach())
		wantSaved := func(dir string) {
			disk, err := store.Open(dir, slog.New(slog.DiscardHandler))
			wantNoError(t, err)
			if saved, _ := disk.LoadMemory("test"); !saved.Usual.Accepted || saved.Usual.Served > 10*time.Second {
				t.Errorf("it has served for %v, and was reset: %v", saved.Usual.Served, saved.Usual.Accepted)
			}
			wantNoError(t, disk.Close())
		}
		wantSaved(crashCopy(t, config.StateDir))
		closeNode(t, n.Node)
		closeNode(t, m.start(testAddress(10), config).Node)
		wantSaved(config.StateDir)
	})
}
