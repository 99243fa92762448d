package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// samplesBesideFakes counts a voter's samples at one node in 20 minutes. Its subnet has 60 fakes,
// which answer that they are on standby, but call as voters do. It calls every 5 s, and each of them every second.
func samplesBesideFakes(t *testing.T, seed uint64) (samples int) {
	s, voter := newSiege(t, 100, seed), beside(public(0), 60)
	var fakes []prefix.Host
	for i := range 60 {
		fakes = append(fakes, beside(public(0), i))
	}
	s.tactic = func(host prefix.Host, _, reply *wire.Packet) time.Duration {
		if reply.Kind == wire.Answer && indexOf(host) == 0 && host != voter {
			reply.Flags |= wire.Standby
		}
		return 0
	}
	s.settle(Config{Saved: Snapshot{Hosts: fakes}})
	call := func(caller prefix.Host, gap time.Duration) {
		if s.random.Int64N(int64(gap)) < int64(Step) {
			s.victim.push(caller, wire.Announce, caller)
		}
	}
	for range 20 * time.Minute / Step {
		s.step()
		for _, fake := range fakes {
			call(fake, time.Second)
		}
		call(voter, 5*time.Second)
		for _, p := range s.victim.sample() {
			if p.Host == voter {
				samples++
			}
		}
	}
	return samples
}

// The voter has a place by rank at only one node in twenty, and would lose every race for one.
// It is due about one contest at each node, and so a sample at three in five.
func TestQuickFakesThatClaimStandbyKeepNoNeighbourOut(t *testing.T) {
	t.Parallel()
	const nodes = 16
	seenBy := 0
	for seed := range uint64(nodes) {
		seenBy += min(samplesBesideFakes(t, seed+1), 1)
	}
	if t.Logf("%d of %d nodes sample the voter", seenBy, nodes); seenBy <= nodes/4 {
		t.Fail()
	}
}

// Meanwhile the fakes vote, and so take its places. Then they may go on standby, so that the prefix holds no seat.
func TestAHostThatLeavesStandbyBesideFakesIsSampledInEveryTwoMinutes(t *testing.T) {
	t.Parallel()
	for _, laterFlags := range []wire.Flags{0, wire.Standby} {
		w := newWorld(t)
		nodes := w.found(30)
		host, others := nodes[len(nodes)-1], nodes[:len(nodes)-1]
		var fakes []prefix.Host
		var flags wire.Flags
		for i := range 20 {
			fake, signer := beside(host.host, i), hashSigner{byte(1 + i)}
			fakes = append(fakes, fake)
			w.puppet(fake, nil, func(_ *prefix.Host, p *wire.Packet) {
				if p.Kind == wire.Answer {
					p.Flags, p.Key = p.Flags|flags, signer.Key()
					p.Signature = signer.Sign(testWire.AppendTranscript(nil, p, fake))
				}
			})
		}
		callAll := func() {
			for range 5 {
				w.announce(fakes[w.random.IntN(len(fakes))], wire.Announce)
			}
		}
		host.SetStandby(true, 0)
		w.run(30*time.Second, nil)
		w.run(3*time.Minute, callAll)
		host.SetStandby(false, 0)
		flags = laterFlags
		last, longest := w.now, time.Duration(0)
		w.run(5*time.Minute, func() {
			callAll()
			for _, n := range others {
				if slices.ContainsFunc(n.sample(), func(p *Peer) bool { return p.Host == host.host }) {
					last = w.now
				}
			}
			longest = max(longest, w.now-last)
		})
		if t.Logf("beside fakes with flags %#x it waits for up to %v", laterFlags, longest); longest > 2*time.Minute {
			t.Fail()
		}
	}
}

// partBesideFakes returns a volunteer's part of its prefix's share, if its answers take so much longer.
// It has a place, and fakes on standby have three other subnets.
// The fakes call only just after one of them was drawn, so that they are seldom found loud.
func partBesideFakes(t *testing.T, lag time.Duration, seed uint64) float64 {
	const prefixes = 100
	s, subnets := newSiege(t, prefixes, seed), inPrefix(0, 4)
	volunteer, calls := subnets[0], 0
	s.tactic = func(host prefix.Host, _, reply *wire.Packet) time.Duration {
		if host == volunteer {
			return lag
		}
		if reply.Kind == wire.Answer && indexOf(host) == 0 {
			reply.Flags, calls = reply.Flags|wire.Standby, 3
		}
		return 0
	}
	s.settle(Config{Saved: Snapshot{Hosts: subnets}})
	var got share
	for range time.Hour / Step {
		if s.step(); calls > 0 {
			fake := beside(subnets[1+s.random.IntN(3)], s.random.IntN(250))
			s.victim.push(fake, wire.Announce, fake)
			calls--
		}
		got.add(s.victim.sample(), func(h prefix.Host) bool { return h == volunteer })
	}
	return prefixes * got.percent() / 100
}

// One lost packet makes an answer a second late.
func TestFakesOnStandbyTakeNoDrawOfARememberedVolunteer(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, time.Second, 2 * time.Second} {
		part := partBesideFakes(t, lag, 1)
		if t.Logf("with answers %v late it has %.2f of its prefix's share", lag, part); part < 0.85 {
			t.Fail()
		}
	}
}
