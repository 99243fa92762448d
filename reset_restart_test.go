package peersample

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/host/store"
)

// unsignedFile has a floor that 10 nodes meet.
func unsignedFile(serial int, more string) []byte {
	return fmt.Appendf(nil, "network = 'test'\nprivate = true\nserial = %d\n%sseeds = [%q]\nmin-prefixes = 8\n", serial, more, testAddress(0))
}

// halted starts 17 nodes from a file, and stops 6 once all know that size. The rest refuse, and warn.
func (m *memNet) halted(t *testing.T, file []byte) (left []*testNode) {
	if testing.Short() {
		t.Skip("needs many nodes")
	}
	for i := range 17 {
		left = append(left, m.start(testAddress(i), Config{NetworkFile: file, StateDir: t.TempDir()}))
	}
	time.Sleep(time.Minute)
	awaitAll(t, left, "all know the size", func(s Status) bool { return s.UsualPrefixes >= 15 })
	for _, n := range left[11:] {
		closeNode(t, n.Node)
	}
	awaitAll(t, left[:11], "all refuse", func(s Status) bool { return !s.Serving })
	time.Sleep(15 * time.Second)
	return left[:11]
}

// restartWith stops a node, and starts it from a file and a state, as if it had been off for some time.
func (m *memNet) restartWith(n *testNode, file []byte, dir string, off time.Duration) *testNode {
	closeNode(m.t, n.Node)
	return m.startSkewed(n.addr, Config{NetworkFile: file, StateDir: dir}, off)
}

func TestANewcomersWordOutlastsARestart(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		file, cure := unsignedFile(1, ""), unsignedFile(2, confirmedAgo(0))
		m.halted(t, file)
		newcomer := func(i int) *testNode {
			return m.start(testAddress(i), Config{NetworkFile: file, StateDir: t.TempDir()})
		}
		reset, reloaded := newcomer(20), newcomer(21)
		time.Sleep(30 * time.Second)
		if reset.Status().Serving || reloaded.Status().Serving {
			t.Fatal("a newcomer heeds no warning")
		}

		repair := obstruct(t, reset.config.StateDir, "memory")
		wantText(t, reset.ResetReach(), "nothing has changed")
		repair()
		wantNoError(t, reset.ResetReach())
		crashed := crashCopy(t, reset.config.StateDir)
		disk, err := store.Open(crashed, slog.New(slog.DiscardHandler))
		wantNoError(t, err)
		if saved, _ := disk.LoadMemory("test"); len(saved.Hosts) > 0 {
			t.Error("it has saved the hosts of half a crawl")
		}
		wantNoError(t, disk.Close())
		wantNoError(t, reloaded.SetNetworkFile(cure, Floors{}))
		told := []*testNode{m.restartWith(reset, file, crashed, 0), m.restartWith(reloaded, cure, reloaded.config.StateDir, 0)}
		awaitAll(t, told, "both serve", func(s Status) bool { return s.Serving })
	})
}

func TestAnInstalledCureMeansTheSameAfterARestartAsAfterAReload(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		old := confirmedAgo(49 * time.Hour)
		left := m.halted(t, unsignedFile(2, old))
		cure := unsignedFile(3, confirmedAgo(0))
		restart := func(i int, file []byte, off time.Duration) *testNode {
			return m.restartWith(left[i], file, left[i].config.StateDir, off)
		}
		wantNoError(t, left[1].SetNetworkFile(cure, Floors{}))
		newcomer := m.start(testAddress(20), Config{NetworkFile: cure, StateDir: t.TempDir()})
		told := []*testNode{left[1], restart(2, cure, 0), restart(3, cure, 47*time.Hour), newcomer}
		untold := map[string]*testNode{
			"a later file with the old date": restart(4, unsignedFile(3, old), 0),
			"a long time off":                restart(5, cure, 49*time.Hour),
		}
		awaitAll(t, told, "those that were told serve", func(s Status) bool { return s.Serving })
		during(time.Minute, func() {
			for name, n := range untold {
				if n.Status().Serving {
					t.Fatalf("%s: it serves among warnings", name)
				}
			}
		})
	})
}

func TestAResetAndARestartDoNotBlockTheCureOfAPrivateNetwork(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		file := alice.file(1, 13, 0)
		left := m.halted(t, file)
		n, dir := left[1], left[1].config.StateDir
		wantNoError(t, n.ResetReach())
		n = m.restartWith(n, file, crashCopy(t, dir), 0)
		n = m.restartWith(n, file, n.config.StateDir, 0)
		time.Sleep(time.Minute)
		if census := n.Census(); census.OneFamily {
			t.Error(census.Advice)
		}
		wantNoError(t, n.Publish(alice.sign(t, append(alice.file(2, 8, 0), "shrunk-at = 2\n"+confirmedAgo(0)...)), PublishOptions{}))
		left[1] = n
		awaitAll(t, left, "all serve", func(s Status) bool { return s.Serving })
	})
}
