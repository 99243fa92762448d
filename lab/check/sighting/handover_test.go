package sighting

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
)

// One host is gone, and another's port belongs to a different run.
func TestAHandoverLosesAndInventsNoSighting(t *testing.T) {
	t.Run("one row", func(t *testing.T) { testHandover(t, 12, 12, 3, 8) })
	// Each pair of these has a live corner.
	t.Run("a square", func(t *testing.T) { testHandover(t, 16, 4, 5, 6) })
	t.Run("a short last row", func(t *testing.T) { testHandover(t, 23, 5, 20, 22) })
}

func testHandover(t *testing.T, hosts, width, gone, stranger int) {
	const nodes, seconds = 700, 50
	for seed := range uint64(5) {
		random, layout := rand.New(rand.NewPCG(seed, 2)), Layout{Run: "ours", Width: width, Seconds: seconds}
		for range nodes {
			layout.HostOf = append(layout.HostOf, random.IntN(hosts))
		}
		var listeners []net.Listener
		for range hosts {
			l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			if err != nil {
				t.Fatal(err)
			}
			listeners, layout.Hosts = append(listeners, l), append(layout.Hosts, netip.MustParseAddrPort(l.Addr().String()))
		}
		_ = listeners[gone].Close()
		other := layout
		other.Run = "theirs"
		t.Cleanup(Receive(listeners[stranger], other).Close)

		before, after, reports := make(Set, seconds), make(Set, seconds), make([][]byte, hosts)
		var swaps sync.WaitGroup
		for layout.Self = range hosts {
			if self := layout.Self; self != gone && self != stranger {
				seen := make(Set, seconds)
				for range 2000 {
					sec, node, one := random.IntN(seconds), random.IntN(nodes), make([]uint64, nodes/64+1)
					one[node/64] = 1 << (node % 64)
					seen.Union(sec, one)
					before.Union(sec, one)
				}
				h := Receive(listeners[self], layout)
				swaps.Go(func() { reports[self] = h.Swap(t.Context(), seen.Encode(nodes)) })
			}
		}
		swaps.Wait()
		for host, report := range reports {
			held := make(Set, seconds)
			if held.Decode(report, nodes) != nil || after.Decode(report, nodes) != nil {
				t.Fatalf("seed %d: the report of host %d is damaged", seed, host)
			}
			held.Each(func(_, node int) {
				if home := layout.HostOf[node]; home != host && home != gone && home != stranger {
					t.Fatalf("seed %d: host %d kept a sighting for host %d", seed, host, home)
				}
			})
		}
		if !bytes.Equal(before.Encode(nodes), after.Encode(nodes)) {
			t.Errorf("seed %d: the hosts report other sightings than they made", seed)
		}
	}
}

// A host's part grows by a few kilobytes for each other host whose sightings it must keep.
func TestFewSightingsOfAThousandHostsStayAway(t *testing.T) {
	const hosts, lost = 1000, 5
	for seed := range uint64(5) {
		layout, gone := Layout{Hosts: make([]netip.AddrPort, hosts), Width: 32}, [hosts]bool{}
		for _, host := range rand.New(rand.NewPCG(seed, 3)).Perm(hosts)[:lost] {
			gone[host] = true
		}
		var keeps [hosts]int
		for to := range hosts {
			var kept [hosts]bool
			for from := range hosts {
				layout.Self = from
				for leg := range legs {
					if next := layout.next(leg, to); !gone[next] {
						layout.Self = next
					}
				}
				if at := layout.Self; at != to && !gone[from] && !kept[at] {
					kept[at] = true
					keeps[at]++
				}
			}
		}
		if most := slices.Max(keeps[:]); most > 2*lost {
			t.Errorf("seed %d: a host keeps the sightings of %d others", seed, most)
		} else {
			t.Log(most)
		}
	}
}
