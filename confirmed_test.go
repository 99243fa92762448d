package peersample

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// confirmedAgo returns a line of a network's file.
func confirmedAgo(age time.Duration) string {
	return fmt.Sprintf("confirmed = %q\n", time.Now().Add(-age).Format(time.RFC3339))
}

func wantRequired(t *testing.T, n *testNode, when string, want int) {
	t.Helper()
	if s := n.Status(); s.RequiredPrefixes != want {
		t.Errorf("%s it requires %d, want %d; its usual size is %d", when, s.RequiredPrefixes, want, s.UsualPrefixes)
	}
}

// outgrown starts a node among 15 others that pass no file on, and waits until that is its usual size.
func (m *memNet) outgrown(t *testing.T, config Config) *testNode {
	m.crowd(0, 15)
	n := m.start(testAddress(15), config)
	await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 15 })
	return n
}

func TestAConfirmationLapsesWhenTheClockIsSetForward(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		n := m.outgrown(t, Config{NetworkFile: unsignedFile(1, confirmedAgo(0))})
		for _, c := range []struct {
			ahead    time.Duration
			required int
		}{{47 * time.Hour, 8}, {48 * time.Hour, 12}, {0, 8}} {
			n.wallOffset.Store(int64(c.ahead))
			time.Sleep(10 * time.Second)
			wantRequired(t, n, fmt.Sprint("with its clock ahead by ", c.ahead), c.required)
		}
	})
}

func TestStatusWarnsOfALapsedConfirmationThatPublishersCouldRenew(t *testing.T) {
	published := newPublisher(t, 1).file(1, 12, 0)
	for name, c := range map[string]struct {
		file  []byte
		age   time.Duration
		warns bool
	}{
		"fresh":           {published, 47 * time.Hour, false},
		"lapsed":          {published, 49 * time.Hour, true},
		"never confirmed": {published, 0, false},
		"no publishers":   {unsignedFile(1, ""), 49 * time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				if c.age > 0 {
					c.file = append(c.file, confirmedAgo(c.age)...)
				}
				s := m.outgrown(t, Config{NetworkFile: c.file}).Status()
				if s.Warnings.ConfirmationLapsed != c.warns || strings.Contains(s.Advice, "network update") != c.warns {
					t.Errorf("%+v: %s", s.Warnings, s.Advice)
				}
			})
		})
	}
}

func TestTheTimeSinceAConfirmationOutlastsARestartUnderAClockThatIsBehind(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		file, dir := unsignedFile(1, confirmedAgo(-1000*time.Hour)), t.TempDir()
		n := m.outgrown(t, Config{NetworkFile: file, StateDir: dir})
		n = m.restartWith(n, file, dir, 24*time.Hour)
		n = m.restartWith(n, file, dir, 48*time.Hour-5*time.Minute)
		time.Sleep(90 * time.Second)
		wantRequired(t, n, "just before the two days end", 8)
		time.Sleep(4 * time.Minute)
		wantRequired(t, n, "just after", 12)
	})
}

func TestNeitherAThiefsFileNorALostOneErasesTheUsualSize(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice, bob := newPublisher(t, 1), newPublisher(t, 2)
		first, dir := alice.file(1, 8, 0), t.TempDir()
		n := m.outgrown(t, Config{NetworkFile: first, StateDir: dir})
		for range 2 {
			stolen := append(alice.file(1000, 8, 0), "shrunk-at = 1000\n"+confirmedAgo(-1000*time.Hour)...)
			wantNoError(t, n.Publish(alice.sign(t, stolen), PublishOptions{Force: true}))
			wantRequired(t, n, "under the thief's file", 8)
			closeNode(t, n.Node)
			wantNoError(t, os.Remove(filepath.Join(dir, "network")))
			n = m.restartWith(n, first, dir, 0)
			wantRequired(t, n, "without it", 12)
		}
		wantNoError(t, n.SetNetworkFile(append(bob.file(2, 8, 0), confirmedAgo(0)...), Floors{}))
		wantRequired(t, n, "under an honest confirmation with an earlier date", 8)
	})
}

func TestALowerFloorOfTheNodesOwnIsNotConfirmed(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		n := m.outgrown(t, Config{NetworkFile: append(newPublisher(t, 1).file(1, 10, 0), confirmedAgo(0)...)})
		for floor, required := range map[int]int{9: 12, 10: 10, 11: 11} {
			wantNoError(t, n.SetMinPrefixes(Floors{All: floor}))
			wantRequired(t, n, fmt.Sprint("with a floor of ", floor), required)
		}
	})
}

func TestAMapThatComesDuringAVisitStopsNobodyWhoseFloorIsConfirmed(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.crowd(0, 12)
		m.crowd(130, 8) // in one AS
		n := m.start(testAddress(12), Config{NetworkFile: unsignedFile(1, confirmedAgo(0)), MinPrefixes: 11})
		await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 20 })
		m.crowd(20, 6)
		await(t, 40*time.Second, "it counts the visitors", func() bool { return n.Status().LivePrefixes == 26 })
		wantNoError(t, n.SetASMap(upperLoopback))
		m.setMeddler(func(from, _ *netip.AddrPort, _ []byte) bool {
			return from.Compare(testAddress(20)) < 0 || from.Compare(testAddress(25)) > 0
		})
		during(3*time.Minute, func() {
			if s := n.Status(); !s.Serving {
				t.Fatal(s.Advice)
			}
		})
	})
}

func TestNoMapOrFloorThatComesInACutLowersTheUsualSize(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.crowd(0, 16)
		m.crowd(130, 4) // in one AS
		file, dir := unsignedFile(1, confirmedAgo(49*time.Hour)), t.TempDir()
		n := m.start(testAddress(16), Config{NetworkFile: file, StateDir: dir})
		await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 20 })
		m.setMeddler(func(from, _ *netip.AddrPort, _ []byte) bool {
			return from.Compare(testAddress(9)) < 0 || from.Compare(testAddress(15)) > 0
		})
		await(t, time.Minute, "it refuses", func() bool { return !n.Status().Serving })
		wantNoError(t, n.SetASMap(upperLoopback))
		for _, floor := range []int{5000, 8} {
			wantNoError(t, n.SetMinPrefixes(Floors{All: floor}))
			time.Sleep(time.Minute)
		}
		wantRequired(t, n, "with a map", 16)
		wantRequired(t, m.restartWith(n, file, dir, 0), "after a restart without it", 16)
	})
}

func TestAfterAnUpgradeOnlyALaterConfirmationSetsTheSavedSizeAside(t *testing.T) {
	for format := 1; format <= 5; format++ {
		t.Run(fmt.Sprint("memory format ", format), func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				const file = "network = 'fixture'\nprivate = true\nserial = 2\nshrunk-at = 2\nmin-prefixes = 7000\n"
				config := Config{Network: "fixture", NetworkFile: []byte(file + confirmedAgo(49*time.Hour)), StateDir: t.TempDir()}
				wantNoError(t, os.CopyFS(config.StateDir, os.DirFS(fmt.Sprint("internal/host/store/testdata/format", format))))
				n := m.start(testAddress(0), config)
				wantRequired(t, n, "at the start", 8801)
				wantNoError(t, n.SetNetworkFile([]byte(file+confirmedAgo(0)), Floors{}))
				wantRequired(t, n, "once the same floor is confirmed", 7000)
			})
		})
	}
}

func TestARunThatIgnoresPublishersLeavesTheKeptFiles(t *testing.T) {
	alice, bob := newPublisher(t, 1), newPublisher(t, 2)
	for name, c := range map[string]struct {
		local  []byte
		ignore bool
		serial uint32
	}{"old keys": {alice.file(1, 8, 0), false, 1000}, "new keys": {bob.file(2, 8, 0), false, 2}, "new keys, still ignoring": {bob.file(2, 8, 0), true, 2}} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				config := Config{NetworkFile: alice.file(1, 8, 0), StateDir: t.TempDir()}
				n := m.outgrown(t, config)
				wantNoError(t, n.Publish(alice.sign(t, append(alice.file(1000, 8, 0), confirmedAgo(time.Hour)...)), PublishOptions{Force: true}))
				closeNode(t, n.Node)
				config.IgnorePublishers = true
				closeNode(t, m.start(n.addr, config).Node)

				config.NetworkFile, config.IgnorePublishers = c.local, c.ignore
				if s := m.start(n.addr, config).Status(); s.NetworkFile.Serial != c.serial || s.UsualPrefixes != 15 {
					t.Errorf("it has serial %d, and the usual size %d", s.NetworkFile.Serial, s.UsualPrefixes)
				}
			})
		})
	}
}
