package peersample

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/host/store"
	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/policy"
	"github.com/tessellate/peersample/internal/policy/asmap"
	"github.com/tessellate/peersample/internal/policy/keeper"
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

func TestAFileThatIsFetchedAgainKeepsTheUsualSize(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		config := Config{NetworkFile: alice.file(1, 8, 0), StateDir: t.TempDir()}
		nodes := m.following(config.NetworkFile, 10)
		n := m.start(testAddress(10), config)
		wantNoError(t, nodes[0].Publish(alice.sign(t, append(alice.file(2, 8, 0), "shrunk-at = 2\n"...)), PublishOptions{}))
		awaitSerial(t, []*testNode{n}, 2)
		await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes > 0 })
		closeNode(t, n.Node)

		wantNoError(t, os.Remove(filepath.Join(config.StateDir, "network")))
		n = m.start(testAddress(10), config)
		awaitSerial(t, []*testNode{n}, 2)
		usual := n.Status().UsualPrefixes
		if usual == 0 {
			t.Error("it has lost its usual size")
		}
	})
}

func TestAnUpgradeKeepsTheUsualSizeWhateverLossTheFileTellsOf(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		config := Config{NetworkFile: append(newPublisher(t, 1).file(2, 8, 0), "shrunk-at = 2\n"...), StateDir: t.TempDir()}
		disk, err := store.Open(config.StateDir, slog.New(slog.DiscardHandler))
		wantNoError(t, err)
		// As a memory of format 2 is read: with no weight, and no word of a loss.
		wantNoError(t, disk.SaveMemory(store.Memory{Network: "test", SavedAt: time.Now(), Usual: 23}))
		wantNoError(t, disk.Close())
		if usual := m.start(testAddress(0), config).Status().UsualPrefixes; usual != 23 {
			t.Errorf("its usual size is %d", usual)
		}
	})
}

// usualAfterUpgrade starts a node from a memory of format 2, which was saved under a floor of 7,000 and a file of some serial.
func usualAfterUpgrade(t *testing.T, m *memNet, serial uint32, floor, shrunkAt int) int {
	memory, err := os.ReadFile("internal/host/store/testdata/format2/memory")
	wantNoError(t, err)
	file := fmt.Sprintf("network = 'fixture'\nprivate = true\nserial = 2\nshrunk-at = %d\nmin-prefixes = %d\n", shrunkAt, floor)
	config := Config{Network: "fixture", NetworkFile: []byte(file), StateDir: t.TempDir()}
	wantNoError(t, os.WriteFile(filepath.Join(config.StateDir, "memory"), memory, 0o600))
	disk, err := store.Open(config.StateDir, slog.New(slog.DiscardHandler))
	wantNoError(t, err)
	wantNoError(t, disk.SaveNetworkFiles(store.NetworkFiles{InForce: wire.Edition{Serial: serial}}))
	wantNoError(t, disk.Close())
	return m.start(testAddress(0), config).Status().UsualPrefixes
}

func TestAnUpgradeTakesWordOfALossThatCameWithALowerFloor(t *testing.T) {
	for _, c := range []struct {
		floor, shrunkAt int
		kept            bool
	}{{5000, 2, false}, {6999, 2, false}, {5000, 0, true}, {7100, 2, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				if usual := usualAfterUpgrade(t, m, 0, c.floor, c.shrunkAt); usual > 0 != c.kept {
					t.Errorf("%+v: its usual size is %d", c, usual)
				}
			})
		})
	}
}

func TestAnUpgradeTakesWordOfALossThatCameWhileTheNodeWasOff(t *testing.T) {
	for _, c := range []struct {
		serial uint32
		floor  int
		kept   bool
	}{{1, 7000, false}, {1, 7100, false}, {0, 7000, true}, {2, 7100, true}, {3, 7100, true}, {2, 6999, true}, {3, 5000, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				if usual := usualAfterUpgrade(t, m, c.serial, c.floor, 2); usual > 0 != c.kept {
					t.Errorf("its usual size is %d", usual)
				}
			})
		})
	}
}

func TestAnUpgradeTakesWordOfALossThatKeptTheFloor(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		usual := usualAfterUpgrade(t, m, 2, 7000, 2)
		knownbug.Shows(t, "upgrade-ignores-same-floor-cure", usual > 0, "its usual size is %d", usual)
	})
}

// withGuests returns what is in force under a floor, with a map of 20.0.0.0/8. Each /16 has a provider of its own, but for
// its first quarter, which is that of one of eight others in turn. The hosts are at those eight, and in twelve further /16s.
func withGuests(t *testing.T, floor int) (p *keeper.Keeper, hosts store.Hosts) {
	t.Helper()
	m, err := asmap.Load("testdata/guests.asmap")
	wantNoError(t, err)
	for i := range uint32(20) {
		hosts = hosts.Append(prefix.V4(20<<24|i<<16|min(i/8, 1)<<15|1, 7946))
	}
	return keeper.New(policy.Local{File: &netfile.File{}, Floor: floor, ASMap: m}, nil), hosts
}

// The fifth release counted those hosts as 20 prefixes, and this one counts 13.
func TestAnUpgradeConvertsTheUsualSizeOfANodeWithAMap(t *testing.T) {
	p, hosts := withGuests(t, 10)
	for name, c := range map[string]struct{ saved, want float64 }{
		"a whole network": {20, 13}, "half of one in a cut": {40, 26}, "with a crowd of 5": {15, 13}, "with a crowd of 8": {12, 12}, "no size": {0, 0},
	} {
		if got := restored(p, &store.Memory{Usual: c.saved, Floor: 10, Hosts: hosts}).Usual; got != c.want {
			t.Errorf("%s: a usual size of %v becomes %v, want %v", name, c.saved, got, c.want)
		}
	}
}

func TestAnUpgradeKeepsAFloorThatTheSameHostsCanNoLongerMeet(t *testing.T) {
	p, hosts := withGuests(t, 16)
	weight := p.Rules.Weigh(hosts.All)
	knownbug.Shows(t, "upgrade-with-map-halts", weight < float64(p.Floors.All), "the floor is %d, and all the hosts count for %v", p.Floors.All, weight)
}

// Otherwise the census of a private network would suggest no lower floor, just when the new count needs one.
func TestANodeHasStillMetItsFloorOnceItsUsualSizeIsConverted(t *testing.T) {
	p, hosts := withGuests(t, 16)
	if got := restored(p, &store.Memory{Usual: 20, Floor: 16, Hosts: hosts}); got.Usual >= 16 || got.Met != 20 {
		t.Errorf("its usual size is %v, and it has met %d", got.Usual, got.Met)
	}
}
