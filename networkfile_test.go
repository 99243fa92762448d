package peersample_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/store"
	"github.com/tessellate/peersample/test/harness"
)

var histories = flag.Int("file-histories", 6, "how many random histories of signed files to try")

// split parts the nodes before the nth from the rest.
func split(m *harness.Network, n int) {
	left := func(a *netip.AddrPort) bool { return a.Compare(harness.Address(n)) < 0 }
	m.SetMeddler(func(from, to *netip.AddrPort, _ []byte) bool { return left(from) == left(to) })
}

// awaitFileInForce returns at an instant when the status tells of the node's newest file. One from a peer waits for the sampler's next step.
func awaitFileInForce(t *testing.T, n *harness.Node) {
	t.Helper()
	harness.Await(t, 2*time.Second, "the newest file is in force", func() bool {
		synctest.Wait()
		return n.NewestFileIsInForce()
	})
}

// Publishers give any node files with any floor, mistyped seeds, new keys and leaping serials,
// among restarts, empty disks and splits. Then they sign one right file with the keys in force.
// In the first half of the histories every file changes the keys, and in the second a third of them do.
func TestTheNextRotationCuresAnyHistory(t *testing.T) {
	for seed := range uint64(2 * *histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			harness.InBubble(t, func(t *testing.T, m *harness.Network) {
				const count, nowhere = 10, 200
				random := rand.New(rand.NewPCG(seed, 0))
				keys := []harness.Publisher{harness.NewPublisher(t, 1), harness.NewPublisher(t, 2), harness.NewPublisher(t, 3), harness.NewPublisher(t, 4)}
				inForceAt := func(n *harness.Node) (_ harness.Publisher, rotation, serial int) {
					awaitFileInForce(t, n)
					file := n.Status().NetworkFile
					return keys[slices.IndexFunc(keys, func(k harness.Publisher) bool { return k.Public == file.Publishers[0] })], int(file.Rotation), int(file.Serial)
				}
				nodes, dirs := make([]*harness.Node, count), make([]string, count)
				start := func(i int, emptyDisk bool) {
					if emptyDisk {
						dirs[i] = t.TempDir()
					}
					// Each has a seed other than itself.
					nodes[i] = m.Start(harness.Address(i), peersample.Config{NetworkFile: keys[0].File(1, 8, min(i, 1)^1), StateDir: dirs[i], DrawsPerSecond: 5})
				}
				for i := range nodes {
					start(i, true)
				}

				for range 16 {
					switch i := random.IntN(count); random.IntN(8) {
					case 0:
						split(m, i)
					case 1:
						m.SetMeddler(nil)
					case 2, 3:
						harness.CloseNode(t, nodes[i].Node)
						start(i, random.IntN(3) == 0)
					default:
						signer, rotation, serial := inForceAt(nodes[i])
						serial += []int{1, 1, 2, 1 << 24}[random.IntN(4)]
						named, floor := keys[random.IntN(len(keys))], []int{1, 8, 9000, math.MaxInt32}[random.IntN(4)]
						publish := func(file []byte) error {
							return nodes[i].Publish(signer.Sign(t, file), peersample.PublishOptions{Force: true})
						}
						if seed < uint64(*histories) || random.IntN(3) == 0 {
							harness.WantNoError(t, publish(named.Sign(t, named.Rotation(rotation+1, serial, floor, nowhere))))
						} else {
							harness.WantNoError(t, publish(fmt.Appendf(signer.File(serial, floor, nowhere), "rotation = %d\n", rotation)))
						}
					}
					time.Sleep([]time.Duration{0, time.Second, 20 * time.Second}[random.IntN(3)])
				}

				m.SetMeddler(nil)
				time.Sleep(time.Minute)
				signers, highest := keys[:1:1], 0
				for _, n := range nodes {
					signer, rotation, _ := inForceAt(n)
					signers, highest = append(signers, signer), max(highest, rotation)
				}
				cure := keys[0].Rotation(highest+1, 2, 8, 0)
				for _, signer := range signers {
					cure = signer.Sign(t, cure)
				}
				harness.WantNoError(t, nodes[random.IntN(count)].Publish(cure, peersample.PublishOptions{Force: true}))
				harness.AwaitAll(t, nodes, "all serve under the cure", func(s peersample.Status) bool { return s.Serving && int(s.NetworkFile.Rotation) == highest+1 })
			})
		})
	}
}

func TestAFileThatBothSidesSignReachesBothSides(t *testing.T) {
	for _, serials := range [][2]int{{2, 3}, {3, 2}, {2, 2}} {
		t.Run(fmt.Sprint(serials), func(t *testing.T) {
			harness.InBubble(t, func(t *testing.T, m *harness.Network) {
				alice, bob, carol := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2), harness.NewPublisher(t, 3)
				nodes := m.Following(alice.File(1, 8, 0), 10)
				split(m, 5)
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
