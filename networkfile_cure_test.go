package peersample

import (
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

	"github.com/tessellate/peersample/internal/protocol/core"
)

var histories = flag.Int("file-histories", 6, "how many random histories of signed files to try")

// split parts the nodes before the nth from the rest.
func (m *memNet) split(n int) {
	left := func(a *netip.AddrPort) bool { return a.Compare(testAddress(n)) < 0 }
	m.setMeddler(func(from, to *netip.AddrPort, _ []byte) bool { return left(from) == left(to) })
}

// awaitFileInForce returns at an instant when the status tells of the node's newest file. One from a peer waits for the sampler's next step.
func awaitFileInForce(t *testing.T, n *testNode) {
	t.Helper()
	await(t, 2*time.Second, "the newest file is in force", func() (inForce bool) {
		synctest.Wait()
		n.driver.Do(func(*core.Core, core.Instant) { inForce = n.policy.Chain.Newest() == n.policy.File })
		return inForce
	})
}

// Publishers give any node files with any floor, mistyped seeds, new keys and leaping serials,
// among restarts, empty disks and splits. Then they sign one right file with the keys in force.
// In the first half of the histories every change is numbered, and in the second none is but the last.
func TestTheNextRotationCuresAnyHistory(t *testing.T) {
	for seed := range uint64(2 * *histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				const count, nowhere = 10, 200
				random := rand.New(rand.NewPCG(seed, 0))
				keys := []publisher{newPublisher(t, 1), newPublisher(t, 2), newPublisher(t, 3), newPublisher(t, 4)}
				inForceAt := func(n *testNode) (_ publisher, rotation, serial int) {
					awaitFileInForce(t, n)
					file := n.Status().NetworkFile
					return keys[slices.IndexFunc(keys, func(k publisher) bool { return k.public == file.Publishers[0] })], int(file.Rotation), int(file.Serial)
				}
				nodes, dirs := make([]*testNode, count), make([]string, count)
				start := func(i int, emptyDisk bool) {
					if emptyDisk {
						dirs[i] = t.TempDir()
					}
					// Each has a seed other than itself.
					nodes[i] = m.start(testAddress(i), Config{NetworkFile: keys[0].file(1, 8, min(i, 1)^1), StateDir: dirs[i], DrawsPerSecond: 5})
				}
				for i := range nodes {
					start(i, true)
				}

				for range 16 {
					switch i := random.IntN(count); random.IntN(8) {
					case 0:
						m.split(i)
					case 1:
						m.setMeddler(nil)
					case 2, 3:
						closeNode(t, nodes[i].Node)
						start(i, random.IntN(3) == 0)
					default:
						signer, rotation, serial := inForceAt(nodes[i])
						serial += []int{1, 1, 2, 1 << 24}[random.IntN(4)]
						named, floor := keys[random.IntN(len(keys))], []int{1, 8, 9000, math.MaxInt32}[random.IntN(4)]
						publish := func(file []byte) error { return nodes[i].Publish(signer.sign(t, file), PublishOptions{Force: true}) }
						if seed < uint64(*histories) {
							wantNoError(t, publish(named.sign(t, named.rotation(rotation+1, serial, floor, nowhere))))
						} else if random.IntN(3) == 0 {
							wantNoError(t, publish(named.change(serial, floor, nowhere)))
						} else if err := publish(named.file(serial, floor, nowhere)); err != nil {
							// Only other publishers may be taken for an old draft's.
							wantText(t, err, "old draft")
							wantNoError(t, publish(signer.file(serial, floor, nowhere)))
						}
					}
					time.Sleep([]time.Duration{0, time.Second, 20 * time.Second}[random.IntN(3)])
				}

				m.setMeddler(nil)
				time.Sleep(time.Minute)
				signers, highest := keys[:1:1], 0
				for _, n := range nodes {
					signer, rotation, _ := inForceAt(n)
					signers, highest = append(signers, signer), max(highest, rotation)
				}
				cure := keys[0].rotation(highest+1, 2, 8, 0)
				for _, signer := range signers {
					cure = signer.sign(t, cure)
				}
				wantNoError(t, nodes[random.IntN(count)].Publish(cure, PublishOptions{Force: true}))
				awaitAll(t, nodes, "all serve under the cure", func(s Status) bool { return s.Serving && int(s.NetworkFile.Rotation) == highest+1 })
			})
		})
	}
}

func TestAFileThatBothSidesSignReachesBothSides(t *testing.T) {
	// The last number is the rotation of the cure.
	for _, serials := range [][3]int{{2, 3, 1}, {3, 2, 1}, {2, 2, 1}, {2, 3, 0}, {3, 2, 0}, {2, 2, 0}} {
		t.Run(fmt.Sprint(serials), func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				alice, bob, carol := newPublisher(t, 1), newPublisher(t, 2), newPublisher(t, 3)
				nodes := m.following(alice.file(1, 8, 0), 10)
				m.split(5)
				wantNoError(t, nodes[0].Publish(alice.sign(t, bob.file(serials[0], 8, 0)), forced))
				wantNoError(t, nodes[9].Publish(alice.sign(t, carol.file(serials[1], 8, 0)), forced))
				time.Sleep(time.Minute)
				m.setMeddler(nil)
				awaitAll(t, nodes, "all serve again", func(s Status) bool { return s.Serving })

				cure, options := bob.rotation(1, 4, 8, 0), PublishOptions{}
				if serials[2] == 0 {
					cure, options = bob.file(4, 8, 0), forced
				}
				wantNoError(t, nodes[0].Publish(carol.sign(t, bob.sign(t, cure)), options))
				awaitSerial(t, nodes, 4)
			})
		})
	}
}

func TestMistypedSeedsStrandNobody(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		nodes := m.following(alice.file(1, 8, 0), 10)
		wantNoError(t, nodes[0].Publish(alice.sign(t, alice.file(2, 9000, 200)), PublishOptions{Force: true}))
		config := Config{NetworkFile: alice.file(1, 9000, 0), StateDir: t.TempDir()}
		n := m.start(testAddress(10), config)
		awaitSerial(t, []*testNode{n}, 2)
		closeNode(t, n.Node)

		// It has never served, so it has saved no peers, and now nobody knows its address.
		n = m.start(testAddress(11), config)
		wantNoError(t, nodes[0].Publish(alice.sign(t, alice.file(3, 8, 0)), PublishOptions{Force: true}))
		waitReady(t, n.Node, time.Minute)
	})
}

func TestANodeThatRefusesMostPeersFileSaysSo(t *testing.T) {
	// The node's own file may be the newer, as after a theft.
	for _, serial := range []int{1, 9} {
		t.Run(fmt.Sprint(serial), func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				stolen, fresh := newPublisher(t, 1), newPublisher(t, 2)
				nodes := m.following(stolen.file(serial, 8, 0), 10)
				last, installed := nodes[9], fresh.sign(t, fresh.file(2, 8, 0))
				for _, n := range nodes[:9] {
					wantNoError(t, n.SetNetworkFile(installed, Floors{}))
				}
				await(t, 150*time.Second, "it warns", func() bool { return last.Status().Warnings.FileApart })
				time.Sleep(time.Minute)
				wantText(t, last.Status().Advice, "Most peers have a network file that this node refuses")
				wantText(t, last.logs.String(), "most peers have a network file that this node refuses")
				if slices.ContainsFunc(nodes[:9], func(n *testNode) bool { return strings.Contains(n.logs.String(), "most peers have") }) {
					t.Error("one node with another file made others warn")
				}
				wantNoError(t, last.SetNetworkFile(installed, Floors{}))
				if last.Status().Warnings.FileApart {
					t.Error("it still warns with the peers' file")
				}
			})
		})
	}
}

func TestAVisitJustAfterASignedFileStopsNobody(t *testing.T) {
	if testing.Short() {
		t.Skip("runs for 17 minutes of virtual time")
	}
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		nodes := m.following(alice.file(1, 8, 0), 11)
		time.Sleep(12 * time.Minute)
		wantNoError(t, nodes[0].Publish(alice.sign(t, alice.file(2, 8, 0)), PublishOptions{}))
		awaitSerial(t, nodes, 2)
		var visitors []*testNode
		for i := range 10 {
			visitors = append(visitors, m.start(testAddress(20+i), member()))
		}
		time.Sleep(2 * time.Minute)
		for _, n := range visitors {
			closeNode(t, n.Node)
		}
		time.Sleep(2 * time.Minute)
		awaitAll(t, nodes, "all serve", func(s Status) bool { return s.Serving })
	})
}

func TestTheCensusCountsInTheUnitOfTheKeptFile(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.crowd(0, 6)
		m.crowd(130, 20) // in one AS
		alice := newPublisher(t, 1)
		config := Config{NetworkFile: alice.file(1, 8, 0), ASMap: upperLoopback, StateDir: t.TempDir()}
		n := m.start(testAddress(10), config)
		wantNoError(t, n.Publish(alice.sign(t, alice.file(2, 200, 0)), PublishOptions{Force: true}))
		for _, when := range []string{"before a restart", "after a restart"} {
			time.Sleep(3 * time.Minute)
			if census, status := n.Census(), n.Status(); census.LivePrefixes != status.LivePrefixes {
				t.Errorf("%s the census counts %d prefixes, and the node %d", when, census.LivePrefixes, status.LivePrefixes)
			}
			closeNode(t, n.Node)
			n = m.start(testAddress(10), config)
		}
	})
}

// The release b3da1c1 wrote the file "network". It holds a change of keys, and a file that the new key has signed.
func TestKeptFilesOfTheFirstFormatOpenWhole(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		dir := t.TempDir()
		wantNoError(t, os.CopyFS(dir, os.DirFS("testdata/network-format1")))
		local, err := os.ReadFile(dir + "/local.toml")
		wantNoError(t, err)
		kept := m.start(testAddress(0), Config{NetworkFile: local, StateDir: dir})
		if s := kept.Status(); s.NetworkFile.Serial != 3 || s.NetworkFile.Source != FileDisk || s.Floor != 30 {
			t.Errorf("it has %+v, and the floor %d", s.NetworkFile, s.Floor)
		}
		behind := m.start(testAddress(1), Config{NetworkFile: local, Seeds: []string{testAddress(0).String()}})
		awaitSerial(t, []*testNode{behind}, 3)
	})
}
