package files

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/test/harness"
)

// unsignedFile has a floor that 10 nodes meet.
func unsignedFile(serial int, more string) []byte {
	return fmt.Appendf(nil, "network = 'test'\nprivate = true\nserial = %d\n%sseeds = [%q]\nmin-prefixes = 8\n", serial, more, harness.Address(0))
}

// halted starts 17 nodes from a file, and stops 6 once all know that size. The rest refuse.
func halted(m *harness.Network, t *testing.T, file []byte) (left []*harness.Node) {
	if testing.Short() {
		t.Skip("needs many nodes")
	}
	for i := range 17 {
		left = append(left, m.Start(harness.Address(i), peersample.Config{NetworkFile: file, StateDir: t.TempDir()}))
	}
	time.Sleep(time.Minute)
	harness.AwaitAll(t, left, "all know the size", func(s peersample.Status) bool { return s.UsualPrefixes >= 15 })
	for _, n := range left[11:] {
		harness.CloseNode(t, n.Node)
	}
	harness.AwaitAll(t, left[:11], "all refuse", func(s peersample.Status) bool { return !s.Serving })
	time.Sleep(15 * time.Second)
	return left[:11]
}

// restartWith stops a node, and starts it from a file and a state, as if it had been off for some time.
func restartWith(m *harness.Network, n *harness.Node, file []byte, dir string, off time.Duration) *harness.Node {
	harness.CloseNode(m.T, n.Node)
	return m.StartSkewed(n.Addr, peersample.Config{NetworkFile: file, StateDir: dir}, off)
}

func TestANewcomersWordOutlastsARestart(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		file, cure := unsignedFile(1, ""), unsignedFile(2, shrunkAt(2))
		// With the two newcomers, all eleven could serve under their floor.
		harness.CloseNode(t, halted(m, t, file)[10].Node)
		newcomer := func(i int) *harness.Node {
			return m.Start(harness.Address(i), peersample.Config{NetworkFile: file, StateDir: t.TempDir()})
		}
		reset, reloaded := newcomer(20), newcomer(21)
		time.Sleep(30 * time.Second)
		if reset.Status().Serving || reloaded.Status().Serving {
			t.Fatal("a newcomer does not go by its peers")
		}

		repair := obstruct(t, reset.Config.StateDir, "memory")
		harness.WantText(t, reset.ResetReach(), "nothing has changed")
		repair()
		harness.WantNoError(t, reset.ResetReach())
		crashed := harness.CrashCopy(t, reset.Config.StateDir)
		disk, err := store.Open(crashed, slog.New(slog.DiscardHandler))
		harness.WantNoError(t, err)
		if saved, _ := disk.LoadMemory("test"); len(saved.Hosts) > 0 {
			t.Error("it has saved the hosts of half a crawl")
		}
		harness.WantNoError(t, disk.Close())
		harness.WantNoError(t, reloaded.SetNetworkFile(cure, peersample.Floors{}))
		told := []*harness.Node{restartWith(m, reset, file, crashed, 0), restartWith(m, reloaded, cure, reloaded.Config.StateDir, 0)}
		harness.AwaitAll(t, told, "both serve", func(s peersample.Status) bool { return s.Serving })
	})
}

func TestAnInstalledCureMeansTheSameAfterARestartAsAfterAReload(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		old := confirmedAgo(49 * time.Hour)
		left := halted(m, t, unsignedFile(2, old))
		cure := unsignedFile(3, shrunkAt(3)+confirmedAgo(0))
		restart := func(i int, file []byte, off time.Duration) *harness.Node {
			return restartWith(m, left[i], file, left[i].Config.StateDir, off)
		}
		harness.WantNoError(t, left[1].SetNetworkFile(cure, peersample.Floors{}))
		newcomer := m.Start(harness.Address(20), peersample.Config{NetworkFile: cure, StateDir: t.TempDir()})
		told := []*harness.Node{left[1], restart(2, cure, 0), restart(3, cure, 1000*time.Hour), newcomer}
		untold := map[string]*harness.Node{
			"a later file with the old date": restart(4, unsignedFile(3, old), 0),
			"the timer's file":               restart(5, unsignedFile(3, confirmedAgo(0)), 0),
		}
		harness.AwaitAll(t, told, "those that were told serve", func(s peersample.Status) bool { return s.Serving })
		harness.During(time.Minute, func() {
			for name, n := range untold {
				if n.Status().Serving {
					t.Fatalf("%s: it serves", name)
				}
			}
		})
	})
}

func TestAResetAndARestartDoNotBlockTheCureOfAPrivateNetwork(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		file := alice.File(1, 13, 0)
		left := halted(m, t, file)
		n, dir := left[1], left[1].Config.StateDir
		harness.WantNoError(t, n.ResetReach())
		n = restartWith(m, n, file, harness.CrashCopy(t, dir), 0)
		n = restartWith(m, n, file, n.Config.StateDir, 0)
		time.Sleep(time.Minute)
		if census := n.Census(); census.OneFamily {
			t.Error(census.Advice)
		}
		harness.WantNoError(t, n.Publish(alice.Sign(t, append(alice.File(2, 8, 0), "shrunk-at = 2\n"+confirmedAgo(0)...)), peersample.PublishOptions{}))
		left[1] = n
		harness.AwaitAll(t, left, "all serve", func(s peersample.Status) bool { return s.Serving })
	})
}
