package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Every host of the crowded prefix calls all the time.
func TestContestsSpreadACrowdsSamplesButGainItNone(t *testing.T) {
	t.Parallel()
	const length = 20 * time.Minute
	s := newSiege(t, 200, 1)
	s.settle(Config{})
	s.each = func() {
		for i := range s.hostile {
			fake := inPrefix(i, 250)[s.random.IntN(250)]
			s.victim.push(fake, wire.Announce, fake)
		}
	}
	var got share
	hosts, seats := map[prefix.Host]bool{}, map[[2]int64]bool{}
	for range length / Step {
		s.step()
		peers := s.victim.sample()
		got.add(peers, s.isHostile)
		for _, p := range peers {
			if s.isHostile(p.Host) {
				hosts[p.Host], seats[[2]int64{int64(p.Prefix), int64(p.Until)}] = true, true
			}
		}
	}
	// Without contests a crowd's samples would all go to the few hosts that have places.
	if got.wantAtMost(t, 10.7); got.percent() < 9.3 || len(hosts) < len(seats)/2 {
		t.Errorf("%d seats went to %d hosts", len(seats), len(hosts))
	}
}

// A contest costs a handshake, which the hosts of a small prefix can do without.
func TestContestsAreRareOutsideACrowd(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		caller      func(prefix.Host, int) prefix.Host
		least, most float64
	}{
		"eight subnets": {func(h prefix.Host, n int) prefix.Host { return inPrefix(indexOf(h), 8)[n%8] }, 1, 1.05},
		"one subnet of 250 and three more": {func(h prefix.Host, n int) prefix.Host {
			if n%10 == 0 {
				return inPrefix(indexOf(h), 4)[1+n%3]
			}
			return beside(h, n)
		}, 1.03, 1.3},
	} {
		s := newSiege(t, 200, 1)
		s.settle(Config{})
		s.each = func() {
			for i := range s.hostile {
				caller := c.caller(public(i), s.random.IntN(250))
				s.victim.push(caller, wire.Announce, caller)
			}
		}
		s.pass(2 * time.Minute)
		before := s.victim.status().Counters
		s.pass(10 * time.Minute)
		after := s.victim.status().Counters
		if each := float64(after.Challenges-before.Challenges) / float64(after.Seatings-before.Seatings); each < c.least-0.01 || each > c.most {
			t.Errorf("%s: a seating takes %.3f challenges", name, each)
		} else {
			t.Logf("%s: %.3f", name, each)
		}
	}
}

// Each prefix has 150 hosts on one address, and 50 with a subnet each. By subnet the
// 150 are due a fiftieth of the samples, and evenly three quarters.
func TestCrowdedPrefixIsSharedBothEvenlyAndBySubnet(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 1000, 1)
	s.settle(Config{})
	s.each = func() {
		for i := range s.hostile {
			caller := public(i)
			if n := s.random.IntN(200); n < 150 {
				caller.Port += uint16(n)
			} else {
				caller = inPrefix(i, 51)[n-149]
			}
			s.victim.push(caller, wire.Announce, caller)
		}
	}
	var oneAddress share
	for range 10 * time.Minute / Step {
		s.step()
		peers := slices.DeleteFunc(s.victim.sample(), func(p *Peer) bool { return !s.isHostile(p.Host) })
		oneAddress.add(peers, func(h prefix.Host) bool { return h.Lo == public(indexOf(h)).Lo })
	}
	if got := oneAddress.percent(); got < 30 || got > 60 {
		t.Errorf("the hosts of one address got %.0f%% of their prefixes' samples", got)
	}
}
