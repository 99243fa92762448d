package asmap

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
)

// These tests put a node's memory on the real map. An attacker wins every draw in which it is asked.

// internet is the IPv4 part of the real map.
type internet struct {
	*Map
	random *rand.Rand
	// routes has the first host of each route, and spans a host in each /16 of each AS.
	routes []prefix.Host
	spans  map[uint32][]prefix.Host
}

var plain prefix.Rules

func realInternet(t *testing.T) *internet {
	n := &internet{Map: realMap(t), random: rand.New(rand.NewPCG(1, 2)), spans: map[uint32][]prefix.Host{}}
	for route, as := range n.Routes() {
		first := prefix.From(netip.AddrPortFrom(route.Addr(), 1))
		if !first.Is4() {
			continue
		}
		n.routes = append(n.routes, first)
		for i := range uint32(1) << max(0, 16-route.Bits()) {
			h, span := prefix.V4(uint32(first.Lo)+i<<16, 2), n.spans[as]
			if len(span) == 0 || plain.Of(span[len(span)-1]) != plain.Of(h) {
				n.spans[as] = append(span, h)
			}
		}
	}
	return n
}

// place returns hosts in so many /16s: in random routes, which are mostly small, or else at random addresses.
func (n *internet) place(prefixes int, inRoutes bool) (hosts []prefix.Host) {
	for used := map[prefix.Key]bool{}; len(hosts) < prefixes; {
		h := prefix.V4(n.random.Uint32(), 1)
		if inRoutes {
			h = n.routes[n.random.IntN(len(n.routes))]
		}
		if n.Lookup(h.Addr()) != 0 && !used[plain.Of(h)] {
			hosts, used[plain.Of(h)] = append(hosts, h), true
		}
	}
	return hosts
}

func (n *internet) remember(floor int, lists ...[]prefix.Host) *memory.Memory {
	m := memory.New(memory.Capacity, n.random)
	m.UseMap(n.Lookup, quota.Cap(float64(floor)))
	for _, h := range slices.Concat(lists...) {
		m.Vouch(plain.Of(h), h)
	}
	return m
}

// count returns the floor that is four fifths of what some hosts count for under it, and that count.
func (n *internet) count(hosts []prefix.Host) (floor int, count float64) {
	m := n.remember(len(hosts), hosts)
	for before := -1; before != floor; m.UseMap(n.Lookup, quota.Cap(float64(floor))) {
		before, floor = floor, reach.RightFloor(int(math.Round(m.Population())))
	}
	return floor, m.Population()
}

// shareOf returns the share of draws that an attacker gets who came first, in every /16 of an AS.
func (n *internet) shareOf(as uint32, floor int, honest []prefix.Host) float64 {
	m := n.remember(floor, n.spans[as], honest)
	var sum float64
	var places [memory.Places]prefix.Host
	for cell := range len(n.spans[as]) {
		// This finds the highest lot under which it is asked.
		var lot uint64
		for bit := uint64(1) << 63; bit >= 1<<44; bit >>= 1 {
			if _, hosts := m.Draw(memory.Cell(cell), lot|bit, places[:0]); len(hosts) > 0 && hosts[0] == n.spans[as][cell] {
				lot |= bit
			}
		}
		sum += float64(lot) / math.MaxUint64
	}
	return sum / m.Population()
}

func TestOnTheRealMapNoASGetsOver4PercentAndATenthOfTheRangesNotOver12(t *testing.T) {
	const networks = 20
	n := realInternet(t)
	bySize := slices.Sorted(maps.Keys(n.spans))
	slices.SortStableFunc(bySize, func(a, b uint32) int { return len(n.spans[b]) - len(n.spans[a]) })
	for _, inRoutes := range []bool{true, false} {
		for _, size := range []int{40, 200, 1000} {
			var counted, tenth, worst float64
			for range networks {
				honest := n.place(size, inRoutes)
				floor, count := n.count(honest)
				// Each of the attacker's /16s has an AS to itself.
				counted, tenth = counted+count/networks, tenth+float64(size)/(float64(size)+9*count)/networks
				ases := []uint32{16509, n.Lookup(honest[0].Addr())}
				for rank := 1; rank < len(bySize); rank *= 3 {
					ases = append(ases, bySize[n.random.IntN(rank)])
				}
				for _, as := range ases {
					worst = max(worst, n.shareOf(as, floor, honest))
				}
			}
			figures := fmt.Sprintf("%d /16s, in routes %v: they count for %.1f, a tenth gets %.1f%%, and the worst AS %.2f%%", size, inRoutes, counted, 100*tenth, 100*worst)
			if t.Log(figures); tenth > 0.12 || worst > 0.04 || worst < 0.015 {
				t.Fail()
			}
		}
	}
}

// A node needs eight others.
func TestOnTheRealMapTwelveNodesAtHostingProvidersCanServe(t *testing.T) {
	n := realInternet(t)
	for range 1000 {
		if others := n.place(11, true); n.remember(8, others).Population() < 8 {
			t.Fatalf("%v count for under eight", others)
		}
	}
}

// No release has counted more than one for each of these /16s.
func TestOnTheRealMapANetworkAtHostingProvidersMeetsAnyEarlierRightFloor(t *testing.T) {
	n := realInternet(t)
	for _, size := range []int{40, 200, 1000} {
		for range 100 {
			floor := reach.RightFloor(size)
			if count := n.remember(floor, n.place(size, true)).Population(); count < float64(floor) {
				t.Fatalf("%d /16s count for %.1f", size, count)
			}
		}
	}
}
