package peersample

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
)

func TestBadSeedsNeverStopANode(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(10)
		var returned atomic.Bool
		var deafCalls atomic.Int32
		release := make(chan struct{})
		defer close(release)
		config := Config{
			Private:  true,
			StateDir: t.TempDir(),
			Seeds:    []string{"deaf.test:1", "hung.test:1", "missing.test:1", "late.test:7946", testAddress(99).String()},
			Resolver: resolverFunc(func(ctx context.Context, host string) ([]netip.Addr, error) {
				switch {
				case host == "deaf.test":
					deafCalls.Add(1)
					<-release
				case host == "hung.test":
					<-ctx.Done()
					return nil, ctx.Err()
				case host == "late.test" && returned.Load():
					return []netip.Addr{testAddress(0).Addr()}, nil
				}
				return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
			}),
		}
		began := time.Now()
		n := m.start(testAddress(10), config)
		if state := n.Status().Seeds[0].State; time.Since(began) != 0 || state != SeedResolving {
			t.Errorf("Start took %v, and the first seed is %s", time.Since(began), state)
		}
		time.Sleep(2 * time.Minute)
		status := n.Status()
		for i, want := range []string{"no answer in", "no answer in", "no such host", "no such host", string(SeedSilent)} {
			wantText(t, status.Seeds[i], want)
		}
		if warnings := strings.Count(n.logs.String(), "cannot resolve"); status.Serving || warnings != 4 || deafCalls.Load() != 1 {
			t.Errorf("serving: %v; %d questions to the deaf resolver; log:\n%s", status.Serving, deafCalls.Load(), &n.logs)
		}

		returned.Store(true)
		waitReady(t, n.Node, time.Minute)
		closeNode(t, n.Node)

		// At a new address, which nobody will call, only saved peers can bring it in.
		returned.Store(false)
		waitReady(t, m.start(testAddress(11), config).Node, 30*time.Second)
	})
}

func TestAdviceNamesAnUnresolvedSeed(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		var known atomic.Bool
		config := member()
		config.Seeds = []string{"seed.test:7946"}
		config.Resolver = resolverFunc(func(_ context.Context, host string) ([]netip.Addr, error) {
			if known.Load() {
				return []netip.Addr{testAddress(0).Addr()}, nil
			}
			return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
		})
		n := m.start(testAddress(10), config)
		time.Sleep(10 * time.Second)
		wantText(t, n.Status().Advice, "No seed's name resolves")
		known.Store(true)
		time.Sleep(time.Minute)
		wantText(t, n.Status().Advice, "No seed answers")
	})
}

func TestNodeJoinsWhenADeadSeedReturns(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		n := m.start(testAddress(10), member())
		time.Sleep(time.Hour)
		wantText(t, n.Status().Advice, "No seed answers")
		for i := range 10 {
			m.start(testAddress(i), member())
		}
		waitReady(t, n.Node, time.Minute)
	})
}

func TestNodesOutliveTheirOneSeed(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(21)
		closeNode(t, nodes[0].Node)
		during(time.Minute, func() {
			for _, n := range nodes[1:] {
				sample(t, n.Node)
			}
		})
		converge(t, nodes[1:])
	})
}

func TestSeedNameIsFollowedUntilItGivesALiveAddress(t *testing.T) {
	dead := func(count int) (addrs []netip.Addr) {
		for i := range count {
			addrs = append(addrs, testAddress(100+i).Addr())
		}
		return addrs
	}
	live := []netip.Addr{testAddress(0).Addr()}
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
			inBubble(t, func(t *testing.T, m *memNet) {
				m.cluster(10)
				began := time.Now()
				resolver := resolverFunc(func(context.Context, string) ([]netip.Addr, error) { return answer(time.Since(began)), nil })
				waitReady(t, m.start(testAddress(10), Config{Private: true, Seeds: []string{"seed.test:7946"}, Resolver: resolver}).Node, time.Minute)
			})
		})
	}
}

func TestSeedsCanBeReplaced(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(10)
		var oldLookups atomic.Int32
		n := m.start(testAddress(10), Config{Private: true, Seeds: []string{"old.test:7946"}, Resolver: resolverFunc(func(_ context.Context, host string) ([]netip.Addr, error) {
			if host == "old.test" {
				oldLookups.Add(1)
				return nil, errors.New("no such host")
			}
			return []netip.Addr{testAddress(0).Addr()}, nil
		})})
		time.Sleep(10 * time.Second)
		if err := n.SetSeeds([]string{"new.test:7946", "bad"}); !errors.Is(err, ErrInvalidRequest) || n.Status().Seeds[0].Seed != "old.test:7946" {
			t.Fatalf("a bad list gave %v, and left %+v", err, n.Status().Seeds)
		}
		before := oldLookups.Load()
		if err := n.SetSeeds([]string{"new.test:7946"}); err != nil {
			t.Fatal(err)
		}
		waitReady(t, n.Node, time.Minute)
		time.Sleep(time.Minute)
		seeds := n.Status().Seeds
		if err := n.SetSeeds([]string{"new.test:7946"}); err != nil || !slices.Equal(seeds, n.Status().Seeds) || oldLookups.Load() != before {
			t.Errorf("error %v; seeds %+v became %+v; %d more look-ups of the old name", err, seeds, n.Status().Seeds, oldLookups.Load()-before)
		}
	})
}
