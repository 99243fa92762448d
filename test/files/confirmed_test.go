package files

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/test/harness"
)

// confirmedAgo returns a line of a network's file.
func confirmedAgo(age time.Duration) string {
	return fmt.Sprintf("confirmed = %q\n", time.Now().Add(-age).Format(time.RFC3339))
}

// shrunkAt returns the line by which a person accepts a loss.
func shrunkAt(serial int) string { return fmt.Sprintf("shrunk-at = %d\n", serial) }

func wantRequired(t *testing.T, n *harness.Node, when string, want int) {
	t.Helper()
	if s := n.Status(); s.RequiredPrefixes != want {
		t.Errorf("%s it requires %d, want %d; its usual size is %d", when, s.RequiredPrefixes, want, s.UsualPrefixes)
	}
}

// outgrown starts a node among 15 others that pass no file on, and waits until that is its usual size.
func outgrown(m *harness.Network, t *testing.T, config peersample.Config) *harness.Node {
	m.Crowd(0, 15)
	n := m.Start(harness.Address(15), config)
	harness.Await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 15 })
	return n
}

func TestEachDaysConfirmationLowersTheSizeByAStepAndNoClockDoes(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		file, dir := unsignedFile(1, confirmedAgo(72*time.Hour)), t.TempDir()
		n := outgrown(m, t, peersample.Config{NetworkFile: file, StateDir: dir})
		m.SetMeddler(func(from, _ *netip.AddrPort, _ []byte) bool { return *from != n.Addr })
		for _, off := range []time.Duration{-1000 * time.Hour, 1000 * time.Hour, 0} {
			n = restartWith(m, n, file, dir, off)
			time.Sleep(10 * time.Second)
			wantRequired(t, n, fmt.Sprint("with its clock ahead by ", off), 12)
		}
		harness.WantNoError(t, n.SetNetworkFile(unsignedFile(4, confirmedAgo(0)), peersample.Floors{}))
		wantRequired(t, n, "after three steps", 9)
	})
}

func TestStatusWarnsOfALapsedConfirmationThatPublishersCouldRenew(t *testing.T) {
	published := harness.NewPublisher(t, 1).File(1, 12, 0)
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
			harness.InBubble(t, func(t *testing.T, m *harness.Network) {
				if c.age > 0 {
					c.file = append(c.file, confirmedAgo(c.age)...)
				}
				s := outgrown(m, t, peersample.Config{NetworkFile: c.file}).Status()
				if s.Warnings.ConfirmationLapsed != c.warns || strings.Contains(s.Advice, "network update") != c.warns {
					t.Errorf("%+v: %s", s.Warnings, s.Advice)
				}
			})
		})
	}
}

func TestNeitherAThiefsFileNorALostOneErasesTheUsualSize(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, bob := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2)
		first, dir := alice.File(1, 8, 0), t.TempDir()
		n := outgrown(m, t, peersample.Config{NetworkFile: first, StateDir: dir})
		for range 2 {
			stolen := append(alice.File(1000, 8, 0), "shrunk-at = 1000\n"+confirmedAgo(-1000*time.Hour)...)
			harness.WantNoError(t, n.Publish(alice.Sign(t, stolen), peersample.PublishOptions{Force: true}))
			wantRequired(t, n, "under the thief's file", 8)
			harness.CloseNode(t, n.Node)
			harness.WantNoError(t, os.Remove(filepath.Join(dir, "network")))
			harness.WantNoError(t, os.RemoveAll(filepath.Join(dir, "network.copy")))
			n = restartWith(m, n, first, dir, 0)
			wantRequired(t, n, "without it", 12)
		}
		harness.WantNoError(t, n.SetNetworkFile(append(bob.File(2, 8, 0), shrunkAt(2)+confirmedAgo(0)...), peersample.Floors{}))
		wantRequired(t, n, "under an honest word with an earlier serial", 8)
	})
}

func TestAFloorOfTheNodesOwnLowersNoSize(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := outgrown(m, t, peersample.Config{NetworkFile: append(harness.NewPublisher(t, 1).File(1, 10, 0), confirmedAgo(0)...)})
		for floor, required := range map[int]int{9: 12, 10: 12, 13: 13} {
			harness.WantNoError(t, n.SetMinPrefixes(peersample.Floors{All: floor}))
			wantRequired(t, n, fmt.Sprint("with a floor of ", floor), required)
		}
	})
}

func TestNoMapOrFloorThatComesInACutLowersTheUsualSize(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Crowd(0, 16)
		m.Crowd(130, 4) // in one AS
		file, dir := unsignedFile(1, confirmedAgo(49*time.Hour)), t.TempDir()
		n := m.Start(harness.Address(16), peersample.Config{NetworkFile: file, StateDir: dir})
		harness.Await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 20 })
		m.SetMeddler(func(from, _ *netip.AddrPort, _ []byte) bool {
			return from.Compare(harness.Address(9)) < 0 || from.Compare(harness.Address(15)) > 0
		})
		harness.Await(t, time.Minute, "it refuses", func() bool { return !n.Status().Serving })
		harness.WantNoError(t, n.SetASMap(upperLoopback))
		for _, floor := range []int{5000, 8} {
			harness.WantNoError(t, n.SetMinPrefixes(peersample.Floors{All: floor}))
			time.Sleep(time.Minute)
		}
		wantRequired(t, n, "with a map", 16)
		wantRequired(t, restartWith(m, n, file, dir, 0), "after a restart without it", 16)
	})
}

func TestAfterAnUpgradeOnlyALaterWordSetsTheSavedSizeAside(t *testing.T) {
	for format := 1; format <= 7; format++ {
		t.Run(fmt.Sprint("memory format ", format), func(t *testing.T) {
			harness.InBubble(t, func(t *testing.T, m *harness.Network) {
				const file = "network = 'fixture'\nprivate = true\nserial = 4\nmin-prefixes = 7000\n"
				config := peersample.Config{Network: "fixture", NetworkFile: []byte(file + shrunkAt(3) + confirmedAgo(49*time.Hour)), StateDir: t.TempDir()}
				harness.WantNoError(t, os.CopyFS(config.StateDir, os.DirFS(fmt.Sprint("../../internal/node/host/store/testdata/format", format))))
				n := m.Start(harness.Address(0), config)
				wantRequired(t, n, "at the start", 8801)
				harness.WantNoError(t, n.SetNetworkFile([]byte(file+shrunkAt(4)+confirmedAgo(0)), peersample.Floors{}))
				wantRequired(t, n, "once the same floor is accepted", 7000)
			})
		})
	}
}

func TestARunThatIgnoresPublishersLeavesTheKeptFiles(t *testing.T) {
	alice, bob := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2)
	for name, c := range map[string]struct {
		local  []byte
		ignore bool
		serial uint32
	}{"old keys": {alice.File(1, 8, 0), false, 1000}, "new keys": {bob.File(2, 8, 0), false, 2}, "new keys, still ignoring": {bob.File(2, 8, 0), true, 2}} {
		t.Run(name, func(t *testing.T) {
			harness.InBubble(t, func(t *testing.T, m *harness.Network) {
				config := peersample.Config{NetworkFile: alice.File(1, 8, 0), StateDir: t.TempDir()}
				n := outgrown(m, t, config)
				harness.WantNoError(t, n.Publish(alice.Sign(t, alice.File(1000, 8, 0)), peersample.PublishOptions{Force: true}))
				harness.CloseNode(t, n.Node)
				config.IgnorePublishers = true
				harness.CloseNode(t, m.Start(n.Addr, config).Node)

				config.NetworkFile, config.IgnorePublishers = c.local, c.ignore
				if s := m.Start(n.Addr, config).Status(); s.NetworkFile.Serial != c.serial || s.UsualPrefixes != 15 {
					t.Errorf("it has serial %d, and the usual size %d", s.NetworkFile.Serial, s.UsualPrefixes)
				}
			})
		})
	}
}

// By that size `network rotate` tells a thief's floor from a cut.
func TestANodeThatAThiefsFloorHaltsStillStatesItsLargestSize(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Crowd(0, 12)
		alice := harness.NewPublisher(t, 1)
		n := m.Start(harness.Address(12), peersample.Config{NetworkFile: alice.File(1, 10, 0)})
		harness.Await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 12 })
		time.Sleep(5 * time.Second)
		theft := alice.Sign(t, append(alice.File(2, 1000, 0), shrunkAt(2)...))
		harness.WantNoError(t, n.Publish(theft, peersample.PublishOptions{Force: true}))
		time.Sleep(time.Minute)
		if s := n.Status(); s.Serving || s.UsualPrefixes != 0 || s.LargestPrefixes != 12 {
			t.Errorf("%+v", s)
		}
	})
}

func TestNoNodeConfirmsAnOutgrownFloorBeforeItHasCounted(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		config := peersample.Config{NetworkFile: alice.File(1, 9, 0), StateDir: t.TempDir()}
		m.Crowd(0, 30)
		n := m.Start(harness.Address(30), config)
		harness.Await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 30 })
		confirmation := alice.Sign(t, append(alice.File(2, 9, 0), confirmedAgo(0)...))
		doubted := func() {
			harness.WantText(t, n.Publish(confirmation, peersample.PublishOptions{DryRun: true}), "floor alone")
		}
		harness.CloseNode(t, n.Node)
		n = m.Start(harness.Address(30), config)
		harness.During(time.Minute, doubted)

		m.SetMeddler(func(from, _ *netip.AddrPort, _ []byte) bool { return *from != n.Addr })
		time.Sleep(45 * time.Second)
		harness.During(time.Minute, doubted)
	})
}

func TestAChangeOfTheTimersKeyOutlastsThatTimersConfirmation(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, timer, next := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2), harness.NewPublisher(t, 3)
		text := fmt.Appendf(alice.File(1, 8, 0), "rotation = 1\ntimers = [%q]\n%s", timer.Public, confirmedAgo(time.Hour))
		first, err := netfile.Parse(text)
		harness.WantNoError(t, err)
		n := m.Following(text, 11)[0]
		step, err := first.Step(map[string]any{"confirmed": netfile.DateOf(time.Now())})
		harness.WantNoError(t, err)
		harness.WantNoError(t, n.Publish(timer.Sign(t, step), peersample.PublishOptions{}))

		publishAs := func(serial int) error {
			change, err := first.Change(map[string]any{"serial": serial, "rotation": 2, "proposal": alice.Public, "timers": []string{next.Public}}, nil)
			harness.WantNoError(t, err)
			return n.Publish(alice.Sign(t, change), peersample.PublishOptions{})
		}
		harness.WantText(t, publishAs(3), "takes back") // it was made after the timer's file
		harness.WantNoError(t, publishAs(2))
	})
}
