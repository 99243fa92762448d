package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestFewerThanEightKeysAreTooFewInAnyNumberOfPrefixes(t *testing.T) {
	t.Parallel()
	for keys, serves := range map[int]bool{4: false, 7: false, 8: true} {
		w, hosts := newWorld(t), strangers(16)
		n := w.start(public(0), Config{Seeds: hosts})
		for i, host := range hosts {
			signer := hashSigner{byte(1 + i%keys)}
			w.puppet(host, hosts, func(_ *prefix.Host, p *wire.Packet) {
				p.Key = signer.Key()
				p.Signature = signer.Sign(testWire.AppendTranscript(nil, p, host))
			})
		}
		w.run(time.Minute, nil)
		if n.Serving(w.now) != serves || (n.sample() != nil) != serves || (n.status().Refusal == nil) != serves {
			t.Errorf("with %d keys its refusal is %v", keys, n.status().Refusal)
		}
	}
}

// Every live prefix stays in reach, so the floor is met throughout.
func TestNodeDealsOnlyFromManyDrawsWhateverFillsItsMemory(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 200, 1)
	s.settle(Config{})
	for _, ghost := range strangers(15_000) {
		s.victim.memory.Vouch(s.victim.x.Rules.Of(ghost), ghost)
	}
	refused := false
	for range 5 * time.Minute / Step {
		s.step()
		round, err := s.victim.Sample(s.now, Request{Count: MaxCount}, nil)
		if refused = refused || err != nil; err == nil && round.Distinct < 80 {
			t.Fatalf("it deals from %d prefixes: %s", round.Distinct, s.describe())
		}
	}
	if !refused || !s.serving() {
		t.Errorf("it has refused: %v; in the end %s", refused, s.describe())
	}
}

// The ghosts are put straight into the memory. No audit would pass them.
func TestMemoryOfNearlyAllDeadDoesNotRaiseTheRequirement(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		s := newSiege(t, 200, seed)
		s.settle(Config{})
		for _, ghost := range strangers(15_000) {
			s.victim.memory.Vouch(s.victim.x.Rules.Of(ghost), ghost)
		}
		if s.pass(time.Minute); s.victim.status().Required > 160 {
			t.Errorf("siege %d: %s", seed, s.describe())
		}
	}
}

func TestStandbyCausesNoRefusal(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ nodes, standby int }{{21, 1}, {21, 4}, {10, 2}, {9, 9}} {
		w := newWorld(t)
		nodes := w.found(c.nodes)
		w.run(30*time.Second, nil)
		for _, n := range nodes[:c.standby] {
			n.SetStandby(true, 0)
		}
		w.run(time.Minute, func() {
			for _, n := range nodes {
				round, err := n.Sample(w.now, Request{Count: 20, MinDistinct: c.nodes - 1}, nil)
				if err != nil || round.Distinct != c.nodes-1 {
					t.Fatalf("%+v: %d distinct, %v", c, round.Distinct, err)
				}
				for _, p := range round.Peers {
					if w.now >= p.Until || p.Until > p.Challenged+MaxAge || n.PollPeer(p).Cookie == 0 {
						t.Fatalf("%+v: at %v it deals %+v", c, w.now, p)
					}
				}
			}
		})
	}
}

// waitsOfVotersAmongStandby runs a node for 20 minutes. It returns each wait to be sampled of three voters,
// whose prefix has 250 hosts on standby. Those have its places, and call once in a while, with these flags.
func waitsOfVotersAmongStandby(t *testing.T, seed uint64, callFlags wire.Flags) map[prefix.Host][]time.Duration {
	s, hosts := newSiege(t, 100, seed), inPrefix(0, 250)
	voters := []prefix.Host{beside(hosts[0], 0), beside(hosts[1], 0), beside(hosts[2], 0)}
	s.tactic = func(host prefix.Host, _, reply *wire.Packet) time.Duration {
		if reply.Kind == wire.Answer && indexOf(host) == 0 && !slices.Contains(voters, host) {
			reply.Flags |= wire.Standby
		}
		return 0
	}
	s.settle(Config{Saved: Snapshot{Hosts: hosts}})
	began, last, waits := s.now, map[prefix.Host]time.Duration{}, map[prefix.Host][]time.Duration{}
	for range 20 * time.Minute / Step {
		s.step()
		for _, caller := range voters {
			s.victim.push(caller, wire.Announce, caller)
		}
		idle := hosts[s.random.IntN(len(hosts))]
		s.victim.push(idle, wire.Announce|callFlags, idle)
		for _, p := range s.victim.sample() {
			if slices.Contains(voters, p.Host) {
				waits[p.Host], last[p.Host] = append(waits[p.Host], s.now-max(began, last[p.Host])), s.now
			}
		}
	}
	return waits
}

// Fakes and earlier releases do not say on their calls that they are on standby.
// One node then misses a given voter for 20 minutes about once in fifteen, so this takes eight.
func TestHostsOnStandbyKeepNoNeighbourOut(t *testing.T) {
	t.Parallel()
	const nodes = 8
	seenBy, samples := map[prefix.Host]int{}, map[prefix.Host]int{}
	for seed := range uint64(nodes) {
		for voter, waits := range waitsOfVotersAmongStandby(t, seed+1, 0) {
			seenBy[voter]++
			samples[voter] += len(waits)
		}
	}
	if len(seenBy) < 3 {
		t.Error("a voter is never sampled")
	}
	// That is a voter's even part of its prefix's share, were all of its neighbours to vote.
	const evenPart = nodes * 20 * 60 * 80 / 100 / 253
	for voter, count := range seenBy {
		if count < nodes-2 || samples[voter] < evenPart {
			t.Errorf("%d nodes sample %v, %d times", count, voter, samples[voter])
		}
	}
}

// A voter is due a draw every 20 s at one node, so chance alone makes it wait 2 minutes there
// now and then. The promise counts all nodes' samples, and two nodes must be enough to keep it.
func TestVotersAmongManyOnStandbyGetMostOfTheirPrefixsShare(t *testing.T) {
	t.Parallel()
	const nodes, prefixsShare = 2, 20 * 60 * 80 / 100
	for pair := range uint64(4) {
		sampledAt, samples := map[prefix.Host][]time.Duration{}, 0
		for node := range uint64(nodes) {
			for voter, waits := range waitsOfVotersAmongStandby(t, 1+pair*nodes+node, wire.Standby) {
				var at time.Duration
				for _, wait := range waits {
					at += wait
					sampledAt[voter], samples = append(sampledAt[voter], at), samples+1
				}
			}
		}
		if len(sampledAt) < 3 || samples < nodes*prefixsShare*2/3 {
			t.Errorf("%d voters get %d of their prefix's %d samples", len(sampledAt), samples, nodes*prefixsShare)
		}
		for voter, times := range sampledAt {
			times = append(times, 0, 20*time.Minute)
			slices.Sort(times)
			for i, at := range times[1:] {
				if wait := at - times[i]; wait > 2*time.Minute {
					t.Errorf("%v waits for %v", voter, wait)
				}
			}
		}
	}
}

// The client takes the usual 80 samples a second, and every host of the crowded prefixes calls.
func TestCrowdIsSampledAtAnyRateOfDraws(t *testing.T) {
	t.Parallel()
	for _, draws := range []int{MinDraws, 30, 50, MaxDraws} {
		s := newSiege(t, 40, 1)
		s.settle(Config{DrawsPerSecond: draws})
		sampled := map[prefix.Host]bool{}
		for range 10 * time.Minute / Step {
			s.step()
			caller := beside(public(0), s.random.IntN(30))
			s.victim.push(caller, wire.Announce, caller)
			for _, p := range s.victim.sample() {
				if indexOf(p.Host) == 0 {
					sampled[p.Host] = true
				}
			}
		}
		if len(sampled) < 15 {
			t.Errorf("at %d draws a second, %d of 31 hosts are sampled", draws, len(sampled))
		}
	}
}

func TestNodeForgetsTheDeadAndServesFromAFullViewWithinAMinute(t *testing.T) {
	t.Parallel()
	for _, left := range []int{2000, 800, 200} {
		t.Run(fmt.Sprint(left), func(t *testing.T) {
			t.Parallel()
			s := newSiege(t, 18_000, 1)
			s.hostile = left / 10
			s.settle(Config{})
			s.prefixes = left
			s.pass(time.Minute)
			s.acceptLoss(RightFloor(left))
			t.Log(s.passUntil(true, time.Minute))
			s.passWhile(true, 30*time.Second)
			if remembered := s.victim.status().Remembered; remembered > 2*left {
				t.Error(s.describe())
			}
		})
	}
}

// Eight voters meet the floor exactly, so the ninth peer can always be spared.
func TestStandbyThatTheFloorCanJustSpareIsNeverSampled(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(10)
	nodes[0].SetStandby(true, 0)
	w.run(time.Minute, nil)
	w.shareOf(nodes[:1], nodes[1:], 10*time.Minute).wantAtMost(t, 0)
}
