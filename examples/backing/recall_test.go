package backing

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/tessellate/peersample"
)

func sightingsOf(draws int, peers []peersample.Peer) (all []peersample.Sighting) {
	for _, p := range peers {
		all = append(all, peersample.Sighting{Addr: sighting(p.Addr.Addr()), Draws: draws})
	}
	return all
}

func TestAProgramThatStartsInASplitMissesThoseThatItsDaemonDrew(t *testing.T) {
	ipv6 := func(host, node byte) []peersample.Peer {
		all := fleet(host, node)
		for i := range all {
			ip := netip.AddrFrom16([16]byte{0: 0x20, 1: byte(i), 7: host, 15: 1})
			all[i].Addr, all[i].Prefix.Range = netip.AddrPortFrom(ip, 1), netip.PrefixFrom(ip, 28).Masked()
		}
		return all
	}
	for _, family := range []func(host, node byte) []peersample.Peer{fleet, ipv6} {
		own, other := family(1, 1), family(2, 2)
		for name, c := range map[string]struct {
			// later are the other half's draws in each later census.
			later  []int
			votes  []peersample.Peer
			enough bool
		}{
			"a draw from before shows late": {[]int{10, 10}, nil, false},
			"they stay away":                {[]int{9, 9}, nil, false},
			"the census forgets them":       {[]int{4, 0, 0}, nil, false},
			"they are drawn again":          {[]int{7, 8}, nil, true},
			"they vote for another too":     {nil, other, false},
		} {
			r := new(Roll)
			r.Recall(append(sightingsOf(9, own), sightingsOf(9, other)...))
			for _, draws := range c.later {
				r.Recall(sightingsOf(draws, other))
				for range settlePolls + 1 {
					r.Add(own, 16)
				}
			}
			if r.Add(c.votes, 16); areEnough(r, own) != c.enough {
				t.Errorf("%s: want enough to be %t", name, c.enough)
			}
			if !areEnough(r, append(other, own...)) || r.Recalled() > 0 {
				t.Errorf("%s: all together are not enough, or %d are missed", name, r.Recalled())
			}
		}
	}
}

func TestRecalledHostsDelayAChoiceOnlyUntilTheyAreHeard(t *testing.T) {
	for _, size := range [][2]int{{24, 2}, {110, 4}, {20, 50}, {5000, 10}} {
		n := &network{prefixes: size[0], hosts: size[1], random: rand.New(rand.NewPCG(1, 0))}
		var drawn []peersample.Sighting
		for i := range min(size[0]*size[1], 6000) {
			prefix := i % size[0]
			drawn = append(drawn, peersample.Sighting{Addr: netip.AddrFrom4([4]byte{byte(prefix >> 8), byte(prefix), 0, byte(i / size[0])}), Draws: 1})
		}
		n.roll.Recall(drawn)
		polls := n.backs(everyone, false, callPolls)
		if t.Logf("%v: enough after %d s", size, polls/4); polls == 0 {
			t.Errorf("%v: not enough in two minutes", size)
		}
	}
}
