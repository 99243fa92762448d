package files

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

func wantInForce(t *testing.T, n *harness.Node, serial uint32, source peersample.FileSource, floor int, seeds ...int) {
	t.Helper()
	s := n.Status()
	var got, want []netip.AddrPort
	for _, seed := range s.Seeds {
		got = append(got, seed.Addr)
	}
	for _, i := range seeds {
		want = append(want, harness.Address(i))
	}
	if s.NetworkFile.Serial != serial || s.NetworkFile.Source != source || s.Floor != floor || !slices.Equal(got, want) {
		t.Errorf("want serial %d (%s), floor %d and seeds %v; got %+v, floor %d and seeds %v", serial, source, floor, want, s.NetworkFile, s.Floor, got)
	}
}

func TestWhatWinsAmongFilesAndSettings(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, bob, force := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2), peersample.PublishOptions{Force: true}
		config := peersample.Config{NetworkFile: alice.File(1, 10, 1), MinPrefixes: 11, Seeds: []string{harness.Address(9).String()}, StateDir: t.TempDir()}
		n := m.Start(harness.Address(0), config)
		wantInForce(t, n, 1, peersample.FileLocal, 11, 9, 1)

		harness.WantNoError(t, n.Publish(alice.Sign(t, alice.File(5, 50, 5)), force))
		wantInForce(t, n, 5, peersample.FilePublished, 50, 9, 5, 1)
		harness.WantNoError(t, n.SetMinPrefixes(peersample.Floors{All: 51}))
		time.Sleep(time.Second)
		wantInForce(t, n, 5, peersample.FilePublished, 51, 9, 5, 1)
		harness.WantNoError(t, n.SetNetworkFile(alice.File(2, 20, 2), peersample.Floors{}))
		wantInForce(t, n, 5, peersample.FilePublished, 50, 9, 5, 2)

		harness.CloseNode(t, n.Node)
		n = m.Start(harness.Address(0), config)
		wantInForce(t, n, 5, peersample.FileDisk, 50, 9, 5, 1)
		harness.WantNoError(t, n.SetNetworkFile(alice.File(6, 60, 6), peersample.Floors{}))
		wantInForce(t, n, 6, peersample.FileLocal, 60, 9, 6)
		harness.WantText(t, n.SetNetworkFile([]byte("network = \"other\"\n"), peersample.Floors{}), `for the network "other"`)
		harness.WantNoError(t, n.Publish(alice.Sign(t, alice.File(7, 70, 7)), force))
		harness.WantNoError(t, n.SetNetworkFile(bob.File(3, 30, 3), peersample.Floors{}))
		wantInForce(t, n, 3, peersample.FileLocal, 30, 9, 3)

		harness.WantNoError(t, n.SetNetworkFile(nil, peersample.Floors{All: 12}))
		wantInForce(t, n, 0, peersample.FileLocal, 12, 9)
		harness.WantText(t, n.Publish(bob.Sign(t, bob.File(8, 80, 8)), force), "names no publishers")
	})
}

func TestPublishStopsMistakes(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, mallory := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2)
		nodes := m.Following(alice.File(3, 8, 0), 12)
		n := nodes[1]
		for _, c := range []struct {
			text []byte
			want error
		}{
			{alice.File(4, 9, 0), peersample.ErrFileRefused},
			{mallory.Sign(t, alice.File(4, 9000, 0)), peersample.ErrFileRefused},
			{alice.Sign(t, alice.File(2, 9, 0)), peersample.ErrFileRefused},
			{alice.Sign(t, alice.File(3, 9, 0)), peersample.ErrFileRefused},
			{alice.Sign(t, alice.File(netfile.MaxSerial, 9, 0)), peersample.ErrFileDoubtful},
			{alice.Sign(t, mallory.File(4, 9, 0)), peersample.ErrFileRefused},
			{alice.Sign(t, alice.File(4, 90, 0)), peersample.ErrFileDoubtful},
			{alice.Sign(t, alice.File(4, 2, 0)), peersample.ErrFileDoubtful},
		} {
			if err := n.Publish(c.text, peersample.PublishOptions{}); !errors.Is(err, c.want) {
				t.Errorf("got %v for\n%s", err, c.text)
			}
		}
		harness.WantNoError(t, n.Publish(mallory.Sign(t, alice.File(4, 9, 0)), peersample.PublishOptions{DryRun: true}))
		wantInForce(t, n, 3, peersample.FileLocal, 8, 0)

		// A mistake that gets out halts the network, and the next serial cures it.
		harness.WantNoError(t, n.Publish(alice.Sign(t, alice.File(4, 9000, 0)), peersample.PublishOptions{Force: true}))
		harness.AwaitAll(t, nodes, "all refuse", func(s peersample.Status) bool { return !s.Serving && s.Floor == 9000 })
		time.Sleep(5 * time.Minute)
		cure := alice.Sign(t, alice.File(5, 9, 0))
		harness.WantNoError(t, nodes[2].Publish(cure, peersample.PublishOptions{}))
		harness.AwaitAll(t, nodes, "all serve", func(s peersample.Status) bool { return s.Serving && s.Floor == 9 })
		harness.WantNoError(t, n.Publish(cure, peersample.PublishOptions{}))
		if file := n.Status().NetworkFile; file.Source != peersample.FilePeer || !file.From.IsValid() {
			t.Errorf("%+v", file)
		}
	})
}

// Meanwhile the network has shrunk, changed its keys twice, and moved to new addresses but for one node.
func TestANodeReturnsAMonthLater(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, bob, carol := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2), harness.NewPublisher(t, 3)
		local := alice.File(1, 14, 0)
		nodes := m.Following(local, 17)
		config := peersample.Config{NetworkFile: local, StateDir: t.TempDir()}
		away := m.Start(harness.Address(17), config)
		time.Sleep(2 * time.Minute)
		harness.CloseNode(t, away.Node)

		long := append(carol.File(4, 8, 5), strings.Repeat("# a file of several packets\n", 200)...)
		long = append(long, "rotation = 2\nshrunk-at = 4\nconfirmed = '"+time.Now().UTC().Format(time.RFC3339)+"'\n"...)
		for _, signed := range [][]byte{alice.HandOver(t, bob, 1, 2, 14), bob.HandOver(t, carol, 2, 3, 14), carol.Sign(t, long)} {
			harness.WantNoError(t, nodes[5].Publish(signed, peersample.PublishOptions{Force: true}))
		}
		for _, n := range slices.Delete(nodes, 5, 6) {
			harness.CloseNode(t, n.Node)
		}
		var later []*harness.Node
		for i := range 9 {
			later = append(later, m.Start(harness.Address(100+i), peersample.Config{NetworkFile: carol.Sign(t, long), DrawsPerSecond: 5}))
		}
		harness.AwaitAll(t, later, "the new network serves", func(s peersample.Status) bool { return s.Serving })

		const month = 30 * 24 * time.Hour
		back := m.StartSkewed(harness.Address(17), config, month)
		harness.WaitReady(t, back.Node, 2*time.Minute)
		wantInForce(t, back, 4, peersample.FilePeer, 8, 0, 5)
	})
}

func TestAFileLeavesANodeThatNobodyDraws(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		nodes := m.Following(alice.File(1, 8, 0), 10)
		hidden := m.Start(harness.Address(10), peersample.Config{NetworkFile: alice.File(1, 8, 0), NotServing: true})
		harness.WaitReady(t, hidden.Node, time.Minute)
		for serial := 2; serial <= 4; serial++ {
			harness.WantNoError(t, hidden.Publish(alice.Sign(t, alice.File(serial, 8, 0)), peersample.PublishOptions{}))
			harness.AwaitSerial(t, nodes, uint32(serial))
		}
	})
}

func TestTwoFilesOfOneSerialEndTheSameEverywhere(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		nodes := m.Following(alice.File(1, 8, 0), 10)
		for i := range 3 {
			rival := alice.File(2, 8, i)
			harness.WantNoError(t, nodes[i].Publish(alice.Sign(t, rival), peersample.PublishOptions{}))
		}
		harness.AwaitAll(t, nodes, "all agree", func(s peersample.Status) bool { return s.NetworkFile.Digest == nodes[0].Status().NetworkFile.Digest })
		time.Sleep(10 * time.Second)

		before := time.Now()
		time.Sleep(time.Minute)
		for _, from := range nodes {
			for _, to := range nodes {
				if m.LastSent(from.Addr, to.Addr, wire.Fetch).After(before) {
					t.Fatalf("%v still asks %v for a file", from.Addr, to.Addr)
				}
			}
		}
	})
}

func TestAVolunteerOptsOut(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		nodes := m.Following(alice.File(1, 8, 0), 10)
		config := peersample.Config{NetworkFile: alice.File(1, 8, 0), StateDir: t.TempDir()}
		n := m.Start(harness.Address(10), config)
		harness.WantNoError(t, nodes[0].Publish(alice.Sign(t, alice.File(2, 9, 0)), peersample.PublishOptions{Force: true}))
		harness.AwaitSerial(t, []*harness.Node{n}, 2)
		harness.CloseNode(t, n.Node)

		config.IgnorePublishers = true
		n = m.Start(harness.Address(10), config)
		time.Sleep(time.Minute)
		wantInForce(t, n, 1, peersample.FileLocal, 8, 0)
		harness.Sample(t, n.Node)
		harness.WantText(t, n.Publish(alice.Sign(t, alice.File(3, 9, 0)), peersample.PublishOptions{}), "ignore-publishers")
	})
}

func TestADamagedSavedFileLeavesTheLocalOne(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		config := peersample.Config{NetworkFile: alice.File(1, 10, 1), StateDir: t.TempDir()}
		n := m.Start(harness.Address(0), config)
		harness.WantNoError(t, n.Publish(alice.Sign(t, alice.File(2, 20, 1)), peersample.PublishOptions{Force: true}))
		path := filepath.Join(config.StateDir, "network")
		saved, err := os.ReadFile(path)
		harness.WantNoError(t, err)
		harness.WantText(t, string(saved), "min-prefixes = 20")
		harness.CloseNode(t, n.Node)

		harness.WantNoError(t, os.WriteFile(path, saved[:len(saved)/2], 0o600))
		harness.WantNoError(t, os.WriteFile(path+".copy", saved[:len(saved)/2], 0o600))
		n = m.Start(harness.Address(0), config)
		synctest.Wait()
		wantInForce(t, n, 1, peersample.FileLocal, 10, 1)
		harness.WantText(t, n.Logs.String(), "cannot read the saved network file")
	})
}

func TestANewFloorHaltsNoNodeThatHasAMap(t *testing.T) {
	if testing.Short() {
		t.Skip("needs many nodes")
	}
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		mapped := func(serial, floor int) []byte {
			return fmt.Appendf(alice.File(serial, floor, 0), "asmap = %q\nas-cap = 1.475\n", upperLoopback)
		}
		nodes := m.Following(fmt.Appendf(alice.File(1, 59, 0), "asmap = %q\n", upperLoopback), 72) // as release 0.8 wrote it
		time.Sleep(30 * time.Second)
		signed := alice.Sign(t, mapped(2, 60))
		harness.WantNoError(t, nodes[0].Publish(signed, peersample.PublishOptions{}))
		harness.During(time.Minute, func() {
			for _, n := range nodes {
				if s := n.Status(); !s.Serving {
					t.Fatalf("%+v", s)
				}
			}
		})
		for _, n := range nodes {
			if floor := n.Status().Floor; floor != 60 {
				t.Errorf("a node has the floor %d", floor)
			}
		}
	})
}

func TestANodesOwnFloorMisleadsNeitherTheCensusNorPublish(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		n := m.Following(alice.File(1, 17, 0), 22)[0]
		harness.WantNoError(t, n.SetMinPrefixes(peersample.Floors{All: 8}))
		time.Sleep(30 * time.Second)
		if floor := n.Census().MinPrefixes; floor != 17 {
			t.Errorf("the census gives the floor %d", floor)
		}
		harness.WantText(t, n.Publish(alice.Sign(t, alice.File(2, 9, 0)), peersample.PublishOptions{}), "under half")
	})
}
