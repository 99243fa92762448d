package peersample

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestNotServingNodeSamplesButIsNotSampled(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(10)
		config := member()
		config.NotServing = true
		hidden := m.start(testAddress(10), config)
		waitReady(t, hidden.Node, 30*time.Second)
		returned := func() bool {
			return slices.ContainsFunc(nodes, func(n *testNode) bool {
				return slices.ContainsFunc(sample(t, n.Node), func(p Peer) bool { return p.ID == hidden.ID() })
			})
		}
		wantText(t, hidden.Status().Advice, "set to not serving")
		hidden.SetServing(false, time.Minute)
		during(time.Minute, func() {
			if sample(t, hidden.Node); returned() {
				t.Fatal("it was returned")
			}
		})
		await(t, 2*time.Minute, "it is returned after the expiry", returned)
	})
}

// upperLoopback is an AS map with one entry: 127.128.0.0/9 is AS64500.
const upperLoopback = "testdata/upper-loopback.asmap"

// withOneHolder starts 12 nodes outside the map's AS, and 40 inside it.
func (m *memNet) withOneHolder() {
	m.crowd(0, 12)
	m.crowd(130, 40)
}

func TestCensusNamesALargeHolderWithAMapThatOnlyObserves(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.withOneHolder()
		n := m.start(testAddress(12), member())
		if err := n.SetCensusASMap(upperLoopback); err != nil {
			t.Fatal(err)
		}
		await(t, 5*time.Minute, "the holder is warned of", func() bool { return n.Status().Warnings.LargeHolder })
		wantText(t, n.Status().Advice, "AS64500")
		c := n.Census()
		if len(c.TopAS) != 1 || c.TopAS[0].ASN != 64500 || c.TopAS[0].Share < 0.65 || c.LivePrefixes < 45 || c.LivePrefixes > 60 {
			t.Errorf("%d live prefixes, and holders %+v", c.LivePrefixes, c.TopAS)
		}
		if i := slices.IndexFunc(sample(t, n.Node), func(p Peer) bool { return p.Prefix.AS != 0 }); i >= 0 {
			t.Error("a peer has an AS")
		}
	})
}

func TestASMapCapsAHolderFromWhenItIsSet(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.withOneHolder()
		n := m.start(testAddress(12), member())
		// share waits for the view to turn over, and returns the holder's share of it.
		share := func(wantAS uint32) float64 {
			time.Sleep(time.Minute)
			held, all := 0, 0
			during(30*time.Second, func() {
				peers, err := n.Sample(5)
				if all += 5; err != nil {
					t.Fatal(err)
				}
				for _, p := range peers {
					if p.Addr.Addr().As4()[1] < 128 {
						continue
					}
					if held++; p.Prefix.AS != wantAS || !p.Prefix.Range.Contains(p.Addr.Addr()) {
						t.Fatalf("%v is in %v", p.Addr, p.Prefix)
					}
				}
			})
			return float64(held) / float64(all)
		}
		before := share(0)
		if err := n.SetASMap(upperLoopback); err != nil {
			t.Fatal(err)
		}
		await(t, time.Minute, "it refuses, since only an operator's word lowers the usual size", func() bool { return !n.Status().Serving })
		wantNoError(t, n.ResetReach())
		if err := n.SetASMap("testdata/missing"); err == nil {
			t.Error("a missing map was accepted")
		}
		if capped := share(64500); before < 0.6 || capped > 0.3 || capped == 0 {
			t.Errorf("the holder got %.2f without the map, and %.2f with it", before, capped)
		}
		if err := n.SetASMap(upperLoopback); err != nil || strings.Count(n.logs.String(), "AS map changed") != 1 {
			t.Errorf("error %v; log:\n%s", err, &n.logs)
		}
	})
}

func TestNodeLeavesSamplesWhenItsLeaseRunsOut(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(12)
		n := nodes[11]
		during(time.Minute, func() { n.SetServing(true, 10*time.Second) })
		if !returns(nodes, n.ID()) {
			t.Fatal("it is not returned while it renews its lease")
		}
		time.Sleep(10*time.Second + 30*time.Second)
		wantText(t, n.Status().Advice, "lease has run out")
		during(30*time.Second, func() {
			if returns(nodes, n.ID()) {
				t.Fatal("it is returned after its lease")
			}
		})
		n.SetServing(true, time.Hour)
		await(t, time.Minute, "it is returned under a new lease", func() bool { return returns(nodes, n.ID()) })
	})
}

func TestLowerFloorAcceptsALastingLossAndSurvivesACrash(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(30)
		config := member()
		config.MinPrefixes, config.StateDir = 20, t.TempDir()
		n := m.start(testAddress(30), config)
		waitReady(t, n.Node, time.Minute)
		time.Sleep(time.Minute)
		for _, gone := range nodes[15:] {
			closeNode(t, gone.Node)
		}
		await(t, time.Minute, "it is cut off", func() bool { _, err := n.Sample(1); return errors.Is(err, ErrCutOff) })
		if err := n.SetMinPrefixes(Floors{All: -10}); !errors.Is(err, ErrInvalidRequest) || n.Status().Floor != 20 {
			t.Fatalf("a bad floor gave %v", err)
		}
		if err := n.SetMinPrefixes(Floors{All: 10}); err != nil {
			t.Fatal(err)
		}
		during(time.Minute, func() {
			if n.Status().Serving {
				t.Fatal("a floor alone has taken the usual size")
			}
		})
		wantNoError(t, n.ResetReach())
		crashed := crashCopy(t, config.StateDir)
		waitReady(t, n.Node, time.Minute)
		closeNode(t, n.Node)

		config.MinPrefixes, config.StateDir = 10, crashed
		waitReady(t, m.start(testAddress(30), config).Node, time.Minute)
	})
}

func TestAdvertisedNameIsFollowed(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(12)
		var answer atomic.Pointer[netip.AddrPort]
		config := member()
		config.Advertise = "home.test:7946"
		config.Resolver = resolverFunc(func(context.Context, string) ([]netip.Addr, error) {
			if at := answer.Load(); at != nil {
				return []netip.Addr{at.Addr()}, nil
			}
			return nil, errors.New("no such host")
		})
		n := m.start(testAddress(12), config)
		waitReady(t, n.Node, time.Minute)
		wantText(t, n.Status().Advice, "no such host")
		for _, at := range []netip.AddrPort{testAddress(99), n.addr} {
			answer.Store(&at)
			await(t, 20*time.Second, "the new address is advertised", func() bool { return n.Status().Address == at })
		}
		answer.Store(nil)
		if time.Sleep(time.Minute); n.Status().Address != n.addr {
			t.Errorf("a failed look-up left %v", n.Status().Address)
		}
	})
}
