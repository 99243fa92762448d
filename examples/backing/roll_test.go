package backing

import (
	"net/netip"
	"testing"

	"github.com/tessellate/peersample"
)

// fleet has one node in each of 20 prefixes, all with the same last byte of address and first byte of ID.
func fleet(host, node byte) (all []peersample.Peer) {
	for i := range byte(20) {
		p := peer(int(i), 0)
		p.Addr, p.ID = netip.AddrPortFrom(netip.AddrFrom4([4]byte{0, i, 0, host}), 1), peersample.ID{node, i}
		all = append(all, p)
	}
	return all
}

func restarted(r *Roll) *Roll {
	next := new(Roll)
	for _, h := range r.Hosts() {
		next.Enter(h)
	}
	return next
}

func areEnough(r *Roll, backers []peersample.Peer) bool {
	var c Count
	r.Add(backers, 16)
	c.Add(backers)
	return c.Enough(r, 16)
}

func TestANodeThatMovesTakesItsOwnPlaceAndNobodyElses(t *testing.T) {
	for name, c := range map[string]struct {
		before [][]peersample.Peer
		after  []peersample.Peer
		enough bool
	}{
		"all move":                 {[][]peersample.Peer{fleet(1, 1)}, fleet(2, 1), true},
		"all have a new ID":        {[][]peersample.Peer{fleet(1, 1)}, fleet(1, 2), true},
		"others are there instead": {[][]peersample.Peer{fleet(1, 1)}, fleet(2, 2), false},
		"one half of two moves":    {[][]peersample.Peer{fleet(1, 1), fleet(2, 2)}, fleet(3, 1), false},
	} {
		r := new(Roll)
		for _, poll := range c.before {
			r.Add(poll, 16)
		}
		if areEnough(restarted(r), c.after) != c.enough || areEnough(r, c.after) != c.enough {
			t.Errorf("%s: want enough to be %t, with a restart and without", name, c.enough)
		}
	}
}

func TestARestartMissesThoseWhoWereStillLeaving(t *testing.T) {
	for polls, enough := range map[int]bool{0: false, leavePolls: false, leavePolls + 1: true} {
		r := new(Roll)
		r.Leave(fleet(2, 2))
		for range polls {
			r.Add(fleet(1, 1), 16)
		}
		if areEnough(restarted(r), fleet(1, 1)) != enough {
			t.Errorf("%d polls after the farewells, want enough to be %t", polls, enough)
		}
	}
}

func TestRestartsDoNotKeepASilentHostOnTheRoll(t *testing.T) {
	r := new(Roll)
	r.Add(fleet(2, 2)[:1], 16)
	for range maxMissed {
		r = restarted(r)
		for range callPolls {
			r.Add(fleet(1, 1), 16)
		}
	}
	if r.size != 20 {
		t.Errorf("the roll has %d hosts", r.size)
	}
}
