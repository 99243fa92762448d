package testbed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/check/measure"
	"github.com/tessellate/peersample/lab/plan"
)

// site is a host with its uplink open, and the connections of its nodes.
type site struct {
	*host
	nodes []*conn
}

func newSites(t *testing.T, hosts int, now *time.Duration) []site {
	return newSitesWith(t, hosts, now, 2*gatherUnit, false)
}

func newSitesWith(t *testing.T, hosts int, now *time.Duration, gather time.Duration, relay bool) (sites []site) {
	p, addrs := planOf(fmt.Sprintf("nodes = %d\nchurn = 0\nlinks = {loss = 0, poor = 0}", max(20, hosts)), hosts), Loopback(hosts)
	pl := must(placeNodes(p, addrs))
	for i, base := range addrs {
		file, sizes, err := writeRoutes(p, addrs, pl.places)
		if err != nil {
			t.Fatal(err)
		}
		h := &host{Config: Config{Hosts: addrs, Index: i, Bind: base.Addr(), Gather: gather, Relay: relay}, plan: p, placement: pl, local: base}
		h.Host, h.routes, h.shared[routesFile] = i, must(openRoutes(file, sizes)), file
		h.shared[tapsFile] = must(newMemory("taps", pl.ports[i]*sizeOf[tap]()))
		h.taps = must(mapMemory[tap](h.shared[tapsFile], 0, pl.ports[i]))
		h.uplink = must(h.openUplink())
		t.Cleanup(h.close)
		sites = append(sites, site{host: h})
	}
	for i, n := range p.Nodes {
		s := &sites[n.Host]
		s.nodes = append(s.nodes, s.connect(t, i, &n, now))
	}
	return sites
}

func (s *site) connect(t *testing.T, index int, n *plan.Node, now *time.Duration) *conn {
	spec := &nodeSpec{Gather: true, Stations: []station{{uint32(index), n.Addr, n.Link, nil}}}
	port := int(s.placement.places[index].port)
	s.taps[port].setTenant(tenant{uint32(index), 1})
	carrier := must(listen(s.socket(port), s.header(), maxDatagram))
	t.Cleanup(func() { _ = carrier.socket.Close() })
	return newConn(spec, func() time.Duration { return *now }, carrier, s.routes, &s.taps[port])
}

// wait steps the uplink for as long as it may gather.
func (s *site) wait(now time.Duration) {
	for range s.Gather / uplinkTick {
		s.uplink.step(now)
	}
}

func TestGatheredPacketsArriveWholeInFewDatagrams(t *testing.T) {
	for packets, datagrams := range map[int]int{1: 1, 10: 1, 11: 2, 21: 3} { // ten fit in one
		var now time.Duration
		sites := newSites(t, 2, &now)
		from, to := sites[0], sites[1]
		for i := range packets {
			from.nodes[i%3].write(to.nodes[i%2].station.Addr, slices.Repeat([]byte{byte(1 + i)}, 100))
		}
		from.wait(now)
		left := int(from.uplink.datagrams.Load())
		to.uplink.step(now)
		now += time.Second
		got := 0
		for i, node := range to.nodes {
			for _, p := range node.readAll() {
				got++
				if n := int(p.Data[0] - 1); n%2 != i || p.Remote != from.nodes[n%3].station.Addr.AddrPort() || !slices.Equal(p.Data, slices.Repeat(p.Data[:1], 100)) {
					t.Errorf("node %d got %v", i, p)
				}
			}
		}
		if got != packets || left != datagrams {
			t.Errorf("%d packets of %d came, in %d datagrams, want %d", got, packets, left, datagrams)
		}
		if sent, received := from.describe(0).Health.Links[1].Sent, to.describe(0).Health.Links[0].Received; int(sent) != packets || received != sent {
			t.Errorf("of %d packets, %d were counted out and %d in", packets, sent, received)
		}
	}
}

func TestOnlyADatagramThatWasHeldUpIsLate(t *testing.T) {
	var now time.Duration
	sites := newSites(t, 2, &now)
	from, to := sites[0], sites[1]
	for late, held := range []time.Duration{0, time.Second + measure.Late} {
		from.nodes[0].write(to.nodes[0].station.Addr, []byte("hello"))
		now += held
		from.wait(now)
		to.uplink.step(now)
		now += time.Second + measure.Late // a node that is slow to look is not the network's fault
		to.nodes[0].readAll()
		if got := to.describe(0).Health.Late; got != uint64(late) {
			t.Errorf("%d are late, want %d", got, late)
		}
	}
}

func TestGreetingsShowWhoIsMissing(t *testing.T) {
	sites := newSites(t, 4, new(time.Duration))
	for tick := range greetTicks + sites[0].uplink.period {
		for _, s := range sites[:3] {
			s.uplink.greet(tick)
			s.uplink.step(0)
		}
	}
	if heard := sites[0].uplink.heard.Load(); heard != 2 {
		t.Errorf("heard from %d hosts, of 2 that greet", heard)
	}
}
