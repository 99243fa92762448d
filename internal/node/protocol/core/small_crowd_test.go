package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A few hosts of the crowded subnet have a place in no memory, so only contests seat them.
func TestEveryHostOfACrowdInASmallNetworkIsSampledOften(t *testing.T) {
	t.Parallel()
	rare := allowMisses(t, 2)
	for seed, c := range []struct{ draws, alone, crowd int }{{DefaultDraws, 10, 30}, {30, 12, 25}, {FastestDraws, 10, 30}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			// The rarest host has about 90 samples, and the seed moves that by a tenth.
			var mean float64
			for nth := range 3 {
				part := rarestPart(t, uint64(seed+3*nth), c.draws, c.alone, c.crowd)
				rare.want(part >= 1.0/16, "%v: a host has %.3f of an even part", c, part)
				if mean += part / 3; part < 1.0/20 {
					t.Errorf("a host has %.3f of an even part", part)
				}
			}
			if mean < 1.0/16 {
				t.Errorf("the rarest hosts have %.3f of an even part", mean)
			}
		})
	}
}

// Attackers have an entrant for every contest, and answer each challenge only after its repeat.
func TestContestsGainAttackersNoSamplesAndNoSayInLateness(t *testing.T) {
	t.Parallel()
	for _, prefixes := range []int{20, 100, 1000} {
		var repeating share
		for seed := range uint64(3) {
			s := newSiege(t, prefixes, 1+seed)
			s.settle(Config{})
			s.tactic = func(prefix.Host, *wire.Packet, *wire.Packet) time.Duration { return 1500 * time.Millisecond }
			var samples share
			s.each = func() {
				for n := range 200 {
					caller := public(n % s.hostile)
					caller.Lo += s.random.Uint64N(250)<<8 + s.random.Uint64N(250)
					s.victim.push(caller, wire.Announce, caller)
				}
				samples.add(s.victim.sample(), s.isHostile)
				if repeating.all++; s.victim.x.Repeating() {
					repeating.hostile++
				}
			}
			s.passWhile(true, 5*time.Minute)
			samples.wantAtMost(t, 12.5)
		}
		if t.Logf("among %d prefixes the link seems full for %.2f%% of the time", prefixes, repeating.percent()); repeating.percent() > 1 {
			t.Fail()
		}
	}
}

// The crowd fills one subnet and calls all the time. Each volunteer has a subnet of its own, and a place in the memory.
func TestVolunteersBesideACrowdKeepTheHalfThatGoesBySubnet(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ prefixes, volunteers int }{{16, 1}, {30, 3}, {100, 1}} {
		s := newSiege(t, c.prefixes, 1)
		subnets := inPrefix(0, 1+c.volunteers)
		s.settle(Config{Saved: Snapshot{Hosts: subnets}})
		s.tactic = func(prefix.Host, *wire.Packet, *wire.Packet) time.Duration { return 0 }
		var volunteers share
		s.each = func() {
			for range 25 {
				caller := beside(subnets[0], s.random.IntN(250))
				s.victim.push(caller, wire.Announce, caller)
			}
			inCrowdedPrefix := slices.DeleteFunc(s.victim.sample(), func(p *Peer) bool { return indexOf(p.Host) != 0 })
			volunteers.add(inCrowdedPrefix, func(h prefix.Host) bool { return h.Subnet() != subnets[0].Subnet() })
		}
		s.passWhile(true, 20*time.Minute)
		due := 50 * float64(c.volunteers) / float64(len(subnets))
		if volunteers.percent() < due {
			t.Errorf("%+v: the volunteers get %.1f%% of their prefix, where %.1f%% are due", c, volunteers.percent(), due)
		}
	}
}

// rarestPart returns the fewest samples of any host of a crowd in 2 minutes, over an even part of one prefix's.
func rarestPart(t *testing.T, seed uint64, draws, others, crowded int) float64 {
	w := newWorld(t)
	w.random, w.floor = rand.New(rand.NewPCG(seed+*reseed, 7)), RightFloor(others+1)
	alone, crowd := strangers(others), inPrefix(0, 4)
	for n := range crowded {
		crowd = append(crowd, beside(public(0), n))
	}
	for _, host := range slices.Concat(alone, crowd) {
		w.start(host, Config{Seeds: alone[:3], DrawsPerSecond: draws})
	}
	w.run(40*time.Second, nil)
	counts := w.tally(2*time.Minute, w.nodes)
	rarest := slices.MinFunc(crowd, func(a, b prefix.Host) int { return counts[a] - counts[b] })
	return float64(counts[rarest]*len(crowd)) / float64(max(counts[alone[0]], 1))
}
