package testbed

import (
	"slices"
	"testing"
	"time"
)

func TestEveryPathHasTwoHops(t *testing.T) {
	for _, hosts := range []int{1, 2, 3, 5, 7, 20, 99, 100, 101, 1000} {
		g := newGrid(hosts, true)
		for from := range hosts {
			neighbours := g.neighbours(from)
			if len(neighbours) > 2*(g.width-1) {
				t.Fatalf("host %d of %d has %d neighbours", from, hosts, len(neighbours))
			}
			for to := range hosts {
				if to == from {
					continue
				}
				via := g.next(from, to)
				if !slices.Contains(neighbours, via) || via != to && g.next(via, to) != to {
					t.Fatalf("of %d hosts, %d does not reach %d through %d", hosts, from, to, via)
				}
			}
		}
	}
}

func TestRelayedPacketsArriveOnceAndEveryHopIsCounted(t *testing.T) {
	var now time.Duration
	sites := newSitesWith(t, 7, &now, 2*gatherUnit, true)
	var nodes []*conn
	for _, s := range sites {
		nodes = append(nodes, s.nodes...)
	}
	for i, from := range nodes {
		for j, to := range nodes {
			from.write(to.station.Addr, []byte{1, byte(i), byte(j)})
		}
	}
	for range 3 * gatherUnit / uplinkTick { // two hops and the delivery
		for _, s := range sites {
			s.uplink.step(now)
		}
	}
	now += time.Second
	for j, to := range nodes {
		packets, senders := to.readAll(), map[byte]bool{}
		for _, p := range packets {
			if int(p.Data[2]) == j && p.Remote == nodes[p.Data[1]].station.Addr.AddrPort() {
				senders[p.Data[1]] = true
			}
		}
		if len(packets) != len(nodes) || len(senders) != len(nodes) {
			t.Errorf("node %d got %d packets from %d of %d nodes", j, len(packets), len(senders), len(nodes))
		}
	}
	for from, s := range sites {
		for to, link := range s.describe(0).Health.Links {
			received := sites[to].describe(0).Health.Links[from].Received
			if link.Sent != received || (link.Sent > 0) != slices.Contains(s.uplink.neighbours, to) {
				t.Errorf("host %d sent %d letters to host %d, which got %d", from, link.Sent, to, received)
			}
		}
	}
}

// Of nine hosts, 1 and 3 are the corners between 0 and 4.
func TestLettersGoRoundFailedHostsAndReturnToThem(t *testing.T) {
	// A longer outage would cost nodes on other hosts their proof that enough prefixes answer.
	const noticeWithin = 2500 * time.Millisecond
	var now time.Duration
	sites := newSitesWith(t, 9, &now, 2*gatherUnit, true)
	from, to := sites[0].nodes[0], sites[4].nodes[0]
	for _, phase := range []struct {
		failed []int
		via    int
	}{{nil, 1}, {[]int{1}, 3}, {[]int{1, 3}, 4}, {[]int{3}, 1}} {
		run := func(ticks int) {
			for tick := range ticks {
				for i, s := range sites {
					if !slices.Contains(phase.failed, i) {
						s.turnUplink(tick, now)
					}
				}
			}
		}
		run(int(noticeWithin / uplinkTick))
		link := &sites[0].routes.links[phase.via].sent
		before := link.Load()
		from.write(to.station.Addr, []byte("hello"))
		run(int(4 * gatherUnit / uplinkTick))
		now += time.Second
		if got, sent := len(to.readAll()), link.Load()-before; got != 1 || sent != 1 {
			t.Errorf("without hosts %v, %d packets came and %d went to host %d, want 1 each", phase.failed, got, sent, phase.via)
		}
	}
}
