package node

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

func TestBadSeedsNeverStopANode(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Cluster(10)
		var returned atomic.Bool
		var deafCalls atomic.Int32
		release := make(chan struct{})
		defer close(release)
		config := peersample.Config{
			Private:  true,
			StateDir: t.TempDir(),
			Seeds:    []string{"deaf.test:1", "hung.test:1", "missing.test:1", "late.test:7946", harness.Address(99).String()},
			Resolver: harness.ResolverFunc(func(ctx context.Context, host string) ([]netip.Addr, error) {
				switch {
				case host == "deaf.test":
					deafCalls.Add(1)
					<-release
				case host == "hung.test":
					<-ctx.Done()
					return nil, ctx.Err()
				case host == "late.test" && returned.Load():
					return []netip.Addr{harness.Address(0).Addr()}, nil
				}
				return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
			}),
		}
		began := time.Now()
		n := m.Start(harness.Address(10), config)
		if state := n.Status().Seeds[0].State; time.Since(began) != harness.StartTakes || state != peersample.SeedResolving {
			t.Errorf("Start took %v, and the first seed is %s", time.Since(began), state)
		}
		time.Sleep(2 * time.Minute)
		status := n.Status()
		for i, want := range []string{"no answer in", "no answer in", "no such host", "no such host", string(peersample.SeedSilent)} {
			harness.WantText(t, status.Seeds[i], want)
		}
		if warnings := strings.Count(n.Logs.String(), "cannot resolve"); status.Serving || warnings != 4 || deafCalls.Load() != 1 {
			t.Errorf("serving: %v; %d questions to the deaf resolver; log:\n%s", status.Serving, deafCalls.Load(), &n.Logs)
		}

		returned.Store(true)
		harness.WaitReady(t, n.Node, time.Minute)
		harness.CloseNode(t, n.Node)

		// At a new address, which nobody will call, only saved peers can bring it in.
		returned.Store(false)
		harness.WaitReady(t, m.Start(harness.Address(11), config).Node, 30*time.Second)
	})
}

func TestAdviceNamesAnUnresolvedSeed(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		var known atomic.Bool
		config := harness.Member()
		config.Seeds = []string{"seed.test:7946"}
		config.Resolver = harness.ResolverFunc(func(_ context.Context, host string) ([]netip.Addr, error) {
			if known.Load() {
				return []netip.Addr{harness.Address(0).Addr()}, nil
			}
			return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
		})
		n := m.Start(harness.Address(10), config)
		time.Sleep(10 * time.Second)
		harness.WantText(t, n.Status().Advice, "No seed's name resolves")
		known.Store(true)
		time.Sleep(time.Minute)
		harness.WantText(t, n.Status().Advice, "No seed answers")
	})
}

func TestNodeJoinsWhenADeadSeedReturns(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Start(harness.Address(10), harness.Member())
		time.Sleep(time.Hour)
		harness.WantText(t, n.Status().Advice, "No seed answers")
		for i := range 10 {
			m.Start(harness.Address(i), harness.Member())
		}
		harness.WaitReady(t, n.Node, time.Minute)
	})
}

func TestNodesOutliveTheirOneSeed(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(21)
		harness.CloseNode(t, nodes[0].Node)
		harness.During(time.Minute, func() {
			for _, n := range nodes[1:] {
				harness.Sample(t, n.Node)
			}
		})
		harness.Converge(t, nodes[1:])
	})
}

func TestSeedNameIsFollowedUntilItGivesALiveAddress(t *testing.T) {
	dead := func(count int) (addrs []netip.Addr) {
		for i := range count {
			addrs = append(addrs, harness.Address(100+i).Addr())
		}
		return addrs
	}
	live := []netip.Addr{harness.Address(0).Addr()}
	for name, answer := range map[string]func(since time.Duration) []netip.Addr{
		"dead for 5 s": func(since time.Duration) []netip.Addr {
			return map[bool][]netip.Addr{true: dead(1), false: live}[since < 5*time.Second]
		},
		"last of sixty": func(time.Duration) []netip.Addr { return append(dead(59), live...) },
		"live only briefly": func(since time.Duration) []netip.Addr {
			return map[bool][]netip.Addr{true: live, false: dead(1)}[since < time.Second]
		},
	} {
		t.Run(name, func(t *testing.T) {
			harness.InBubble(t, func(t *testing.T, m *harness.Network) {
				m.Cluster(10)
				began := time.Now()
				resolver := harness.ResolverFunc(func(context.Context, string) ([]netip.Addr, error) { return answer(time.Since(began)), nil })
				harness.WaitReady(t, m.Start(harness.Address(10), peersample.Config{Private: true, Seeds: []string{"seed.test:7946"}, Resolver: resolver}).Node, time.Minute)
			})
		})
	}
}

func TestSeedsCanBeReplaced(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Cluster(10)
		var oldLookups atomic.Int32
		n := m.Start(harness.Address(10), peersample.Config{Private: true, Seeds: []string{"old.test:7946"}, Resolver: harness.ResolverFunc(func(_ context.Context, host string) ([]netip.Addr, error) {
			if host == "old.test" {
				oldLookups.Add(1)
				return nil, errors.New("no such host")
			}
			return []netip.Addr{harness.Address(0).Addr()}, nil
		})})
		time.Sleep(10 * time.Second)
		if err := n.SetSeeds([]string{"new.test:7946", "bad"}); !errors.Is(err, peersample.ErrInvalidRequest) || n.Status().Seeds[0].Seed != "old.test:7946" {
			t.Fatalf("a bad list gave %v, and left %+v", err, n.Status().Seeds)
		}
		before := oldLookups.Load()
		if err := n.SetSeeds([]string{"new.test:7946"}); err != nil {
			t.Fatal(err)
		}
		harness.WaitReady(t, n.Node, time.Minute)
		time.Sleep(time.Minute)
		seeds := n.Status().Seeds
		if err := n.SetSeeds([]string{"new.test:7946"}); err != nil || !slices.Equal(seeds, n.Status().Seeds) || oldLookups.Load() != before {
			t.Errorf("error %v; seeds %+v became %+v; %d more look-ups of the old name", err, seeds, n.Status().Seeds, oldLookups.Load()-before)
		}
	})
}
