package node

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

// stack keeps the connections that a gate admits.
type stack struct {
	gate *peersample.InboundGate
	// open has how each leaves.
	open map[*netip.Addr]func()
}

func newStack(places int, node *peersample.Node) *stack {
	return &stack{peersample.NewInboundGate(places, node), map[*netip.Addr]func(){}}
}

func (s *stack) close(conn *netip.Addr) {
	s.open[conn]()
	delete(s.open, conn)
}

func (s *stack) call(a, b, c int) bool {
	conn := new(netip.AddrFrom4([4]byte{byte(a), byte(b), byte(c), 1}))
	leave, ok := s.gate.Admit(netip.AddrFrom16(conn.As16()), func() { s.close(conn) })
	if ok {
		s.open[conn] = leave
	}
	return ok
}

func (s *stack) held(in string) (count int) {
	for conn := range s.open {
		if netip.MustParsePrefix(in).Contains(*conn) {
			count++
		}
	}
	return count
}

func TestAGateKeepsItsPlacesFullAndEvenAmongPrefixes(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		places := 1 + random.IntN(20)
		s := newStack(places, nil)
		for range 300 {
			held := map[byte]int{}
			for conn := range s.open {
				held[conn.As4()[1]]++
			}
			before, most := len(s.open), slices.Max(slices.AppendSeq([]int{0}, maps.Values(held)))
			prefix := random.IntN(1 + random.IntN(30)) // the first few call the most
			admitted, own := s.call(20, prefix, random.IntN(3)), held[byte(prefix)]
			if due := before < places || own+1 < most; due && !admitted || len(s.open) != min(places, before+1) {
				t.Fatalf("seed %d: %d places had %v, and a call from %d left %d open; admitted: %t", seed, places, held, prefix, len(s.open), admitted)
			}
			for other, had := range held {
				if now := s.held(netip.PrefixFrom(netip.AddrFrom4([4]byte{20, other}), 16).String()); now < had && had < max(most, own+1) {
					t.Fatalf("seed %d: of %v, %d lost a place to %d", seed, held, other, prefix)
				}
			}
			for conn := range s.open {
				if conn.As4()[2] == 0 && random.IntN(10) == 0 {
					s.close(conn)
				}
			}
		}
	}
}

func TestSybilsCannotKeepACallerOutOfTheirOwnPrefixOrTakeItsPlace(t *testing.T) {
	s := newStack(8, nil)
	for i := range 100 {
		if s.call(66, 0, i%3); i == 20 && !s.call(66, 0, 200) {
			t.Fatal("a caller in another subnet was refused")
		}
	}
	for i := range 100 {
		s.call(66, 0, 3+i)
	}
	if s.held("66.0.200.0/24") != 1 {
		t.Error("it lost its place to later callers")
	}
}

func TestAGateCountsACloudOnceUnderItsNodesMap(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		config := harness.Member()
		config.ASMap = upperLoopback
		for node, want := range map[*peersample.Node]int{m.Start(harness.Address(1), config).Node: 7, nil: 0} {
			s := newStack(8, node)
			for i := range 27 {
				if s.call(127, 128+i, 0); i >= 20 {
					s.call(127, i, 0)
				}
			}
			if got := s.held("127.0.0.0/9"); got != want {
				t.Errorf("with a map: %t; homes have %d places beside the cloud, want %d", node != nil, got, want)
			}
		}
	})
}
