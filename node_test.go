package peersample

import (
	"bytes"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/store"
)

func TestRoundsCarrySignedDetails(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		var nodes []*testNode
		for i := range 10 {
			config := member()
			config.ServicePort, config.ServiceKey = uint16(9000+i), bytes.Repeat([]byte{byte(i)}, 55+i)
			nodes = append(nodes, m.start(address(i), config))
		}
		converge(t, nodes)
		round, err := nodes[0].SampleRound(Request{Count: MaxCount, MinDistinct: MinPeers})
		if err != nil || len(round.Peers) != MaxCount || round.Partial || round.Reach < DefaultMinReach {
			t.Fatalf("%d peers, partial %v, reach %v, error %v", len(round.Peers), round.Partial, round.Reach, err)
		}
		distinct := map[Prefix]bool{}
		for _, p := range round.Peers {
			i := int(p.Addr.Addr().As4()[1]) - 1
			distinct[p.Prefix] = true
			if p.ServiceAddr() != netip.AddrPortFrom(p.Addr.Addr(), uint16(9000+i)) || p.Prefix.Range != netip.PrefixFrom(p.Addr.Addr(), 16).Masked() ||
				!bytes.Equal(p.ServiceKey.Bytes(), bytes.Repeat([]byte{byte(i)}, 55+i)) {
				t.Fatalf("node %d came back as %+v", i, p)
			}
		}
		if round.Distinct != len(distinct) {
			t.Errorf("Distinct is %d, and the round has %d prefixes", round.Distinct, len(distinct))
		}
		if _, err := nodes[0].SampleRound(Request{Count: 10, MinDistinct: 10}); !errors.Is(err, ErrTooFewPeers) {
			t.Errorf("10 distinct peers of 9 gave %v", err)
		}
		for _, bad := range []Request{{}, {Count: -1}, {Count: 5_000_000}, {Count: 5, MinDistinct: 6}, {Count: 5, MinDistinct: -1}} {
			if _, err := nodes[0].SampleRound(bad); !errors.Is(err, ErrInvalidRequest) {
				t.Errorf("%+v gave %v", bad, err)
			}
		}
	})
}

// The two outside addresses exist only in the network in memory.
func TestASMapCountsOneSystemOnce(t *testing.T) {
	config := member()
	config.ASMap = "../shared/data/asmap-2025-12-04.dat"
	if _, err := os.Stat(config.ASMap); err != nil {
		t.Skip("the real AS map is not in ../shared/data")
	}
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(9)
		twins := []netip.AddrPort{netip.MustParseAddrPort("1.1.1.1:7946"), netip.MustParseAddrPort("1.0.0.1:7946")}
		for _, addr := range twins {
			m.start(addr, member())
		}
		n := m.start(address(9), config)
		seen := map[netip.AddrPort]bool{}
		await(t, 3*time.Minute, "both hosts of the AS are returned", func() bool {
			round, _ := n.SampleRound(Request{Count: 20})
			for _, p := range round.Peers {
				seen[p.Addr] = true
				if slices.Contains(twins, p.Addr) != (p.Prefix.String() == "AS13335") || round.Distinct > 10 {
					t.Fatalf("%v is in %v, one of %d prefixes", p.Addr, p.Prefix, round.Distinct)
				}
			}
			return seen[twins[0]] && seen[twins[1]]
		})
	})
}

func TestSettledNodeIsQuietAndSaysSo(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		n := m.cluster(12)[3]
		time.Sleep(30 * time.Second)
		before := n.logs.String()
		time.Sleep(2 * time.Minute)
		// In a network too small to have strangers, this one line comes only after a minute.
		const reachable = "others can reach this node"
		after := n.logs.String()
		for line := range strings.Lines(after[len(before):]) {
			if !strings.Contains(line, reachable) {
				t.Errorf("a settled node logged: %s", line)
			}
		}
		if strings.Count(after, reachable) != 1 || strings.Count(after, "serving samples") != 1 || strings.Contains(after, "WARN") {
			t.Errorf("log:\n%s", after)
		}
		s := n.Status()
		if !s.Serving || s.For < 2*time.Minute || s.Address != n.addr || s.Reachability != Reachable || !s.Seated || s.Seeds[0].State != SeedDone {
			t.Errorf("%+v", s)
		}
		wantText(t, s.Advice, "Nothing to do")
	})
}

func TestNotServingNodeSamplesButIsNotSampled(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(10)
		config := member()
		config.NotServing = true
		hidden := m.start(address(10), config)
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

func TestCutOffSurvivesARestartUntilReset(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(24)
		config := member()
		config.StateDir = t.TempDir()
		n := m.start(address(24), config)
		waitReady(t, n.Node, 30*time.Second)
		time.Sleep(30 * time.Second)
		for _, gone := range nodes[11:] {
			closeNode(t, gone.Node)
		}
		cutOff := func() bool { _, err := n.Sample(20); return errors.Is(err, ErrCutOff) }
		await(t, 30*time.Second, "it refuses with cut_off", cutOff)
		wantText(t, n.Status().Advice, "reset-reach")
		if round, err := n.SampleRound(Request{Count: 5, AllowPartial: true}); err != nil || !round.Partial {
			t.Errorf("a partial round gave %+v, %v", round, err)
		}
		synctest.Wait()
		wantText(t, &n.logs, "refusing samples")

		closeNode(t, n.Node)
		n = m.start(address(24), config)
		during(40*time.Second, func() {
			if _, err := n.Sample(20); err == nil {
				t.Fatalf("a restart forgot the usual reach: %+v", n.Status())
			}
		})
		await(t, 0, "it refuses with cut_off", cutOff)
		n.ResetReach()
		waitReady(t, n.Node, 15*time.Second)
	})
}

func TestDowntimeAgesTheUsualReach(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(24)
		config := member()
		config.StateDir = t.TempDir()
		n := m.start(address(24), config)
		waitReady(t, n.Node, 30*time.Second)
		time.Sleep(20 * time.Second)
		for _, gone := range append(nodes[11:], n) {
			closeNode(t, gone.Node)
		}
		// Peers that were still cut off would warn it.
		time.Sleep(30 * time.Second)
		for _, peer := range nodes[:11] {
			peer.ResetReach()
		}
		waitReady(t, m.startSkewed(address(24), config, 24*time.Hour).Node, time.Minute)
	})
}

func TestMemoryIsSavedOnceReadyAndAFailingDiskIsSurvived(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(10)
		config := member()
		config.StateDir = t.TempDir()
		memory := filepath.Join(config.StateDir, "memory")
		saved := func() bool { _, err := os.Stat(memory); return err == nil }

		config.MinPrefixes = 100
		n := m.start(address(10), config)
		time.Sleep(40 * time.Second)
		wantText(t, n.Status().Advice, "min-prefixes")
		if closeNode(t, n.Node); saved() {
			t.Fatal("a node that never served saved its memory")
		}

		config.MinPrefixes = 0
		n = m.start(address(10), config)
		waitReady(t, n.Node, 30*time.Second)
		await(t, time.Second, "the memory is saved", saved)

		obstacle := filepath.Join(config.StateDir, "memory.new")
		if err := errors.Join(os.MkdirAll(filepath.Join(obstacle, "x"), 0o700), os.Remove(memory)); err != nil {
			t.Fatal(err)
		}
		await(t, 2*time.Minute, "two saves fail", func() bool { sample(t, n.Node); return n.Status().Counters.SaveFailures == 2 })
		wantText(t, n.Status().Advice, "cannot be saved")
		if err := os.RemoveAll(obstacle); err != nil {
			t.Fatal(err)
		}
		await(t, store.SlowestSave, "the memory is saved again", func() bool { return saved() && n.Status().DiskError == "" })
		if warnings := strings.Count(n.logs.String(), "cannot save"); warnings != 1 {
			t.Errorf("%d warnings:\n%s", warnings, &n.logs)
		}
	})
}

func TestOldMemoryKeepsItsDateUntilTheNodeServes(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(10)
		config := member()
		config.StateDir = t.TempDir()
		// age runs the node for a while after an hour down, and returns the age of what it leaves.
		var skew time.Duration
		age := func(minPrefixes int) time.Duration {
			skew, config.MinPrefixes = skew+time.Hour, minPrefixes
			n := m.startSkewed(address(10), config, skew)
			time.Sleep(40 * time.Second)
			closeNode(t, n.Node)
			d, err := openDisk(config.StateDir, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			_, age := d.recall(n.network, n.wallClock())
			if err := d.close(); err != nil {
				t.Fatal(err)
			}
			return age.Round(time.Minute)
		}
		if served, refused, again := age(0), age(100), age(0); served != 0 || refused != time.Hour || again != 0 {
			t.Errorf("its memory is %v old after serving, %v after refusing, and %v after serving again", served, refused, again)
		}
	})
}

func TestCopiedKeyIsWarnedOfOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(10)
		first, second := member(), member()
		first.StateDir, second.StateDir = t.TempDir(), t.TempDir()
		n := m.start(address(10), first)
		if err := os.CopyFS(second.StateDir, os.DirFS(first.StateDir)); err != nil {
			t.Fatal(err)
		}
		m.start(address(11), second)
		time.Sleep(2 * time.Minute)
		if strings.Count(n.logs.String(), "another node has this node's key") != 1 {
			t.Errorf("log:\n%s", &n.logs)
		}
	})
}

func TestLoopWakesSoonerUnderFloodAndThenCalmsDown(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		n, flooder := m.start(address(0), member()), m.listen(address(1))
		junk := slices.Repeat([]Packet{{Remote: n.addr, Data: []byte("junk")}}, 20)
		flood := func(span time.Duration) (lost int) {
			for range span / time.Millisecond {
				_, _ = flooder.WriteBatch(junk)
				time.Sleep(time.Millisecond)
			}
			m.mu.Lock()
			defer m.mu.Unlock()
			lost, n.port.overflow = n.port.overflow, 0
			return lost
		}
		early := flood(500 * time.Millisecond)
		log := n.logs.String()
		if lost := flood(2 * time.Second); lost > 0 {
			t.Errorf("%d of 40,000 packets overflowed the socket", lost)
		}
		time.Sleep(time.Second)
		before := n.Status().Counters
		time.Sleep(10 * time.Second)
		if wakeups := n.Status().Counters.Wakeups - before.Wakeups; wakeups > 110 {
			t.Errorf("%d wake-ups in 10 idle seconds", wakeups)
		}
		if dropped := before.Malformed + before.OtherNetwork; dropped != uint64(50_000-early) || n.logs.String() != log {
			t.Errorf("%d packets counted of %d; log:\n%s", dropped, 50_000-early, &n.logs)
		}
	})
}

func TestCloseEndsEveryCall(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		n := m.start(address(0), member())
		var callers sync.WaitGroup
		for range 3 {
			callers.Go(func() {
				if err := n.WaitReady(t.Context()); !errors.Is(err, ErrClosed) {
					t.Errorf("WaitReady gave %v", err)
				}
				closeNode(t, n.Node)
			})
		}
		synctest.Wait()
		closeNode(t, n.Node)
		callers.Wait()
		if _, err := n.Sample(1); !errors.Is(err, ErrClosed) || n.Status().Serving || len(m.ports) != 0 {
			t.Errorf("Sample gave %v, and %d sockets are open", err, len(m.ports))
		}
	})
}

// This test is not parallel, since allocations are counted for the whole process.
func TestRoundAllocatesOnceOrReusesABuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newMemNet(t).cluster(10)[1]
		synctest.Wait()
		if got := testing.AllocsPerRun(100, func() { _, _ = n.Sample(20) }); got != 1 {
			t.Errorf("Sample made %v allocations", got)
		}
		oldKey, _ := NewServiceKey([]byte("left over"))
		buffer := slices.Repeat([]Peer{{Prefix: Prefix{AS: 1}, ServicePort: 1, ServiceKey: oldKey}}, 20)
		if got := testing.AllocsPerRun(100, func() { _, _ = n.SampleInto(buffer[:0], Request{Count: 20}) }); got != 0 {
			t.Errorf("SampleInto made %v allocations", got)
		}
		for _, p := range buffer {
			if !p.Addr.IsValid() || p.Prefix.AS != 0 || p.ServiceAddr().IsValid() || p.ServiceKey != (ServiceKey{}) {
				t.Fatalf("the old round shows in %+v", p)
			}
		}
	})
}
