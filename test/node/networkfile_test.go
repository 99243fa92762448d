package node

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/test/harness"
)

func TestAFileThatBothSidesSignReachesBothSides(t *testing.T) {
	for _, serials := range [][2]int{{2, 3}, {3, 2}, {2, 2}} {
		t.Run(fmt.Sprint(serials), func(t *testing.T) {
			harness.InBubble(t, func(t *testing.T, m *harness.Network) {
				alice, bob, carol := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2), harness.NewPublisher(t, 3)
				nodes := m.Following(alice.File(1, 8, 0), 10)
				m.Split(5)
				harness.WantNoError(t, nodes[0].Publish(alice.HandOver(t, bob, 1, serials[0], 8), harness.Forced))
				harness.WantNoError(t, nodes[9].Publish(alice.HandOver(t, carol, 1, serials[1], 8), harness.Forced))
				time.Sleep(time.Minute)
				m.SetMeddler(nil)
				harness.AwaitAll(t, nodes, "all serve again", func(s peersample.Status) bool { return s.Serving })

				harness.WantNoError(t, nodes[0].Publish(carol.HandOver(t, bob, 2, 4, 8), peersample.PublishOptions{}))
				harness.AwaitSerial(t, nodes, 4)
			})
		})
	}
}

func TestMistypedSeedsStrandNobody(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		nodes := m.Following(alice.File(1, 8, 0), 10)
		harness.WantNoError(t, nodes[0].Publish(alice.Sign(t, alice.File(2, 9000, 200)), peersample.PublishOptions{Force: true}))
		config := peersample.Config{NetworkFile: alice.File(1, 9000, 0), StateDir: t.TempDir()}
		n := m.Start(harness.Address(10), config)
		harness.AwaitSerial(t, []*harness.Node{n}, 2)
		harness.CloseNode(t, n.Node)

		// It has never served, so it has saved no peers, and now nobody knows its address.
		n = m.Start(harness.Address(11), config)
		harness.WantNoError(t, nodes[0].Publish(alice.Sign(t, alice.File(3, 8, 0)), peersample.PublishOptions{Force: true}))
		harness.WaitReady(t, n.Node, time.Minute)
	})
}

func TestANodeThatRefusesMostPeersFileSaysSo(t *testing.T) {
	// The node's own file may be the newer, as after a theft.
	for _, serial := range []int{1, 9} {
		t.Run(fmt.Sprint(serial), func(t *testing.T) {
			harness.InBubble(t, func(t *testing.T, m *harness.Network) {
				stolen, fresh := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2)
				nodes := m.Following(stolen.File(serial, 8, 0), 10)
				last, installed := nodes[9], fresh.Sign(t, fresh.File(2, 8, 0))
				for _, n := range nodes[:9] {
					harness.WantNoError(t, n.SetNetworkFile(installed, peersample.Floors{}))
				}
				harness.Await(t, 150*time.Second, "it warns", func() bool { return last.Status().Warnings.FileApart })
				time.Sleep(time.Minute)
				harness.WantText(t, last.Status().Advice, "Most peers have a network file that this node refuses")
				harness.WantText(t, last.Logs.String(), "most peers have a network file that this node refuses")
				if slices.ContainsFunc(nodes[:9], func(n *harness.Node) bool { return strings.Contains(n.Logs.String(), "most peers have") }) {
					t.Error("one node with another file made others warn")
				}
				harness.WantNoError(t, last.SetNetworkFile(installed, peersample.Floors{}))
				if last.Status().Warnings.FileApart {
					t.Error("it still warns with the peers' file")
				}
			})
		})
	}
}

func TestOneFileEndsTheHaltAfterAVisitAtNewcomersToo(t *testing.T) {
	if testing.Short() {
		t.Skip("runs for 7 minutes of virtual time")
	}
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		nodes := m.Following(alice.File(1, 8, 0), 11)
		var visitors []*harness.Node
		for i := range 10 {
			visitors = append(visitors, m.Start(harness.Address(20+i), harness.Member()))
		}
		time.Sleep(2 * time.Minute)
		for _, n := range visitors {
			harness.CloseNode(t, n.Node)
		}
		nodes = append(nodes, m.Start(harness.Address(11), peersample.Config{NetworkFile: alice.File(1, 8, 0)}))
		time.Sleep(2 * time.Minute)
		harness.AwaitAll(t, nodes, "all refuse", func(s peersample.Status) bool { return errors.Is(s.Refusal, peersample.ErrCutOff) })
		harness.WantNoError(t, nodes[0].Publish(alice.Sign(t, append(alice.File(2, 8, 0), "shrunk-at = 2\n"...)), peersample.PublishOptions{}))
		harness.AwaitAll(t, nodes, "all serve", func(s peersample.Status) bool { return s.Serving })
	})
}

func TestTheCensusCountsInTheUnitOfTheKeptFile(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Crowd(0, 6)
		m.Crowd(130, 20) // in one AS
		alice := harness.NewPublisher(t, 1)
		config := peersample.Config{NetworkFile: alice.File(1, 8, 0), ASMap: upperLoopback, StateDir: t.TempDir()}
		n := m.Start(harness.Address(10), config)
		harness.WantNoError(t, n.Publish(alice.Sign(t, alice.File(2, 200, 0)), peersample.PublishOptions{Force: true}))
		for _, when := range []string{"before a restart", "after a restart"} {
			time.Sleep(3 * time.Minute)
			if census, status := n.Census(), n.Status(); census.LivePrefixes != status.LivePrefixes {
				t.Errorf("%s the census counts %d prefixes, and the node %d", when, census.LivePrefixes, status.LivePrefixes)
			}
			harness.CloseNode(t, n.Node)
			n = m.Start(harness.Address(10), config)
		}
	})
}

// The release b3da1c1 wrote the file "network". It holds a change of keys, and a file that the new key has signed.
func TestKeptFilesOfTheFirstFormatOpenWhole(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		dir := t.TempDir()
		harness.WantNoError(t, os.CopyFS(dir, os.DirFS("testdata/network-format1")))
		local, err := os.ReadFile(dir + "/local.toml")
		harness.WantNoError(t, err)
		kept := m.Start(harness.Address(0), peersample.Config{NetworkFile: local, StateDir: dir})
		if s := kept.Status(); s.NetworkFile.Serial != 3 || s.NetworkFile.Source != peersample.FileDisk || s.Floor != 30 {
			t.Errorf("it has %+v, and the floor %d", s.NetworkFile, s.Floor)
		}
		harness.CloseNode(t, kept.Node)
		if was, is := store.KeptFiles("testdata/network-format1"), store.KeptFiles(dir); len(was) != 2 || !slices.EqualFunc(was, is, bytes.Equal) {
			t.Errorf("of %q it has kept %q", was, is)
		}
	})
}
