package peersample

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

	"github.com/tessellate/peersample/internal/protocol/wire"
)

func TestSettledNodeIsQuietAndSaysSo(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		n := m.cluster(11)[3]
		// Only a stranger's call shows that the node is reachable, and it may have been the first to call each of the others.
		m.start(testAddress(11), Config{Private: true, Seeds: []string{n.addr.String()}})
		time.Sleep(30 * time.Second)
		before := n.logs.String()
		time.Sleep(2 * time.Minute)
		after := n.logs.String()
		if after != before {
			t.Errorf("a settled node logged: %s", after[len(before):])
		}
		if strings.Count(after, "others can reach this node") != 1 || strings.Count(after, "serving samples") != 1 || strings.Contains(after, "WARN") {
			t.Errorf("log:\n%s", after)
		}
		s := n.Status()
		if !s.Serving || s.For < 2*time.Minute || s.Address != n.addr || s.Reachability != Reachable || !s.Seated || s.Seeds[0].State != SeedDone {
			t.Errorf("%+v", s)
		}
		wantText(t, s.Advice, "Nothing to do")
	})
}

func TestCopiedKeyIsWarnedOfOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(10)
		first, second := member(), member()
		first.StateDir, second.StateDir = t.TempDir(), t.TempDir()
		n := m.start(testAddress(10), first)
		if err := os.CopyFS(second.StateDir, os.DirFS(first.StateDir)); err != nil {
			t.Fatal(err)
		}
		m.start(testAddress(11), second)
		time.Sleep(2 * time.Minute)
		if strings.Count(n.logs.String(), "another node has this node's key") != 1 {
			t.Errorf("log:\n%s", &n.logs)
		}
	})
}

func TestPrivateNetworkNamesTheSetting(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.start(testAddress(0), member())
		n := m.start(testAddress(1), Config{Seeds: member().Seeds, MinPrefixes: MinPeers})
		time.Sleep(time.Minute)
		status := n.Status()
		wantText(t, status.Advice, "--private")
		if got := strings.Count(n.logs.String(), "ignoring private addresses; a private network needs the setting private"); got != 1 {
			t.Errorf("%d warnings, want 1:\n%s", got, &n.logs)
		}
		wantText(t, status.Seeds[0].State, string(SeedNotAdmitted))
		for kind := wire.Ping; kind <= wire.Push; kind++ {
			if !m.lastSent(n.addr, testAddress(0), kind).IsZero() {
				t.Errorf("the private seed was sent a packet of kind %d", kind)
			}
		}
	})
}

func TestLANInsideOneSubnetWorksWithLongerPrefixes(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		startLAN := func(bits int) (nodes []*testNode) {
			for i := range 10 {
				addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 1, byte(i + 1)}), 7946)
				nodes = append(nodes, m.start(addr, Config{Private: true, IPv4PrefixBits: bits, Seeds: []string{"192.168.1.1:7946"}}))
			}
			return nodes
		}
		nodes := startLAN(0)
		time.Sleep(45 * time.Second)
		wantText(t, nodes[1].Status().Advice, "set the prefix length to 32")
		for _, n := range nodes {
			closeNode(t, n.Node)
		}
		nodes = startLAN(32)
		converge(t, nodes)
		if p := sample(t, nodes[1].Node)[0]; p.Prefix.String() != p.Addr.Addr().String()+"/32" {
			t.Errorf("%v is in %v", p.Addr, p.Prefix)
		}
	})
}

func TestFourNodesAreToldThatEightAreNeeded(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		var nodes []*testNode
		for i := range 4 {
			nodes = append(nodes, m.start(testAddress(i), member()))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := nodes[0].WaitReady(ctx); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, ErrTooFewPeers) {
			t.Errorf("WaitReady gave %v", err)
		}
		for _, n := range nodes {
			_, err := n.Sample(20)
			wantText(t, err, "too_few_peers: 3 verified prefixes, need 8")
			wantText(t, n.Status().Advice, "8 different prefixes are needed and 3 answer")
		}
	})
}

func TestWrongFloorIsNamedWithinAMinute(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.crowd(0, 40)
		for i, c := range []struct {
			floor int
			want  Warnings
			text  string
		}{{15, Warnings{FloorTooLow: true}, "under 70%"}, {32, Warnings{}, "Nothing to do"}, {37, Warnings{FloorTooHigh: true}, "over 90%"}, {100, Warnings{FloorTooHigh: true}, "min-prefixes asks for 100"}} {
			config := member()
			config.MinPrefixes = c.floor
			n := m.start(testAddress(40+i), config)
			time.Sleep(time.Minute)
			during(20*time.Second, func() {
				if s := n.Status(); s.Warnings != c.want || s.Floor != c.floor || !strings.Contains(s.Advice, c.text) {
					t.Fatalf("floor %d: %+v", c.floor, s)
				}
			})
			closeNode(t, n.Node)
		}
	})
}

func TestOneFamilyHasNoFloorOfItsOwnAndIsToldSo(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(17)
		config := member()
		config.MinPrefixes = 22
		n := m.start(testAddress(17), config)
		time.Sleep(time.Minute)
		s := n.Status()
		if wantText(t, s.Advice, "get IPv6 working"); s.Serving || s.Families != (Families{IPv4: true}) {
			t.Errorf("%+v", s)
		}
		if err := n.SetMinPrefixes(Floors{All: 22, IPv4: 11}); err != nil {
			t.Fatal(err)
		}
		inFile := m.start(testAddress(18), Config{NetworkFile: []byte("min-prefixes = 22\nmin-prefixes-ipv4 = 11\n"), Private: true, Seeds: config.Seeds})
		time.Sleep(time.Minute)
		for _, s := range []Status{n.Status(), inFile.Status()} {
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
	inBubble(t, func(t *testing.T, m *memNet) {
		var called sync.Map
		m.setMeddler(func(from, to *netip.AddrPort, _ []byte) bool {
			if *from == public(12) {
				called.Store(*to, true)
			}
			if _, known := called.Load(*from); *to == public(12) && !known {
				*from = netip.MustParseAddrPort("172.17.0.1:40000")
			}
			return true
		})
		for i := range 12 {
			m.start(public(i), Config{MinPrefixes: 8, Seeds: []string{public(0).String()}})
		}
		// Those whom it has called challenge it far more often than the one stranger tries.
		n := m.start(public(12), Config{MinPrefixes: 8, Seeds: []string{public(0).String()}})
		m.start(public(13), Config{MinPrefixes: 8, Seeds: []string{public(12).String()}})
		await(t, 2*time.Minute, "the advice names a proxy", func() bool { return strings.Contains(n.Status().Advice, "a proxy seems") })
		time.Sleep(10 * time.Second)
		if wantText(t, &n.logs, "proxy"); strings.Contains(n.logs.String(), "--private") {
			t.Errorf("log:\n%s", &n.logs)
		}
	})
}

func TestPathThatDropsLargePacketsIsNamed(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(12)
		m.setMeddler(func(from, to *netip.AddrPort, data []byte) bool {
			return len(data) < wire.MaxPacket || *from != testAddress(12) && *to != testAddress(12)
		})
		n := m.start(testAddress(12), member())
		await(t, time.Minute, "the advice names the MTU", func() bool { return strings.Contains(n.Status().Advice, "MTU") })
	})
}

func TestUnreachableAdvertisedAddressIsNamedWithWhatPeersSee(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(12)
		// The node is behind a NAT, and advertises an address that is not the NAT's.
		inside, outside := testAddress(12), testAddress(50)
		m.setMeddler(func(from, to *netip.AddrPort, _ []byte) bool {
			if *from == inside {
				*from = outside
			} else if *to == outside {
				*to = inside
			}
			return true
		})
		config := member()
		config.Advertise = testAddress(99).String()
		n := m.start(testAddress(12), config)
		want := fmt.Sprintf("advertised address %v, and peers see its packets come from %v", testAddress(99), outside)
		await(t, 2*time.Minute, want, func() bool { return strings.Contains(n.Status().Advice, want) })
	})
}
