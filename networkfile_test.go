package peersample

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

type publisher struct{ secret, public string }

func newPublisher(t *testing.T, seed byte) publisher {
	secret, public, err := netfile.NewKey(rand.NewChaCha8([32]byte{seed}))
	wantNoError(t, err)
	return publisher{secret, public}
}

func wantNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// file names the publisher, and one node as the seed.
func (p publisher) file(serial, floor, seed int) []byte {
	return fmt.Appendf(nil, "network = \"test\"\nprivate = true\nserial = %d\npublishers = [%q]\nseeds = [%q]\nmin-prefixes = %d\n",
		serial, p.public, testAddress(seed), floor)
}

// change is a file that says that it is meant to name this publisher, whoever came before.
func (p publisher) change(serial, floor, seed int) []byte {
	return fmt.Appendf(p.file(serial, floor, seed), "publishers-at = %d\n", serial)
}

// rotation is a numbered change to this publisher, whose key is also the proposal's.
func (p publisher) rotation(rotation, serial, floor, seed int) []byte {
	return fmt.Appendf(p.file(serial, floor, seed), "rotation = %d\nproposal = %q\n", rotation, p.public)
}

func (p publisher) sign(t *testing.T, text []byte) []byte {
	signed, err := netfile.Sign(text, p.secret)
	wantNoError(t, err)
	return signed
}

func (m *memNet) following(local []byte, count int) (nodes []*testNode) {
	for i := range count {
		nodes = append(nodes, m.start(testAddress(i), Config{NetworkFile: local, DrawsPerSecond: 5}))
	}
	awaitAll(m.t, nodes, "all serve", func(s Status) bool { return s.Serving })
	return nodes
}

func awaitAll(t testing.TB, nodes []*testNode, what string, done func(Status) bool) {
	t.Helper()
	await(t, time.Minute, what, func() bool {
		return !slices.ContainsFunc(nodes, func(n *testNode) bool { return !done(n.Status()) })
	})
}

func awaitSerial(t testing.TB, nodes []*testNode, serial uint32) {
	t.Helper()
	awaitAll(t, nodes, fmt.Sprint("all have serial ", serial), func(s Status) bool { return s.NetworkFile.Serial == serial })
}

func wantInForce(t *testing.T, n *testNode, serial uint32, source FileSource, floor int, seeds ...int) {
	t.Helper()
	s := n.Status()
	var got, want []netip.AddrPort
	for _, seed := range s.Seeds {
		got = append(got, seed.Addr)
	}
	for _, i := range seeds {
		want = append(want, testAddress(i))
	}
	if s.NetworkFile.Serial != serial || s.NetworkFile.Source != source || s.Floor != floor || !slices.Equal(got, want) {
		t.Errorf("want serial %d (%s), floor %d and seeds %v; got %+v, floor %d and seeds %v", serial, source, floor, want, s.NetworkFile, s.Floor, got)
	}
}

func TestWhatWinsAmongFilesAndSettings(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice, bob, force := newPublisher(t, 1), newPublisher(t, 2), PublishOptions{Force: true}
		config := Config{NetworkFile: alice.file(1, 10, 1), MinPrefixes: 11, Seeds: []string{testAddress(9).String()}, StateDir: t.TempDir()}
		n := m.start(testAddress(0), config)
		wantInForce(t, n, 1, FileLocal, 11, 9, 1)

		wantNoError(t, n.Publish(alice.sign(t, alice.file(5, 50, 5)), force))
		wantInForce(t, n, 5, FilePublished, 50, 9, 5, 1)
		wantNoError(t, n.SetMinPrefixes(Floors{All: 51}))
		time.Sleep(time.Second)
		wantInForce(t, n, 5, FilePublished, 51, 9, 5, 1)
		wantNoError(t, n.SetNetworkFile(alice.file(2, 20, 2), Floors{}))
		wantInForce(t, n, 5, FilePublished, 50, 9, 5, 2)

		closeNode(t, n.Node)
		n = m.start(testAddress(0), config)
		wantInForce(t, n, 5, FileDisk, 50, 9, 5, 1)
		wantNoError(t, n.SetNetworkFile(alice.file(6, 60, 6), Floors{}))
		wantInForce(t, n, 6, FileLocal, 60, 9, 6)
		wantText(t, n.SetNetworkFile([]byte("network = \"other\"\n"), Floors{}), `for the network "other"`)
		wantNoError(t, n.Publish(alice.sign(t, alice.file(7, 70, 7)), force))
		wantNoError(t, n.SetNetworkFile(bob.file(3, 30, 3), Floors{}))
		wantInForce(t, n, 3, FileLocal, 30, 9, 3)

		wantNoError(t, n.SetNetworkFile(nil, Floors{All: 12}))
		wantInForce(t, n, 0, FileLocal, 12, 9)
		wantText(t, n.Publish(bob.sign(t, bob.file(8, 80, 8)), force), "names no publishers")
	})
}

func TestPublishStopsMistakes(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice, mallory := newPublisher(t, 1), newPublisher(t, 2)
		nodes := m.following(alice.file(3, 8, 0), 12)
		n := nodes[1]
		for _, c := range []struct {
			text []byte
			want error
		}{
			{alice.file(4, 9, 0), ErrFileRefused},
			{mallory.sign(t, alice.file(4, 9000, 0)), ErrFileRefused},
			{alice.sign(t, alice.file(2, 9, 0)), ErrFileRefused},
			{alice.sign(t, alice.file(3, 9, 0)), ErrFileRefused},
			{alice.sign(t, alice.file(netfile.MaxSerial, 9, 0)), ErrFileDoubtful},
			{alice.sign(t, mallory.file(4, 9, 0)), ErrFileDoubtful},
			{alice.sign(t, alice.file(4, 90, 0)), ErrFileDoubtful},
			{alice.sign(t, alice.file(4, 2, 0)), ErrFileDoubtful},
		} {
			if err := n.Publish(c.text, PublishOptions{}); !errors.Is(err, c.want) {
				t.Errorf("got %v for\n%s", err, c.text)
			}
		}
		wantNoError(t, n.Publish(mallory.sign(t, alice.file(4, 9, 0)), PublishOptions{DryRun: true}))
		wantInForce(t, n, 3, FileLocal, 8, 0)

		// A mistake that gets out halts the network, and the next serial cures it.
		wantNoError(t, n.Publish(alice.sign(t, alice.file(4, 9000, 0)), PublishOptions{Force: true}))
		awaitAll(t, nodes, "all refuse", func(s Status) bool { return !s.Serving && s.Floor == 9000 })
		time.Sleep(5 * time.Minute)
		cure := alice.sign(t, alice.file(5, 9, 0))
		wantNoError(t, nodes[2].Publish(cure, PublishOptions{}))
		awaitAll(t, nodes, "all serve", func(s Status) bool { return s.Serving && s.Floor == 9 })
		wantNoError(t, n.Publish(cure, PublishOptions{}))
		if file := n.Status().NetworkFile; file.Source != FilePeer || !file.From.IsValid() {
			t.Errorf("%+v", file)
		}
	})
}

// Meanwhile the network has shrunk, changed its keys twice, and moved to new addresses but for one node.
func TestANodeReturnsAMonthLater(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice, bob, carol := newPublisher(t, 1), newPublisher(t, 2), newPublisher(t, 3)
		local := alice.file(1, 14, 0)
		nodes := m.following(local, 17)
		config := Config{NetworkFile: local, StateDir: t.TempDir()}
		away := m.start(testAddress(17), config)
		time.Sleep(2 * time.Minute)
		closeNode(t, away.Node)

		long := append(carol.file(4, 8, 5), strings.Repeat("# a file of several packets\n", 200)...)
		for _, signed := range [][]byte{alice.sign(t, bob.file(2, 14, 0)), bob.sign(t, carol.file(3, 14, 0)), carol.sign(t, long)} {
			wantNoError(t, nodes[5].Publish(signed, PublishOptions{Force: true}))
		}
		for _, n := range slices.Delete(nodes, 5, 6) {
			closeNode(t, n.Node)
		}
		var later []*testNode
		for i := range 9 {
			later = append(later, m.start(testAddress(100+i), Config{NetworkFile: carol.sign(t, long), DrawsPerSecond: 5}))
		}
		awaitAll(t, later, "the new network serves", func(s Status) bool { return s.Serving })

		const month = 30 * 24 * time.Hour
		back := m.startSkewed(testAddress(17), config, month)
		waitReady(t, back.Node, 2*time.Minute)
		wantInForce(t, back, 4, FilePeer, 8, 0, 5)
	})
}

func TestAFileLeavesANodeThatNobodyDraws(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		nodes := m.following(alice.file(1, 8, 0), 10)
		hidden := m.start(testAddress(10), Config{NetworkFile: alice.file(1, 8, 0), NotServing: true})
		waitReady(t, hidden.Node, time.Minute)
		for serial := 2; serial <= 4; serial++ {
			wantNoError(t, hidden.Publish(alice.sign(t, alice.file(serial, 8, 0)), PublishOptions{}))
			awaitSerial(t, nodes, uint32(serial))
		}
	})
}

func TestTwoFilesOfOneSerialEndTheSameEverywhere(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		nodes := m.following(alice.file(1, 8, 0), 10)
		for i := range 3 {
			rival := alice.file(2, 8, i)
			wantNoError(t, nodes[i].Publish(alice.sign(t, rival), PublishOptions{}))
		}
		awaitAll(t, nodes, "all agree", func(s Status) bool { return s.NetworkFile.Digest == nodes[0].Status().NetworkFile.Digest })
		time.Sleep(10 * time.Second)

		before := time.Now()
		time.Sleep(time.Minute)
		for _, from := range nodes {
			for _, to := range nodes {
				if m.lastSent(from.addr, to.addr, wire.Fetch).After(before) {
					t.Fatalf("%v still asks %v for a file", from.addr, to.addr)
				}
			}
		}
	})
}

func TestAVolunteerOptsOut(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		nodes := m.following(alice.file(1, 8, 0), 10)
		config := Config{NetworkFile: alice.file(1, 8, 0), StateDir: t.TempDir()}
		n := m.start(testAddress(10), config)
		wantNoError(t, nodes[0].Publish(alice.sign(t, alice.file(2, 9, 0)), PublishOptions{Force: true}))
		awaitSerial(t, []*testNode{n}, 2)
		closeNode(t, n.Node)

		config.IgnorePublishers = true
		n = m.start(testAddress(10), config)
		time.Sleep(time.Minute)
		wantInForce(t, n, 1, FileLocal, 8, 0)
		sample(t, n.Node)
		wantText(t, n.Publish(alice.sign(t, alice.file(3, 9, 0)), PublishOptions{}), "ignore-publishers")
	})
}

func TestADamagedSavedFileLeavesTheLocalOne(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		config := Config{NetworkFile: alice.file(1, 10, 1), StateDir: t.TempDir()}
		n := m.start(testAddress(0), config)
		wantNoError(t, n.Publish(alice.sign(t, alice.file(2, 20, 1)), PublishOptions{Force: true}))
		path := filepath.Join(config.StateDir, "network")
		saved, err := os.ReadFile(path)
		wantNoError(t, err)
		wantText(t, string(saved), "min-prefixes = 20")
		closeNode(t, n.Node)

		wantNoError(t, os.WriteFile(path, saved[:len(saved)/2], 0o600))
		n = m.start(testAddress(0), config)
		synctest.Wait()
		wantInForce(t, n, 1, FileLocal, 10, 1)
		wantText(t, n.logs.String(), "cannot read the saved network file")
	})
}

func TestANewFloorHaltsNoNodeThatHasAMap(t *testing.T) {
	if testing.Short() {
		t.Skip("needs many nodes")
	}
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		mapped := func(serial, floor int) []byte {
			return fmt.Appendf(alice.file(serial, floor, 0), "asmap = %q\n", upperLoopback)
		}
		nodes := m.following(mapped(1, 59), 72)
		time.Sleep(30 * time.Second)
		signed := alice.sign(t, mapped(2, 60))
		wantNoError(t, nodes[0].Publish(signed, PublishOptions{}))
		during(time.Minute, func() {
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

// Under a floor of 200 the cap is five prefixes, and under 12 it is one.
func TestPublishCountsUnderTheCapThatItsFloorBrings(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.crowd(0, 10)
		m.crowd(130, 64) // in one AS
		alice := newPublisher(t, 1)
		n := m.start(testAddress(10), Config{NetworkFile: alice.file(1, 200, 0), ASMap: upperLoopback})
		await(t, 2*time.Minute, "it counts 15", func() bool { return n.Status().LivePrefixes == 15 })
		wantText(t, n.Publish(alice.sign(t, alice.file(2, 12, 0)), PublishOptions{}), "over the 11 live prefixes")
		wantNoError(t, n.Publish(alice.sign(t, alice.file(2, 9, 0)), PublishOptions{}))
		waitReady(t, n.Node, time.Minute)
	})
}

func TestANodesOwnFloorMisleadsNeitherTheCensusNorPublish(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		n := m.following(alice.file(1, 17, 0), 22)[0]
		wantNoError(t, n.SetMinPrefixes(Floors{All: 8}))
		time.Sleep(30 * time.Second)
		if floor := n.Census().MinPrefixes; floor != 17 {
			t.Errorf("the census gives the floor %d", floor)
		}
		wantText(t, n.Publish(alice.sign(t, alice.file(2, 9, 0)), PublishOptions{}), "under half")
	})
}
