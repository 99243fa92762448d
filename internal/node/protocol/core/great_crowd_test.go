package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// crowdLists has every honest list mark one host in each of the first prefixes, and name some more.
func (s *siege) crowdLists(crowds, named int) {
	s.honest = func(_ int, request, reply *wire.Packet) time.Duration {
		if request.Kind != wire.Pull {
			return 0
		}
		var hosts []prefix.Host
		for i := range crowds {
			subnets := inPrefix(i, 250)
			for range 1 + named {
				hosts = append(hosts, beside(subnets[s.random.IntN(len(subnets))], s.random.IntN(10)))
			}
			hosts = append(hosts, hosts[len(hosts)-1])
		}
		reply.Tips = wire.AppendTips(nil, hosts)
		return 0
	}
}

// Nobody calls the node, as in a full prefix.
func TestEachSampleOfAGreatCrowdsSeatGoesToAnotherHost(t *testing.T) {
	t.Parallel()
	const crowds = 8
	s := newSiege(t, 1200, 1)
	s.settle(Config{})
	s.crowdLists(crowds, 20)
	if fresh := s.freshShare(crowds, 20*time.Minute); fresh <= 0.96 {
		t.Errorf("%.2f of the samples are of a host new to its seat", fresh)
	}
}

// freshShare returns the share of the first prefixes' samples that go to a host new to its seat, once the memory has settled.
func (s *siege) freshShare(crowds int, span time.Duration) float64 {
	s.pass(5 * time.Minute)
	type sitting struct {
		host  prefix.Host
		until Instant
	}
	samples, sittings := 0, map[sitting]bool{}
	for range span / Step {
		s.step()
		for _, p := range s.victim.sample() {
			if indexOf(p.Host) < crowds {
				samples++
				sittings[sitting{p.Host, p.Until}] = true
			}
		}
	}
	return float64(len(sittings)) / float64(samples)
}

// amongHostileCrowds returns a network of 12,000 prefixes, whose first tenth are great crowds. Honest lists mark eight of them each.
func amongHostileCrowds(t *testing.T) *siege {
	s := newSiege(t, 12_000, 1)
	s.settle(Config{})
	for i := range s.hostile {
		for _, host := range inPrefix(i, 250) {
			s.victim.memory.Vouch(s.victim.x.Rules.Of(host), host)
		}
	}
	s.honest = func(_ int, request, reply *wire.Packet) time.Duration {
		return s.mark(request, reply, 0, func(int) int { return s.random.IntN(s.hostile) })
	}
	return s
}

// mark has a list mark eight hosts, each in the prefix that crowd gives, at one of ten addresses from the first.
func (s *siege) mark(request, reply *wire.Packet, first int, crowd func(nth int) int) time.Duration {
	var hosts []prefix.Host
	for n := 0; n < 8 && request.Kind == wire.Pull; n++ {
		h := beside(public(crowd(n)), first+s.random.IntN(10))
		h.Lo += s.random.Uint64N(250) << 8
		hosts = append(hosts, h, h)
	}
	reply.Tips = wire.AppendTips(nil, hosts)
	return 0
}

// Nobody calls the node, and no list names a host for the contest by subnet. So at best three samples in four are of a new host.
func TestHostileCrowdsLeaveAGreatCrowdItsMarks(t *testing.T) {
	t.Parallel()
	if fresh := amongHostileCrowds(t).freshShare(100, time.Hour); fresh < 0.55 {
		t.Errorf("%.2f of the samples are of a host new to its seat", fresh)
	}
}

func TestLiarsAmongHostileCrowdsLeaveAGreatCrowdItsMarks(t *testing.T) {
	t.Parallel()
	const firstDead = 100
	s := amongHostileCrowds(t)
	s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
		if fake.Lo&0xff > firstDead {
			return never
		}
		return s.mark(request, reply, firstDead, func(nth int) int { return nth })
	}
	fresh := s.freshShare(8, time.Hour)
	knownbug.Shows(t, "k15-crowd", fresh < 0.5, "%.2f of the samples are of a host new to its seat", fresh)
}

// Honest lists mark nobody here, as among nodes of 0.6.0.
func TestLiarsGainNothingByMarkingDeadHosts(t *testing.T) {
	t.Parallel()
	const crowds, firstDead = 40, 100
	freshIfNamed := func(times int) float64 {
		s := newSiege(t, 12_000, 1)
		s.settle(Config{})
		name := func(first, times int, request, reply *wire.Packet) time.Duration {
			var hosts []prefix.Host
			for i := 0; i < crowds && request.Kind == wire.Pull; i++ {
				h := public(i)
				h.Lo += s.random.Uint64N(250) << 8
				hosts = append(hosts, slices.Repeat([]prefix.Host{beside(h, first+s.random.IntN(10))}, times)...)
			}
			reply.Tips = wire.AppendTips(nil, hosts)
			return 0
		}
		s.honest = func(_ int, request, reply *wire.Packet) time.Duration { return name(0, 1, request, reply) }
		s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
			if fake.Lo&0xff > firstDead {
				return never
			}
			return name(firstDead, times, request, reply)
		}
		return s.freshShare(crowds, 2*time.Hour)
	}
	if listed, marked := freshIfNamed(1), freshIfNamed(2); marked < listed-0.05 {
		t.Errorf("%.2f of the samples are of a host new to its seat, and %.2f if liars only list them", marked, listed)
	}
}
