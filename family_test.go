package peersample

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/policy/netfile"
)

func testAddress6(i int) netip.AddrPort {
	return netip.MustParseAddrPort(fmt.Sprintf("[fd%02x::1]:7946", i))
}

// startDual starts node 0 on a wildcard, with its address in each family.
func (m *memNet) startDual(config Config) *testNode {
	wildcard := netip.MustParseAddrPort("[::]:7946")
	m.setMeddler(func(from, to *netip.AddrPort, _ []byte) bool {
		switch {
		case *to == testAddress(0) || *to == testAddress6(0):
			*to = wildcard
		case *from == wildcard && to.Addr().Is4():
			*from = testAddress(0)
		case *from == wildcard:
			*from = testAddress6(0)
		}
		return true
	})
	config.Advertise = testAddress(0).String()
	return m.start(wildcard, config)
}

func TestANetworkMovesToIPv4AndThenEndsAHaltUnforced(t *testing.T) {
	if testing.Short() {
		t.Skip("needs many nodes")
	}
	inBubble(t, func(t *testing.T, m *memNet) {
		p := newPublisher(t, 1)
		first := p.file(1, 8, 0)
		nodes := []*testNode{m.startDual(Config{NetworkFile: first})}
		for i := 1; i <= 20; i++ {
			nodes = append(nodes, m.start(testAddress(i), Config{NetworkFile: first}))
		}
		for i := 1; i <= 10; i++ {
			m.start(testAddress6(i), Config{NetworkFile: first, Seeds: []string{testAddress6(0).String()}})
		}
		const move = "family = \"ipv4\"\nmoved-min-prefixes = 16\n"
		await(t, 5*time.Minute, "the census advises the move", func() bool {
			return strings.Contains(nodes[0].Census().Advice, `family = "ipv4", min-prefixes = 16 and moved-min-prefixes = 16`)
		})
		if err := nodes[0].Publish(p.sign(t, p.file(2, 24, 0)), PublishOptions{}); !errors.Is(err, ErrFileDoubtful) || !strings.Contains(err.Error(), "only IPv4") {
			t.Fatalf("four fifths of both families: %v", err)
		}
		second := p.sign(t, append(p.file(2, 16, 0), move...))
		wantNoError(t, nodes[0].Publish(second, PublishOptions{}))
		awaitAll(t, nodes, "all serve, and are told to move", func(s Status) bool { return s.Serving && strings.Contains(s.Advice, "has moved") })
		if live := nodes[0].Status().LivePrefixes; live != 30 {
			t.Errorf("under the published file it counts %d prefixes", live)
		}

		closeNode(t, nodes[0].Node)
		nodes[0] = m.startDual(Config{NetworkFile: second})
		for i := 1; i < len(nodes); i++ {
			closeNode(t, nodes[i].Node)
			nodes[i] = m.start(testAddress(i), Config{NetworkFile: second})
		}
		awaitAll(t, nodes, "all count only IPv4", func(s Status) bool { return s.Serving && s.LivePrefixes == 20 })

		for _, n := range nodes[13:] {
			closeNode(t, n.Node)
		}
		nodes = nodes[:13]
		await(t, 5*time.Minute, "the census suggests a lower floor", func() bool { return nodes[0].Census().SuggestedMinPrefixes == 10 })
		awaitAll(t, nodes, "all halt", func(s Status) bool { return !s.Serving })
		cure := func(unmovedFloor int) error {
			text := fmt.Appendf(p.file(3, unmovedFloor, 0), "family = \"ipv4\"\nmoved-min-prefixes = 10\nconfirmed = %q\n", netfile.DateOf(time.Now()))
			return nodes[0].Publish(p.sign(t, text), PublishOptions{})
		}
		if err := cure(10); !errors.Is(err, ErrFileDoubtful) {
			t.Fatalf("a cure that gives the floor of IPv4 to nodes which count both families: %v", err)
		}
		wantNoError(t, cure(16))
		awaitAll(t, nodes, "all serve again", func(s Status) bool { return s.Serving })
	})
}

func TestAnAdvertisedAddressMustBeOfTheFamilyThatCounts(t *testing.T) {
	config := Config{Network: "test", Private: true, Family: "ipv4", Advertise: testAddress6(1).String()}
	if err := config.Validate(); err == nil || !strings.Contains(err.Error(), "only ipv4") {
		t.Errorf("got %v", err)
	}
}

func TestARunningNodeTakesNoLocalFileWithTheFloorOfAnotherFamily(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		n := m.start(testAddress(1), Config{NetworkFile: []byte("min-prefixes = 160\n")})
		err := n.SetNetworkFile([]byte("family = \"ipv4\"\nmin-prefixes = 112\n"), Floors{})
		if floor := n.Status().Floor; floor != 160 || !errors.Is(err, ErrInvalidRequest) || !strings.Contains(err.Error(), "restart") {
			t.Errorf("its floor is %d: %v", floor, err)
		}
	})
}
