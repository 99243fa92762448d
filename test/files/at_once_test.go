package files

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/test/harness"
)

func firstOf(p harness.Publisher) []byte { return append(p.File(1, 8, 0), "rotation = 1\n"...) }

// set publishes one value at a node, as `network set` does.
func set(t *testing.T, n *harness.Node, p harness.Publisher, key string, value any) {
	t.Helper()
	harness.WantNoError(t, n.Publish(next(t, n, p, map[string]any{key: value}, false), harness.Forced))
}

func cutAll(m *harness.Network) {
	m.SetMeddler(func(_, _ *netip.AddrPort, _ []byte) bool { return false })
}

func TestSettingsThatWerePublishedApartAllComeIntoForce(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		nodes := m.Following(firstOf(alice), 11)
		cutAll(m)
		values := map[string]any{"min-prefixes": 9, "seeds": []string{harness.Address(3).String()}, "votes": true}
		at := nodes
		for key, value := range values {
			set(t, at[0], alice, key, value)
			at = at[1:]
		}
		set(t, at[0], alice, "serial", 7)
		m.SetMeddler(nil)
		config := peersample.Config{NetworkFile: firstOf(alice), StateDir: t.TempDir()}
		late := m.Start(harness.Address(11), config)
		hasAll := func(s peersample.Status) bool {
			f, err := netfile.Parse([]byte(s.NetworkFile.Text))
			return err == nil && fmt.Sprintln(f.Serial, s.Floor, f.Seeds, f.Votes) == fmt.Sprintln(7, 9, values["seeds"], true) &&
				s.NetworkFile.Digest == nodes[0].Status().NetworkFile.Digest
		}
		harness.AwaitAll(t, append(nodes, late), "all have every setting", hasAll)
		time.Sleep(time.Minute)
		harness.CloseNode(t, late.Node)
		cutAll(m)
		if s := m.Start(harness.Address(11), config).Status(); !hasAll(s) {
			t.Errorf("after a restart it has %+v", s.NetworkFile)
		}
	})
}

func TestAnOutrankedFileLeavesANodeThatNobodyDraws(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		nodes := m.Following(firstOf(alice), 11)
		own := m.Start(harness.Address(11), peersample.Config{NetworkFile: firstOf(alice), NotServing: true})
		harness.WaitReady(t, own.Node, time.Minute)
		m.SetMeddler(func(from, to *netip.AddrPort, _ []byte) bool {
			return *from != harness.Address(11) && *to != harness.Address(11)
		})
		set(t, own, alice, "min-prefixes", 9)
		set(t, nodes[0], alice, "serial", 3)
		harness.AwaitSerial(t, nodes, 3)
		m.SetMeddler(nil)
		harness.AwaitAll(t, append(nodes, own), "all have the floor", func(s peersample.Status) bool { return s.Floor == 9 && s.NetworkFile.Serial == 3 })
	})
}

func TestOfTwoWhoSetOneThingAtOnceTheLoserIsTold(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		nodes := m.Following(firstOf(alice), 12)
		cutAll(m)
		set(t, nodes[9], alice, "min-prefixes", 9)
		set(t, nodes[10], alice, "min-prefixes", 10)
		m.SetMeddler(nil)
		time.Sleep(time.Minute)
		winner := nodes[0].Status().Floor
		for i, n := range nodes {
			told := strings.Contains(n.Logs.String(), fmt.Sprint("its settings by min-prefixes=", winner))
			if floor := n.Status().Floor; floor != winner || told != (i == 9+10-winner) {
				t.Errorf("the floor %d has won; node %d has %d, and was told: %v", winner, i, floor, told)
			}
		}
	})
}

func TestAWrongLocalFileErasesNoChangeOfKeys(t *testing.T) {
	alice, bob := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2)
	plain := []byte("network = \"test\"\nprivate = true\nmin-prefixes = 8\n")
	foreign := bob.Sign(t, []byte(strings.Replace(string(bob.Rotation(9, 9, 8, 0)), `"test"`, `"other"`, 1)))
	for name, wrong := range map[string]peersample.Config{
		"reload": {}, "reload and back": {}, "no publishers": {NetworkFile: plain},
		"another network": {NetworkFile: foreign, Network: "other"}, "ignoring another network": {NetworkFile: foreign, Network: "other", IgnorePublishers: true},
	} {
		t.Run(name, func(t *testing.T) {
			harness.InBubble(t, func(t *testing.T, m *harness.Network) {
				config := peersample.Config{NetworkFile: firstOf(alice), StateDir: t.TempDir()}
				n := m.Start(harness.Address(1), config)
				harness.WantNoError(t, n.Publish(alice.Sign(t, bob.Sign(t, bob.Rotation(2, 2, 8, 0))), harness.Forced))
				if wrong.StateDir = config.StateDir; wrong.NetworkFile != nil {
					harness.CloseNode(t, n.Node)
					n = m.Start(harness.Address(1), wrong)
				} else {
					harness.WantNoError(t, n.SetNetworkFile(plain, peersample.Floors{}))
				}
				if name == "reload and back" || name == "no publishers" {
					harness.WantNoError(t, n.SetNetworkFile(config.NetworkFile, peersample.Floors{}))
				}
				time.Sleep(time.Second)
				harness.CloseNode(t, n.Node)
				if file := m.Start(harness.Address(1), config).Status().NetworkFile; file.Publishers[0] != bob.Public {
					t.Errorf("it obeys the replaced key, at rotation %d", file.Rotation)
				}
			})
		})
	}
}
