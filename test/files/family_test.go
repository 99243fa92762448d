package files

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/test/harness"
)

func testAddress6(i int) netip.AddrPort {
	return netip.MustParseAddrPort(fmt.Sprintf("[fd%02x::1]:7946", i))
}

// startDual starts node 0 on a wildcard, with its address in each family.
func startDual(m *harness.Network, config peersample.Config) *harness.Node {
	wildcard := netip.MustParseAddrPort("[::]:7946")
	m.SetMeddler(func(from, to *netip.AddrPort, _ []byte) bool {
		switch {
		case *to == harness.Address(0) || *to == testAddress6(0):
			*to = wildcard
		case *from == wildcard && to.Addr().Is4():
			*from = harness.Address(0)
		case *from == wildcard:
			*from = testAddress6(0)
		}
		return true
	})
	config.Advertise = harness.Address(0).String()
	return m.Start(wildcard, config)
}

func TestANetworkMovesToIPv4AndThenEndsAHaltUnforced(t *testing.T) {
	if testing.Short() {
		t.Skip("needs many nodes")
	}
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		p := harness.NewPublisher(t, 1)
		first := p.File(1, 8, 0)
		nodes := []*harness.Node{startDual(m, peersample.Config{NetworkFile: first})}
		for i := 1; i <= 20; i++ {
			nodes = append(nodes, m.Start(harness.Address(i), peersample.Config{NetworkFile: first}))
		}
		for i := 1; i <= 10; i++ {
			m.Start(testAddress6(i), peersample.Config{NetworkFile: first, Seeds: []string{testAddress6(0).String()}})
		}
		const move = "family = \"ipv4\"\nmoved-min-prefixes = 16\n"
		harness.Await(t, 5*time.Minute, "the census advises the move", func() bool {
			return strings.Contains(nodes[0].Census().Advice, `family = "ipv4", min-prefixes = 16 and moved-min-prefixes = 16`)
		})
		if err := nodes[0].Publish(p.Sign(t, p.File(2, 24, 0)), peersample.PublishOptions{}); !errors.Is(err, peersample.ErrFileDoubtful) || !strings.Contains(err.Error(), "only IPv4") {
			t.Fatalf("four fifths of both families: %v", err)
		}
		second := p.Sign(t, append(p.File(2, 16, 0), move...))
		harness.WantNoError(t, nodes[0].Publish(second, peersample.PublishOptions{}))
		harness.AwaitAll(t, nodes, "all serve, and are told to move", func(s peersample.Status) bool { return s.Serving && strings.Contains(s.Advice, "has moved") })
		if live := nodes[0].Status().LivePrefixes; live != 30 {
			t.Errorf("under the published file it counts %d prefixes", live)
		}

		harness.CloseNode(t, nodes[0].Node)
		nodes[0] = startDual(m, peersample.Config{NetworkFile: second})
		for i := 1; i < len(nodes); i++ {
			harness.CloseNode(t, nodes[i].Node)
			nodes[i] = m.Start(harness.Address(i), peersample.Config{NetworkFile: second})
		}
		harness.AwaitAll(t, nodes, "all count only IPv4", func(s peersample.Status) bool { return s.Serving && s.LivePrefixes == 20 })

		for _, n := range nodes[13:] {
			harness.CloseNode(t, n.Node)
		}
		nodes = nodes[:13]
		harness.Await(t, 5*time.Minute, "the census suggests a lower floor", func() bool { return nodes[0].Census().SuggestedMinPrefixes == 10 })
		harness.AwaitAll(t, nodes, "all halt", func(s peersample.Status) bool { return !s.Serving })
		cure := func(unmovedFloor int) error {
			text := fmt.Appendf(p.File(3, unmovedFloor, 0), "family = \"ipv4\"\nmoved-min-prefixes = 10\nconfirmed = %q\n", netfile.DateOf(time.Now()))
			return nodes[0].Publish(p.Sign(t, text), peersample.PublishOptions{})
		}
		if err := cure(10); !errors.Is(err, peersample.ErrFileDoubtful) {
			t.Fatalf("a cure that gives the floor of IPv4 to nodes which count both families: %v", err)
		}
		harness.WantNoError(t, cure(16))
		harness.AwaitAll(t, nodes, "all serve again", func(s peersample.Status) bool { return s.Serving })
	})
}

func TestAnAdvertisedAddressMustBeOfTheFamilyThatCounts(t *testing.T) {
	config := peersample.Config{Network: "test", Private: true, Family: "ipv4", Advertise: testAddress6(1).String()}
	if err := config.Validate(); err == nil || !strings.Contains(err.Error(), "only ipv4") {
		t.Errorf("got %v", err)
	}
}

func TestARunningNodeTakesNoLocalFileWithTheFloorOfAnotherFamily(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Start(harness.Address(1), peersample.Config{NetworkFile: []byte("min-prefixes = 160\n"), ASMapSHA256: "none"})
		err := n.SetNetworkFile([]byte("family = \"ipv4\"\nmin-prefixes = 112\n"), peersample.Floors{})
		if floor := n.Status().Floor; floor != 160 || !errors.Is(err, peersample.ErrInvalidRequest) || !strings.Contains(err.Error(), "restart") {
			t.Errorf("its floor is %d: %v", floor, err)
		}
	})
}
