package files

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/test/harness"
)

// obstruct makes each write of one file of the state fail, until the result is called.
func obstruct(t *testing.T, dir, name string) (repair func()) {
	synctest.Wait()
	obstacle := filepath.Join(dir, name+".new")
	harness.WantNoError(t, os.MkdirAll(filepath.Join(obstacle, "x"), 0o700))
	return func() {
		synctest.Wait()
		harness.WantNoError(t, os.RemoveAll(obstacle))
	}
}

func TestPublishConfirmsOnlyWhatItHasSaved(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, bob := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2)
		peers := m.Following(alice.File(1, 8, 0), 10)
		config := peersample.Config{NetworkFile: alice.File(1, 8, 0), StateDir: t.TempDir()}
		n, change := m.Start(harness.Address(10), config), alice.Sign(t, bob.Sign(t, bob.Rotation(1, 2, 8, 0)))
		harness.WaitReady(t, n.Node, time.Minute)

		repair := obstruct(t, config.StateDir, "network")
		harness.WantText(t, n.Publish(change, peersample.PublishOptions{}), "nothing has changed")
		repair()
		time.Sleep(time.Minute)
		harness.AwaitSerial(t, append(peers, n), 1)

		harness.WantNoError(t, n.Publish(change, peersample.PublishOptions{}))
		config.StateDir = harness.CrashCopy(t, config.StateDir)
		wantInForce(t, m.Start(harness.Address(11), config), 2, peersample.FileDisk, 8, 0)
	})
}

func TestResetReachConfirmsOnlyWhatItHasSaved(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Cluster(10)
		config := harness.Member()
		config.StateDir = t.TempDir()
		n := m.Start(harness.Address(10), config)
		time.Sleep(firstLook)

		repair := obstruct(t, config.StateDir, "memory")
		if harness.WantText(t, n.ResetReach(), "nothing has changed"); n.Status().UsualPrefixes == 0 {
			t.Error("a reset that failed has taken the usual size")
		}
		repair()
		harness.WantNoError(t, n.ResetReach())
		config.StateDir = harness.CrashCopy(t, config.StateDir)
		if usual := m.Start(harness.Address(11), config).Status().UsualPrefixes; usual != 0 {
			t.Errorf("after a crash the usual size is %d", usual)
		}
	})
}

func TestASignedFileOutranksAFlagWhicheverWayItCame(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		signed := alice.Sign(t, alice.File(2, 9, 1))
		for i, flag := range []int{8, 20} {
			n := m.Start(harness.Address(10+i), peersample.Config{NetworkFile: signed, MinPrefixes: flag})
			wantInForce(t, n, 2, peersample.FileLocal, 9, 1)
			harness.WantNoError(t, n.SetNetworkFile(signed, peersample.Floors{All: flag}))
			wantInForce(t, n, 2, peersample.FileLocal, 9, 1)
		}
		wantInForce(t, m.Start(harness.Address(12), peersample.Config{NetworkFile: signed, MinPrefixes: 20, IgnorePublishers: true}), 2, peersample.FileLocal, 20, 1)
	})
}

func TestAnEditedHandoverNeitherStartsNorReloads(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, bob := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2)
		handover := alice.Sign(t, bob.File(2, 9, 1))
		edited := bytes.Replace(handover, []byte("serial = 2"), []byte("serial = 20"), 1)
		config := peersample.Config{NetworkFile: alice.File(1, 8, 1), StateDir: t.TempDir()}
		n := m.Start(harness.Address(0), config)
		harness.WantNoError(t, n.SetNetworkFile(handover, peersample.Floors{}))
		harness.WantText(t, n.SetNetworkFile(edited, peersample.Floors{}), "edited")
		harness.CloseNode(t, n.Node)

		started, err := peersample.Start(t.Context(), peersample.Config{NetworkFile: edited, StateDir: config.StateDir, Transport: m.Listen(harness.Address(0))})
		if err == nil {
			harness.CloseNode(t, started)
		}
		harness.WantText(t, err, "edited")
		config.NetworkFile = handover
		wantInForce(t, m.Start(harness.Address(0), config), 2, peersample.FileLocal, 9, 1)
	})
}

func TestTheResetOfAYoungNodeIsSavedAsSuch(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Cluster(10)
		config := harness.Member()
		config.StateDir = t.TempDir()
		n := m.Start(harness.Address(10), config)
		harness.WaitReady(t, n.Node, time.Minute)
		harness.WantNoError(t, n.ResetReach())
		wantSaved := func(dir string) {
			disk, err := store.Open(dir, slog.New(slog.DiscardHandler))
			harness.WantNoError(t, err)
			if saved, _ := disk.LoadMemory("test"); !saved.Usual.Accepted {
				t.Errorf("it has saved %+v", saved.Usual)
			}
			harness.WantNoError(t, disk.Close())
		}
		wantSaved(harness.CrashCopy(t, config.StateDir))
		harness.CloseNode(t, n.Node)
		harness.CloseNode(t, m.Start(harness.Address(10), config).Node)
		wantSaved(config.StateDir)
	})
}
