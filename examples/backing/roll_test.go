package backing

import (
	"net/netip"
	"slices"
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
	for calls, enough := range map[int]bool{0: false, maxMissed: false, maxMissed + 1: true} {
		r := new(Roll)
		r.Leave(fleet(2, 2))
		if pass(r, calls, fleet(1, 1)); areEnough(restarted(r), fleet(1, 1)) != enough {
			t.Errorf("%d calls after the farewells, want enough to be %t", calls, enough)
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

// pass has some vote for so many calls, under a floor that lets the calls end.
func pass(r *Roll, calls int, voters ...[]peersample.Peer) {
	for range calls * callPolls {
		r.Add(slices.Concat(voters...), 1)
	}
}

// Of three hosts in each prefix, two fall silent.
func TestASilentHostGivesItsPlaceOnlyToANewcomerWhoStays(t *testing.T) {
	stay, next, last := fleet(1, 1), fleet(4, 4), fleet(5, 5)
	for name, c := range map[string]struct {
		then   func(r *Roll)
		voters []peersample.Peer
		missed int
	}{
		"nobody comes":       {func(*Roll) {}, stay, 2},
		"one comes":          {func(*Roll) {}, slices.Concat(stay, next), 1},
		"two come":           {func(*Roll) {}, slices.Concat(stay, next, last), 0},
		"one moves":          {func(*Roll) {}, fleet(9, 1), 2},
		"one comes and goes": {func(r *Roll) { r.Add(next, 1); r.Leave(next) }, stay, 2},
		"one goes and comes": {func(r *Roll) { r.Leave(stay); pass(r, 1, []peersample.Peer{peer(99, 0)}) }, append(fleet(1, 1), peer(99, 0)), 2},
		"all restart":        {func(r *Roll) { *r = *restarted(r) }, stay, 2},
		"one comes, and all leave and restart": {
			func(r *Roll) { r.Add(next, 1); r.Leave(slices.Concat(stay, next)); *r = *restarted(r) }, slices.Concat(stay, next), 1,
		},
	} {
		r := new(Roll)
		r.Add(slices.Concat(fleet(2, 2), fleet(3, 3), stay), 1)
		r.Add(slices.Concat(fleet(2, 2), fleet(3, 3)), 1)
		c.then(r)
		if pass(r, 2*maxMissed, c.voters); r.size != len(c.voters)+20*c.missed {
			t.Errorf("%s: %d vote, and the roll has %d", name, len(c.voters), r.size)
		}
	}
}

func TestAFullRollDropsDeadPrefixesBeforeItThinsLiveOnes(t *testing.T) {
	r, live := new(Roll), slices.Concat(fleet(1, 1), fleet(2, 2))
	for i := range 2 * MaxRoll {
		if r.Add([]peersample.Peer{peer(100+i, 0)}, 1); i%(MaxRoll/2) == 0 {
			pass(r, maxMissed+1, live)
		}
	}
	if r.size != MaxRoll || areEnough(r, fleet(1, 1)) {
		t.Errorf("the roll has %d hosts, and has lost the other half", r.size)
	}
}

func inAS(first uint32, peers []peersample.Peer) []peersample.Peer {
	for i := range peers {
		peers[i].Prefix.AS = first + uint32(i)
	}
	return peers
}

func TestAChangeOfTheMapLeavesEachHostOnTheRollOnce(t *testing.T) {
	for name, c := range map[string]struct{ before, after []peersample.Peer }{
		"a map comes": {slices.Concat(fleet(1, 1), fleet(2, 2)), slices.Concat(inAS(1, fleet(1, 1)), inAS(1, fleet(2, 2)))},
		"a map goes":  {slices.Concat(inAS(1, fleet(1, 1)), inAS(1, fleet(2, 2))), slices.Concat(fleet(1, 1), fleet(2, 2))},
	} {
		for _, inSplit := range []bool{false, true} {
			r := new(Roll)
			if r.Add(c.before, 16); !inSplit {
				r.Add(c.after, 16)
			}
			if areEnough(r, c.after[:20]) || !areEnough(r, c.after) || r.size != 40 {
				t.Errorf("%s, in the split (%t): half is enough, all are not, or the roll has %d", name, inSplit, r.size)
			}
		}
	}
}

func TestHostsOfOneRangeThatAMapPartsStayApart(t *testing.T) {
	r := new(Roll)
	r.Add(slices.Concat(fleet(1, 1), fleet(2, 2)), 16)
	for range 3 {
		r.Add(inAS(1, fleet(1, 1)), 16)
		if r.Add(inAS(100, fleet(2, 2)), 16); len(r.hosts) != 40 || r.size != 40 {
			t.Fatalf("the roll has %d hosts in %d prefixes", r.size, len(r.hosts))
		}
	}
}
