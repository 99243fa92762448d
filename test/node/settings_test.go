package node

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

func TestNotServingNodeSamplesButIsNotSampled(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(10)
		config := harness.Member()
		config.NotServing = true
		hidden := m.Start(harness.Address(10), config)
		harness.WaitReady(t, hidden.Node, 30*time.Second)
		returned := func() bool {
			return slices.ContainsFunc(nodes, func(n *harness.Node) bool {
				return slices.ContainsFunc(harness.Sample(t, n.Node), func(p peersample.Peer) bool { return p.ID == hidden.ID() })
			})
		}
		harness.WantText(t, hidden.Status().Advice, "set to not serving")
		hidden.SetServing(false, time.Minute)
		harness.During(time.Minute, func() {
			if harness.Sample(t, hidden.Node); returned() {
				t.Fatal("it was returned")
			}
		})
		harness.Await(t, 2*time.Minute, "it is returned after the expiry", returned)
	})
}

// withOneHolder starts 12 nodes outside the map's AS, and 40 inside it.
func withOneHolder(m *harness.Network) {
	m.Crowd(0, 12)
	m.Crowd(130, 40)
}

func TestCensusNamesALargeHolderWithAMapThatOnlyObserves(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		withOneHolder(m)
		n := m.Start(harness.Address(12), harness.Member())
		if err := n.SetCensusASMap(upperLoopback); err != nil {
			t.Fatal(err)
		}
		harness.Await(t, 5*time.Minute, "the holder is warned of", func() bool { return n.Status().Warnings.LargeHolder })
		harness.WantText(t, n.Status().Advice, "AS64500")
		c := n.Census()
		if len(c.TopAS) != 1 || c.TopAS[0].ASN != 64500 || c.TopAS[0].Share < 0.65 || c.LivePrefixes < 45 || c.LivePrefixes > 60 {
			t.Errorf("%d live prefixes, and holders %+v", c.LivePrefixes, c.TopAS)
		}
		if i := slices.IndexFunc(harness.Sample(t, n.Node), func(p peersample.Peer) bool { return p.Prefix.AS != 0 }); i >= 0 {
			t.Error("a peer has an AS")
		}
	})
}

func TestASMapCapsAHolderFromWhenItIsSet(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		withOneHolder(m)
		n := m.Start(harness.Address(12), harness.Member())
		// share waits for the view to turn over, and returns the holder's share of it.
		share := func(wantAS uint32) float64 {
			time.Sleep(time.Minute)
			held, all := 0, 0
			harness.During(30*time.Second, func() {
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
		harness.Await(t, time.Minute, "it refuses, since only an operator's word lowers the usual size", func() bool { return !n.Status().Serving })
		harness.WantNoError(t, n.ResetReach())
		if err := n.SetASMap("testdata/missing"); err == nil {
			t.Error("a missing map was accepted")
		}
		if capped := share(64500); before < 0.6 || capped > 0.3 || capped == 0 {
			t.Errorf("the holder got %.2f without the map, and %.2f with it", before, capped)
		}
		if err := n.SetASMap(upperLoopback); err != nil || strings.Count(n.Logs.String(), "AS map changed") != 1 {
			t.Errorf("error %v; log:\n%s", err, &n.Logs)
		}
	})
}

func TestNodeLeavesSamplesWhenItsLeaseRunsOut(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(12)
		n := nodes[11]
		harness.During(time.Minute, func() { n.SetServing(true, 10*time.Second) })
		if !harness.Returns(nodes, n.ID()) {
			t.Fatal("it is not returned while it renews its lease")
		}
		time.Sleep(10*time.Second + 30*time.Second)
		harness.WantText(t, n.Status().Advice, "lease has run out")
		harness.During(30*time.Second, func() {
			if harness.Returns(nodes, n.ID()) {
				t.Fatal("it is returned after its lease")
			}
		})
		n.SetServing(true, time.Hour)
		harness.Await(t, time.Minute, "it is returned under a new lease", func() bool { return harness.Returns(nodes, n.ID()) })
	})
}

func TestLowerFloorAcceptsALastingLossAndSurvivesACrash(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(30)
		config := harness.Member()
		config.MinPrefixes, config.StateDir = 20, t.TempDir()
		n := m.Start(harness.Address(30), config)
		harness.WaitReady(t, n.Node, time.Minute)
		time.Sleep(time.Minute)
		for _, gone := range nodes[15:] {
			harness.CloseNode(t, gone.Node)
		}
		harness.Await(t, time.Minute, "it is cut off", func() bool {
			_, err := n.Sample(1)
			return errors.Is(err, peersample.ErrCutOff) && !n.Status().Serving
		})
		if err := n.SetMinPrefixes(peersample.Floors{All: -10}); !errors.Is(err, peersample.ErrInvalidRequest) || n.Status().Floor != 20 {
			t.Fatalf("a bad floor gave %v", err)
		}
		if err := n.SetMinPrefixes(peersample.Floors{All: 10}); err != nil {
			t.Fatal(err)
		}
		harness.During(time.Minute, func() {
			if n.Status().Serving {
				t.Fatal("a floor alone has taken the usual size")
			}
		})
		harness.WantNoError(t, n.ResetReach())
		crashed := harness.CrashCopy(t, config.StateDir)
		harness.WaitReady(t, n.Node, time.Minute)
		harness.CloseNode(t, n.Node)

		config.MinPrefixes, config.StateDir = 10, crashed
		harness.WaitReady(t, m.Start(harness.Address(30), config).Node, time.Minute)
	})
}

func TestAdvertisedNameIsFollowed(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Cluster(12)
		var answer atomic.Pointer[netip.AddrPort]
		config := harness.Member()
		config.Advertise = "home.test:7946"
		config.Resolver = harness.ResolverFunc(func(context.Context, string) ([]netip.Addr, error) {
			if at := answer.Load(); at != nil {
				return []netip.Addr{at.Addr()}, nil
			}
			return nil, errors.New("no such host")
		})
		n := m.Start(harness.Address(12), config)
		harness.WaitReady(t, n.Node, time.Minute)
		harness.WantText(t, n.Status().Advice, "no such host")
		for _, at := range []netip.AddrPort{harness.Address(99), n.Addr} {
			answer.Store(&at)
			harness.Await(t, 20*time.Second, "the new address is advertised", func() bool { return n.Status().Address == at })
		}
		answer.Store(nil)
		if time.Sleep(time.Minute); n.Status().Address != n.Addr {
			t.Errorf("a failed look-up left %v", n.Status().Address)
		}
	})
}

// upperLoopback is an AS map with one entry: 127.128.0.0/9 is AS64500.
const upperLoopback = "../../testdata/upper-loopback.asmap"

// A daemon gives the disk 4 s, and under a small CPU limit the check of a map takes longer.
func TestAReloadReadsItsMapFirstAndChecksItAsItApplies(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n, path := m.Start(harness.Address(0), harness.Member()), filepath.Join(t.TempDir(), "map")
		for text, good := range map[string]bool{"\x03\x00\x00": true, "no map": false} {
			harness.WantNoError(t, os.WriteFile(path, []byte(text), 0o600))
			apply, err := n.PrepareReload(peersample.Config{ASMap: path})
			harness.WantNoError(t, errors.Join(err, os.Remove(path)))
			before := n.Grouping().ASMap
			if err := apply(); (err == nil) != good || n.Grouping().ASMap.Equal(before) == good {
				t.Errorf("%q: %v", text, err)
			}
		}
	})
}
