package files

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/test/harness"
)

// In a network of homes nodes in prefixes of their own and tenants in one cloud, a map leaves each node a count of about homes.
const homes, tenants = 14, 10

// cloudMap writes a map under which the tenants are in an AS that differs with n, and returns the keys that name it.
func cloudMap(t *testing.T, n byte, prefix string) (path, keys string) {
	data, err := os.ReadFile(upperLoopback)
	harness.WantNoError(t, err)
	data[len(data)-1] ^= n
	path = filepath.Join(t.TempDir(), "cloud.map")
	harness.WantNoError(t, os.WriteFile(path, data, 0o600))
	return path, fmt.Sprintf("%[1]sasmap = %[2]q\n%[1]sasmap-sha256 = '%[3]x'\n%[1]sas-cap = 1.2\n", prefix, path, sha256.Sum256(data))
}

func startWithCloud(t *testing.T, m *harness.Network, file []byte) (nodes []*harness.Node) {
	if testing.Short() {
		t.Skip("needs many nodes")
	}
	for i := range homes + tenants {
		if i >= homes {
			i += 128
		}
		nodes = append(nodes, m.Start(harness.Address(i), peersample.Config{NetworkFile: file, StateDir: t.TempDir()}))
	}
	harness.AwaitAll(t, nodes, "all serve", serves)
	time.Sleep(2 * time.Minute) // they have a usual size
	return nodes
}

func serves(s peersample.Status) bool { return s.Serving }

func restart(t *testing.T, m *harness.Network, n *harness.Node, file []byte) *harness.Node {
	harness.CloseNode(t, n.Node)
	return m.Start(n.Addr, peersample.Config{NetworkFile: file, StateDir: n.Config.StateDir})
}

// cloudShare returns the tenants' part of some nodes' samples, all of which must serve.
func cloudShare(t *testing.T, nodes ...*harness.Node) float64 {
	t.Helper()
	var ofCloud, all float64
	harness.During(10*time.Second, func() {
		for _, n := range nodes {
			peers, err := n.Sample(5)
			harness.WantNoError(t, err)
			for _, p := range peers {
				if all++; p.Addr.Addr().As4()[1] >= 128 {
					ofCloud++
				}
			}
		}
	})
	return ofCloud / all
}

func wantBarred(t *testing.T, n *harness.Node) {
	t.Helper()
	_, err := n.Sample(5)
	if harness.WantText(t, err, "install its newest file"); !errors.Is(err, peersample.ErrCutOff) {
		t.Errorf("got %v", err)
	}
	harness.WantText(t, n.Status().Advice, "cloud.map beside it")
}

func TestARunningNetworkGetsItsFirstMapAndThenANewerOne(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		installed, unit, floor := alice.File(1, 19, 0), "", 19
		nodes := startWithCloud(t, m, installed)
		const mappedFloor = 11
		for version := range byte(2) {
			serial, date := 2+2*int(version), time.Now().Add(90*time.Second).Truncate(time.Second)
			path, next := cloudMap(t, version, netfile.NextKey)
			announced := alice.Sign(t, fmt.Appendf(alice.File(serial, floor, 0), "%s%snext-date = %q\nnext-min-prefixes = %d\n", unit, next, netfile.DateOf(date), mappedFloor))
			harness.WantNoError(t, nodes[0].Publish(announced, peersample.PublishOptions{}))
			harness.AwaitSerial(t, nodes, uint32(serial))
			harness.WantText(t, nodes[1].Status().Advice, "will then refuse: get the newest")

			// Two volunteers install nothing, and the clock of the second is behind. Two others have wrong clocks, and three restart.
			const late, lateAndBehind, ahead, behind, justBefore, across, justAfter = 1, 2, 3, 4, 5, 6, 7
			prepared := func() []*harness.Node { return slices.Concat(nodes[:late], nodes[ahead:]) }
			for _, n := range prepared() {
				harness.WantNoError(t, n.SetNetworkFile(announced, peersample.Floors{}))
			}
			nodes[ahead].WallOffset.Add(int64(time.Hour))
			nodes[behind].WallOffset.Add(-int64(time.Hour))
			nodes[lateAndBehind].WallOffset.Add(-int64(time.Hour))
			wantFloors := func(after bool) {
				for i, n := range nodes {
					want := floor
					if i == ahead || after && i != behind && i != lateAndBehind {
						want = mappedFloor
					}
					if s := n.Status(); s.Serving && (s.Floor != want || after && i == late) || !s.Serving && !after && i != ahead {
						t.Fatalf("node %d should have the floor %d: %+v", i, want, s)
					}
				}
			}
			time.Sleep(2 * time.Second)
			harness.During(time.Until(date)-3*time.Second, func() { wantFloors(false) })
			nodes[justBefore] = restart(t, m, nodes[justBefore], announced)
			harness.CloseNode(t, nodes[across].Node)
			time.Sleep(time.Until(date) + time.Second)
			nodes[across], nodes[justAfter] = restart(t, m, nodes[across], announced), restart(t, m, nodes[justAfter], announced)
			wantBarred(t, nodes[late])
			harness.Await(t, time.Until(date)+time.Minute, "all that have the file serve", func() bool {
				wantFloors(true)
				return !slices.ContainsFunc(prepared(), func(n *harness.Node) bool { return !n.Status().Serving })
			})
			t.Log("all serve after", time.Since(date))
			if share := cloudShare(t, slices.Concat(nodes[:late], nodes[justBefore:homes])...); share > 0.11 {
				t.Errorf("the cloud has %.2f of the samples", share)
			}

			// The timer's next file reaches the nodes whose clocks are behind.
			f, err := netfile.Parse(announced)
			harness.WantNoError(t, err)
			step, err := f.Turned().Step(nil)
			harness.WantNoError(t, err)
			installed = alice.Sign(t, step)
			harness.WantNoError(t, nodes[0].Publish(installed, peersample.PublishOptions{}))
			harness.AwaitSerial(t, nodes, uint32(serial+1))
			wantBarred(t, nodes[lateAndBehind])
			apply, err := nodes[late].PrepareReload(peersample.Config{NetworkFile: installed})
			harness.WantNoError(t, errors.Join(err, apply()))
			nodes[lateAndBehind] = restart(t, m, nodes[lateAndBehind], installed)
			harness.AwaitAll(t, nodes, "all serve under the map", func(s peersample.Status) bool { return s.Serving && s.Floor == mappedFloor })
			for _, n := range nodes {
				n.WallOffset.Store(0)
			}
			harness.AwaitAll(t, nodes, "all serve with right clocks", serves)
			time.Sleep(20 * time.Second)
			unit, floor = fmt.Sprintf("asmap = %q\nasmap-sha256 = %q\nas-cap = 1.2\nshrunk-at = %d\n", path, f.NextASMapSHA256, serial), mappedFloor
		}
	})
}

func TestASignedFileNeitherGivesANodeAMapNorTakesItAway(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, force := harness.NewPublisher(t, 1), peersample.PublishOptions{Force: true}
		date := time.Now().Add(5 * time.Minute)
		_, next := cloudMap(t, 0, netfile.NextKey)
		announced := fmt.Appendf(alice.File(1, 19, 0), "%snext-date = %q\nnext-min-prefixes = 11\n", next, netfile.DateOf(date))
		nodes := startWithCloud(t, m, announced)
		time.Sleep(time.Until(date) + time.Second)
		harness.AwaitAll(t, nodes, "all serve under the map", serves)
		time.Sleep(time.Minute)

		harness.WantNoError(t, nodes[0].Publish(alice.Sign(t, alice.File(2, 19, 0)), force))
		harness.AwaitSerial(t, nodes, 2)
		nodes[1] = restart(t, m, nodes[1], announced)
		harness.During(time.Minute, func() {
			for _, n := range nodes {
				if s := n.Status(); s.Serving || !s.Refusal.HasNoFloor() {
					t.Fatalf("%+v", s)
				}
			}
		})
		_, unit := cloudMap(t, 0, "")
		harness.WantNoError(t, nodes[0].Publish(alice.Sign(t, append(alice.File(3, 11, 0), unit...)), force))
		harness.AwaitAll(t, nodes, "the next file cures that", serves)
	})
}

func TestAChangeThatIsCalledOffStopsNeitherANodeThatWasOffNorANewcomer(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, date := harness.NewPublisher(t, 1), time.Now().Add(4*time.Minute)
		_, next := cloudMap(t, 0, netfile.NextKey)
		announced := fmt.Appendf(alice.File(1, 19, 0), "%snext-date = %q\nnext-min-prefixes = 11\n", next, netfile.DateOf(date))
		nodes := startWithCloud(t, m, announced)
		harness.CloseNode(t, nodes[1].Node)
		harness.WantNoError(t, nodes[0].Publish(alice.Sign(t, alice.File(2, 19, 0)), peersample.PublishOptions{}))
		time.Sleep(time.Until(date) + time.Second)
		nodes[1] = restart(t, m, nodes[1], announced)
		nodes = append(nodes, m.Start(harness.Address(homes), peersample.Config{NetworkFile: announced}))
		harness.AwaitAll(t, nodes, "all serve without the map", func(s peersample.Status) bool { return s.Serving && s.Floor == 19 })
	})
}

func TestANewcomerAfterTheDateNeedsOnlyTheNewMap(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		former, unit := cloudMap(t, 0, "")
		_, next := cloudMap(t, 1, netfile.NextKey)
		harness.WantNoError(t, os.Remove(former))
		file := fmt.Appendf(harness.NewPublisher(t, 1).File(1, 19, 0), "%s%snext-date = %q\nnext-min-prefixes = 11\n", unit, next, netfile.DateOf(time.Now().Add(time.Minute)))
		_, err := peersample.Start(t.Context(), peersample.Config{NetworkFile: file, Transport: m.Listen(harness.Address(1))})
		harness.WantText(t, err, former)
		time.Sleep(time.Minute)
		if s := m.Start(harness.Address(0), peersample.Config{NetworkFile: file}).Status(); s.Floor != 11 || s.Refusal.HasNoFloor() {
			t.Errorf("%+v", s)
		}
	})
}

// Release 0.8.2 launched a network in both families, published a move to IPv4, and kept that in the file "network".
func TestTheKeptFilesOfAMoveThatIsUnderWayOpenWhole(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		dir := t.TempDir()
		harness.WantNoError(t, os.CopyFS(dir, os.DirFS("testdata/move-of-0.8.2")))
		first, firstErr := os.ReadFile(filepath.Join(dir, "test.signed"))
		move, moveErr := os.ReadFile(filepath.Join(dir, "moved.signed"))
		harness.WantNoError(t, errors.Join(firstErr, moveErr))
		n := m.Start(harness.Address(0), peersample.Config{NetworkFile: first, StateDir: dir})
		s := n.Status()
		if harness.WantText(t, s.Advice, "counts only IPv4"); s.NetworkFile.Text != string(move) || !s.Refusal.HasNoFloor() {
			t.Errorf("before it has moved: %+v", s)
		}
		behind := m.Start(harness.Address(1), peersample.Config{NetworkFile: first, Seeds: []string{n.Addr.String()}})
		harness.AwaitSerial(t, []*harness.Node{behind}, 2)
		if s := restart(t, m, n, move).Status(); s.Floor != 15 || s.Refusal.HasNoFloor() {
			t.Errorf("after it has moved: %+v", s)
		}
	})
}

// The memory is of release 0.8.2, which served without a map until after the date.
func TestANodeThatIsUpgradedAfterTheDateForgetsItsFormerSize(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		first := harness.NewPublisher(t, 1).File(1, 19, 0)
		_, next := cloudMap(t, 0, netfile.NextKey)
		announced := fmt.Appendf(slices.Clone(first), "%snext-date = %q\nnext-min-prefixes = 11\n", next, netfile.DateOf(time.Now()))
		f, err := netfile.Parse(announced)
		harness.WantNoError(t, err)
		turned, err := f.Turned().Step(nil)
		harness.WantNoError(t, err)
		for i, c := range []struct {
			file  []byte
			keeps bool
		}{{first, true}, {announced, false}, {turned, false}} {
			dir := t.TempDir()
			harness.WantNoError(t, os.CopyFS(dir, os.DirFS("testdata/size-of-0.8.2")))
			if s := m.Start(harness.Address(i), peersample.Config{NetworkFile: c.file, StateDir: dir}).Status(); (s.UsualPrefixes > 0) != c.keeps {
				t.Errorf("its usual size is %d under\n%s", s.UsualPrefixes, c.file)
			}
		}
	})
}
