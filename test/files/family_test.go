package files

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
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

func TestANetworkChangesToIPv4AndThenEndsAHaltUnforced(t *testing.T) {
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
		harness.Await(t, 5*time.Minute, "the census advises the change", func() bool {
			return strings.Contains(nodes[0].Census().Advice, "next-family=ipv4 next-min-prefixes=16")
		})
		if err := nodes[0].Publish(p.Sign(t, p.File(2, 24, 0)), peersample.PublishOptions{}); !errors.Is(err, peersample.ErrFileDoubtful) || !strings.Contains(err.Error(), "only IPv4") {
			t.Fatalf("four fifths of both families: %v", err)
		}
		date := time.Now().Add(time.Minute)
		second := p.Sign(t, fmt.Appendf(p.File(2, 8, 0), "next-date = %q\nnext-family = 'ipv4'\nnext-min-prefixes = 16\n", netfile.DateOf(date)))
		harness.WantNoError(t, nodes[0].Publish(second, peersample.PublishOptions{}))
		for _, n := range nodes {
			harness.WantNoError(t, n.SetNetworkFile(second, peersample.Floors{}))
		}
		time.Sleep(time.Until(date) - time.Second)
		if live := nodes[0].Status().LivePrefixes; live != 30 {
			t.Errorf("before the date it counts %d prefixes", live)
		}
		time.Sleep(2 * time.Second)
		harness.AwaitAll(t, nodes, "all count only IPv4", func(s peersample.Status) bool { return s.Serving && s.LivePrefixes == 20 })

		for _, n := range nodes[13:] {
			harness.CloseNode(t, n.Node)
		}
		nodes = nodes[:13]
		harness.Await(t, 5*time.Minute, "the census suggests a lower floor", func() bool { return nodes[0].Census().SuggestedMinPrefixes == 10 })
		harness.AwaitAll(t, nodes, "all halt", func(s peersample.Status) bool { return !s.Serving })
		cure := fmt.Appendf(p.File(3, 10, 0), "family = 'ipv4'\nshrunk-at = 3\nconfirmed = %q\n", netfile.DateOf(time.Now()))
		harness.WantNoError(t, nodes[0].Publish(p.Sign(t, cure), peersample.PublishOptions{}))
		harness.AwaitAll(t, nodes, "all serve again", func(s peersample.Status) bool { return s.Serving })
	})
}

func TestAnAdvertisedAddressMustBeOfTheFamilyThatCounts(t *testing.T) {
	config := peersample.Config{Network: "test", Private: true, Family: "ipv4", Advertise: testAddress6(1).String()}
	if err := config.Validate(); err == nil || !strings.Contains(err.Error(), "only ipv4") {
		t.Errorf("got %v", err)
	}
}

func TestARunningNodeTakesNoLocalFileWithTheFloorOfAnotherUnit(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		const lan = "private = true\nipv4-prefix = 32\n"
		n := m.Start(harness.Address(1), peersample.Config{NetworkFile: []byte(lan + "min-prefixes = 160\n")})
		for _, unit := range []string{lan + "family = 'ipv4'\n", "private = true\nipv4-prefix = 16\n", "private = true\n", lan + "ipv6-prefix = 64\n", lan + "asmap = 'a.map'\n"} {
			err := n.SetNetworkFile([]byte(unit+"min-prefixes = 9\n"), peersample.Floors{})
			if floor := n.Status().Floor; floor != 160 || !errors.Is(err, peersample.ErrInvalidRequest) || !strings.Contains(err.Error(), "restart") {
				t.Errorf("after %q its floor is %d: %v", unit, floor, err)
			}
		}
		apply, err := n.PrepareReload(peersample.Config{NetworkFile: []byte("private = true\nmin-prefixes = 9\n")})
		harness.WantNoError(t, err)
		harness.WantText(t, apply(), "needs a restart")
	})
}
