package learn

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestListIsTakenWholeForAFewPings(t *testing.T) {
	r, list := newRig(t), hosts(0, 300, 0)
	r.readNoSector()
	state := r.tell(list)
	if state != SeedDone || r.known(list) != len(list) || len(r.pinged) > 2*mostPings {
		t.Errorf("it ends %v, knowing %d hosts after %d pings", state, r.known(list), len(r.pinged))
	}
}

// Whatever a dead host would add, and however often it is named.
func TestNoHearsayEntersWithoutAnAnswer(t *testing.T) {
	r := newRig(t)
	r.answers = func(h prefix.Host) bool { return isLive(h) || h == host(firstGhost-1, 0) }
	dead := hosts(firstGhost, 20, 0)
	// Prefixes 0 to 19 are full, and 20 to 39 have room.
	for subnet := range memory.Places {
		r.prove(hosts(0, 20, subnet))
	}
	r.prove(hosts(20, 20, 0))
	for subnet := memory.Places; subnet < 3*memory.Places; subnet++ {
		dead = append(dead, hosts(0, 40, subnet)...)
	}
	for range 5 {
		r.tell(slices.Concat(hosts(0, 20, 0), dead))
	}
	if r.known(dead) > 0 || r.x.Counters.RejectedReplies == 0 {
		t.Errorf("it holds %d dead hosts, and has rejected %d lists", r.known(dead), r.x.Counters.RejectedReplies)
	}
}

func TestAuditForgivesOneSilenceAndNoMore(t *testing.T) {
	for silences, want := range []SeedState{SeedDone, SeedDone, SeedUnreliable} {
		r := newRig(t)
		r.answers = func(h prefix.Host) bool { return !slices.Contains(r.pinged[:min(silences, len(r.pinged))], h) }
		if state := r.tell(hosts(0, 300, 0)); state != want {
			t.Errorf("with %d silent it ends %v", silences, state)
		}
	}
}

func TestAuditOfASlowListInsists(t *testing.T) {
	for tellersTries, want := range map[int]SeedState{1: SeedUnreliable, 2: SeedDone} {
		r, tries := newRig(t), map[prefix.Host]int{}
		r.answers = func(h prefix.Host) bool {
			tries[h]++
			return tries[h] > 2 || h == host(firstGhost-1, 0) && tries[h] == tellersTries
		}
		if state := r.tell(hosts(0, 300, 0)); state != want {
			t.Errorf("a list that took %d tries ends %v", tellersTries, state)
		}
	}
}

// Attackers have few live prefixes, but any number of live hosts in them.
func TestSpareHostsVouchForNoGhost(t *testing.T) {
	for name, known := range map[string]int{"in known prefixes": 40, "in one new prefix": 0} {
		r, ghosts := newRig(t), hosts(firstGhost, 30, 0)
		r.answers = func(h prefix.Host) bool { return !slices.Contains(ghosts, h) }
		r.prove(hosts(0, known, 0))
		list := slices.Clone(ghosts)
		for i := range 250 {
			list = append(list, host(i%max(known, 1), 1+i))
		}
		for range 5 {
			r.tell(list)
			for subnet := range 251 * (1 - min(known, 1)) {
				r.memory.Forget(r.x.Rules.Of(host(0, 0)), host(0, subnet), false)
			}
		}
		if r.known(ghosts) > 0 {
			t.Errorf("%s: it holds %d ghosts", name, r.known(ghosts))
		}
	}
}

func TestListAddsOnlyAFewHostsToKnownPrefixes(t *testing.T) {
	for _, c := range []struct{ listed, added, pings int }{{24, 24, 1}, {25, 25, 2}, {300, 96, 4}} {
		r, list := newRig(t), hosts(0, c.listed, 0)
		r.prove(hosts(0, c.listed, 1))
		r.readNoSector()
		r.tell(list)
		if r.known(list) != c.added || len(r.pinged) != c.pings {
			t.Errorf("%+v: it has added %d for %d pings", c, r.known(list), len(r.pinged))
		}
	}
}

func TestListAimsOnlyOnePingAtAnAddress(t *testing.T) {
	r := newRig(t)
	r.prove(hosts(0, 1, 0))
	r.readNoSector()
	var list []prefix.Host
	for port := range uint16(100) {
		target := host(0, 1)
		target.Port += port
		list = append(list, target)
	}
	r.tell(list)
	if len(r.pinged) != 2 {
		t.Errorf("it sent %d packets, where a ping and its repeat are 2", len(r.pinged))
	}
}

func TestHearsayIsNeverPassedOn(t *testing.T) {
	r := newRig(t, hosts(firstGhost, 100, 0)...)
	for range 3 {
		r.tell(hosts(0, 300, 0))
	}
	for _, flags := range []wire.Flags{0, wire.Crawl} {
		named := r.names(host(500, 0), flags)
		hearsay := slices.DeleteFunc(slices.Clone(named), func(h prefix.Host) bool { return isLive(h) && slices.Contains(r.pinged, h) })
		if len(named) == 0 || len(hearsay) > 0 {
			t.Errorf("with flags %#x it names %d hosts, and has not heard from %v", flags, len(named), hearsay)
		}
	}
}

func TestSilentFamilyFailsNoAuditAndIsStillTried(t *testing.T) {
	r, list := newRig(t), hosts(0, 40, 0)
	for i := range uint64(40) {
		list = append(list, prefix.Host{Hi: (0x2a00000 + i) << 36, Lo: 1, Port: 7946})
	}
	r.tell(list)
	if r.known(list) != 40 {
		t.Errorf("it knows %d hosts", r.known(list))
	}
	r.answers = func(prefix.Host) bool { return true }
	r.tell(list)
	r.tell(list)
	if r.known(list) != len(list) {
		t.Errorf("once IPv6 works it knows %d hosts", r.known(list))
	}
}

func TestFailedAuditOfAnOnlyListIsTriedAgain(t *testing.T) {
	r, list := newRig(t), hosts(0, 300, 0)
	r.answers = func(h prefix.Host) bool { return h == host(firstGhost-1, 0) }
	r.tell(list)
	r.answers = isLive
	r.pass(30 * time.Second)
	if r.known(list) == 0 {
		t.Error("it has lost the list")
	}
}

func TestNoMixOfBaitAddsManyDeadHosts(t *testing.T) {
	// The worst mix adds 7.8 on average, and the mean of so many lists strays from that by 0.3.
	const lists = 1000
	for _, mix := range []struct{ bait, dead int }{{12, 12}, {32, 16}, {48, 48}, {77, 19}, {270, 60}} {
		r, added := newRig(t), 0
		r.prove(hosts(0, mix.bait+mix.dead, 1))
		dead := hosts(mix.bait, mix.dead, 2)
		list := slices.Concat(hosts(0, mix.bait, 0), dead)
		for range lists {
			r.tell(list)
			added += r.known(dead)
			for _, h := range list {
				r.memory.Forget(r.x.Rules.Of(h), h, false)
			}
		}
		if added > 10*lists {
			t.Errorf("%+v: a list adds %.1f dead hosts", mix, float64(added)/lists)
		}
	}
}

func TestEveryAuditEnds(t *testing.T) {
	for length := range 2 * mostPings * newsPerPing {
		for silences := range mostPings + 1 {
			r := newRig(t)
			r.answers = func(h prefix.Host) bool { return !slices.Contains(r.pinged[:min(silences, len(r.pinged))], h) }
			if state := r.tell(hosts(0, 1+length, 0)); state != SeedDone && state != SeedUnreliable {
				t.Fatalf("a list of %d, of which %d are silent, ends %v", 1+length, silences, state)
			}
		}
	}
}
