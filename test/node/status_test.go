package node

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

func TestSettledNodeIsQuietAndSaysSo(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Cluster(11)[3]
		// The node may have been the first to call each of the others, and then has had no stranger.
		m.Start(harness.Address(11), peersample.Config{Private: true, Seeds: []string{n.Addr.String()}})
		time.Sleep(30 * time.Second)
		if s := n.Status(); !s.HadStranger || s.LastStranger > 30*time.Second || s.Unconfirmed {
			t.Errorf("after a stranger's call: %+v", s)
		}
		before := n.Logs.String()
		time.Sleep(2 * time.Minute)
		after := n.Logs.String()
		if after != before {
			t.Errorf("a settled node logged: %s", after[len(before):])
		}
		if strings.Count(after, "has got through") != 1 || strings.Count(after, "serving samples") != 1 || strings.Contains(after, "WARN") {
			t.Errorf("log:\n%s", after)
		}
		s := n.Status()
		if !s.Serving || s.For < 2*time.Minute || s.Address != n.Addr || s.Unconfirmed || s.LastStranger < 2*time.Minute || s.SeatingPrefixes != 11 || !s.Seated || s.Seeds[0].State != peersample.SeedDone {
			t.Errorf("%+v", s)
		}
		harness.WantText(t, s.Advice, "Nothing to do")
	})
}

func TestCopiedKeyIsWarnedOfOnce(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Cluster(10)
		first, second := harness.Member(), harness.Member()
		first.StateDir, second.StateDir = t.TempDir(), t.TempDir()
		n := m.Start(harness.Address(10), first)
		if err := os.CopyFS(second.StateDir, os.DirFS(first.StateDir)); err != nil {
			t.Fatal(err)
		}
		m.Start(harness.Address(11), second)
		time.Sleep(2 * time.Minute)
		if strings.Count(n.Logs.String(), "another node has this node's key") != 1 {
			t.Errorf("log:\n%s", &n.Logs)
		}
	})
}

func TestPrivateNetworkNamesTheSetting(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Start(harness.Address(0), harness.Member())
		n := m.Start(harness.Address(1), peersample.Config{Seeds: harness.Member().Seeds, MinPrefixes: peersample.MinPeers, ASMapSHA256: "none"})
		time.Sleep(time.Minute)
		status := n.Status()
		harness.WantText(t, status.Advice, "--private")
		if got := strings.Count(n.Logs.String(), "ignoring private addresses; a private network needs the setting private"); got != 1 {
			t.Errorf("%d warnings, want 1:\n%s", got, &n.Logs)
		}
		harness.WantText(t, status.Seeds[0].State, string(peersample.SeedNotAdmitted))
		for kind := wire.Ping; kind <= wire.Push; kind++ {
			if !m.LastSent(n.Addr, harness.Address(0), kind).IsZero() {
				t.Errorf("the private seed was sent a packet of kind %d", kind)
			}
		}
	})
}

func TestLANInsideOneSubnetWorksWithLongerPrefixes(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		startLAN := func(bits int) (nodes []*harness.Node) {
			for i := range 10 {
				addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 1, byte(i + 1)}), 7946)
				nodes = append(nodes, m.Start(addr, peersample.Config{Private: true, IPv4PrefixBits: bits, Seeds: []string{"192.168.1.1:7946"}}))
			}
			return nodes
		}
		nodes := startLAN(0)
		time.Sleep(45 * time.Second)
		harness.WantText(t, nodes[1].Status().Advice, "set the prefix length to 32")
		for _, n := range nodes {
			harness.CloseNode(t, n.Node)
		}
		nodes = startLAN(32)
		harness.Converge(t, nodes)
		if p := harness.Sample(t, nodes[1].Node)[0]; p.Prefix.String() != p.Addr.Addr().String()+"/32" {
			t.Errorf("%v is in %v", p.Addr, p.Prefix)
		}
	})
}

// It can fail on other seeds: at one step in 22,000 a node has not drawn some peer lately, and so has only two verified.
func TestFourNodesAreToldThatEightAreNeeded(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		var nodes []*harness.Node
		for i := range 4 {
			nodes = append(nodes, m.Start(harness.Address(i), harness.Member()))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := nodes[0].WaitReady(ctx); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, peersample.ErrTooFewPeers) {
			t.Errorf("WaitReady gave %v", err)
		}
		for _, n := range nodes {
			_, err := n.Sample(20)
			harness.WantText(t, err, "too_few_peers: 3 verified prefixes, need 8")
			harness.WantText(t, n.Status().Advice, "8 different prefixes are needed and 3 answer")
		}
	})
}

func TestWrongFloorIsNamedWithinAMinute(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Crowd(0, 40)
		for i, c := range []struct {
			floor int
			want  peersample.Warnings
			text  string
		}{{15, peersample.Warnings{FloorTooLow: true}, "under 70%"}, {32, peersample.Warnings{}, "Nothing to do"}, {37, peersample.Warnings{FloorTooHigh: true}, "over 90%"}, {100, peersample.Warnings{FloorTooHigh: true}, "min-prefixes asks for 100"}} {
			config := harness.Member()
			config.MinPrefixes = c.floor
			n := m.Start(harness.Address(40+i), config)
			time.Sleep(time.Minute)
			harness.During(20*time.Second, func() {
				if s := n.Status(); s.Warnings != c.want || s.Floor != c.floor || !strings.Contains(s.Advice, c.text) {
					t.Fatalf("floor %d: %+v", c.floor, s)
				}
			})
			harness.CloseNode(t, n.Node)
		}
	})
}

func TestOneFamilyHasNoFloorOfItsOwnAndIsToldSo(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Cluster(17)
		config := harness.Member()
		config.MinPrefixes = 22
		n := m.Start(harness.Address(17), config)
		time.Sleep(time.Minute)
		s := n.Status()
		if harness.WantText(t, s.Advice, "get IPv6 working"); s.Serving || s.Families != (peersample.Families{IPv4: true}) {
			t.Errorf("%+v", s)
		}
		if err := n.SetMinPrefixes(peersample.Floors{All: 22}); err != nil {
			t.Fatal(err)
		}
		inFile := m.Start(harness.Address(18), peersample.Config{NetworkFile: []byte("min-prefixes = 22\nmin-prefixes-ipv4 = 11\n"), Private: true, Seeds: config.Seeds})
		time.Sleep(time.Minute)
		for _, s := range []peersample.Status{n.Status(), inFile.Status()} {
			if s.Serving || s.Floor != 22 {
				t.Errorf("%+v", s)
			}
		}
	})
}

// public gives an address that exists only in the network in memory.
func public(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{91, byte(i), 0, 1}), 7946)
}

// The proxy hides only those to whom the node has not just written, as a container's published port does.
func TestProxyThatHidesCallersIsNamed(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		var called sync.Map
		m.SetMeddler(func(from, to *netip.AddrPort, _ []byte) bool {
			if *from == public(12) {
				called.Store(*to, true)
			}
			if _, known := called.Load(*from); *to == public(12) && !known {
				*from = netip.MustParseAddrPort("172.17.0.1:40000")
			}
			return true
		})
		for i := range 12 {
			m.Start(public(i), peersample.Config{MinPrefixes: 8, ASMapSHA256: "none", Seeds: []string{public(0).String()}})
		}
		// Those whom it has called challenge it far more often than the one stranger tries.
		n := m.Start(public(12), peersample.Config{MinPrefixes: 8, ASMapSHA256: "none", Seeds: []string{public(0).String()}})
		m.Start(public(13), peersample.Config{MinPrefixes: 8, ASMapSHA256: "none", Seeds: []string{public(12).String()}})
		harness.Await(t, 2*time.Minute, "the advice names a proxy", func() bool { return strings.Contains(n.Status().Advice, "a proxy seems") })
		time.Sleep(10 * time.Second)
		if harness.WantText(t, &n.Logs, "proxy"); strings.Contains(n.Logs.String(), "--private") {
			t.Errorf("log:\n%s", &n.Logs)
		}
	})
}

func TestPathThatDropsLargePacketsIsNamed(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Cluster(12)
		m.SetMeddler(func(from, to *netip.AddrPort, data []byte) bool {
			return len(data) < wire.MaxPacket || *from != harness.Address(12) && *to != harness.Address(12)
		})
		n := m.Start(harness.Address(12), harness.Member())
		harness.Await(t, time.Minute, "the advice names the MTU", func() bool { return strings.Contains(n.Status().Advice, "MTU") })
	})
}

func TestUnconfirmedAdvertisedAddressIsNamedWithWhatPeersSee(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Cluster(12)
		// The node is behind a NAT, and advertises an address that is not the NAT's.
		inside, outside := harness.Address(12), harness.Address(50)
		m.SetMeddler(func(from, to *netip.AddrPort, _ []byte) bool {
			if *from == inside {
				*from = outside
			} else if *to == outside {
				*to = inside
			}
			return true
		})
		config := harness.Member()
		config.Advertise = harness.Address(99).String()
		n := m.Start(harness.Address(12), config)
		want := fmt.Sprintf("advertised address %v, and peers see its packets come from %v", harness.Address(99), outside)
		harness.Await(t, 2*time.Minute, want, func() bool { return strings.Contains(n.Status().Advice, want) })
	})
}
