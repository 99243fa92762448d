package core

import (
	"math"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestSlowPeersGetAsManySamplesAsFastOnes(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 4000, 1)
	s.hostile = 0
	delays := []time.Duration{0, time.Second, 2750 * time.Millisecond}
	s.honest = func(i int, _, _ *wire.Packet) time.Duration { return delays[i%3] }
	s.settle(Config{})
	// Counting samples for each draw takes out the luck of the draws.
	var samples, draws [3]float64
	seen := map[[2]int64]bool{}
	for range 20 * time.Minute / Step {
		s.step()
		for _, p := range s.victim.sample() {
			i := indexOf(p.Host)
			if samples[i%3]++; !seen[[2]int64{int64(i), int64(p.Challenged)}] {
				seen[[2]int64{int64(i), int64(p.Challenged)}] = true
				draws[i%3]++
			}
		}
	}
	for speed := 1; speed < 3; speed++ {
		each, drawn := samples[speed]/draws[speed]/(samples[0]/draws[0]), draws[speed]/draws[0]
		if math.Abs(each-1) > 0.01 || math.Abs(drawn-1) > 0.05 {
			t.Errorf("peers that take %v longer get %.3f of the draws, and %.3f of the samples for each", delays[speed], drawn, each)
		}
	}
}

// An attacker may also answer as late as it can, in case that earns a longer seat.
func TestTimingOfAnAnswerBuysNoSamples(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 1250 * time.Millisecond, 3 * time.Second} {
		s := newSiege(t, 2000, 1)
		s.lag = 500 * time.Millisecond
		s.tactic = func(prefix.Host, *wire.Packet, *wire.Packet) time.Duration { return delay }
		s.settle(Config{})
		s.pass(10*time.Minute).wantAtMost(t, 10.9)
	}
}

func TestLatePeerStillGetsAWholeTenure(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1)
	s.hostile = 0
	s.settle(Config{})
	s.lag = 3 * time.Second
	s.pass(time.Minute)
	const tenure = 21 * time.Second
	for _, p := range s.victim.sample() {
		if left := p.Until - p.Challenged - s.lag; left < tenure {
			t.Fatalf("it has %v of %v", left, tenure)
		}
	}
	s.passWhile(true, time.Second)
}

// A prefix that is forgotten and comes back is ranked anew by the slots that passed its
// cell. Attackers decline one seat to be forgotten, hold back their answers for the
// others, and have ghosts take the cells that they have used.
func TestLeavingAndReturningBuysNoSamples(t *testing.T) {
	t.Parallel()
	for _, ghosts := range []int{0, 1} {
		s := newSiege(t, 60, 1)
		s.hidden = s.hostile
		// A memory that was once larger has many empty cells.
		var saved Snapshot
		for i := range 3 * s.prefixes {
			saved.Hosts = append(saved.Hosts, public(i))
		}
		s.settle(Config{Saved: saved})
		nextGhost, declined, asked, start := 1000, map[int]Instant{}, map[wire.Nonce]bool{}, s.now
		returning := func() bool { return (s.now-start)%(24*time.Second) < 2500*time.Millisecond }
		s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
			if asked[request.Nonce] {
				return never
			}
			asked[request.Nonce] = true
			if i := indexOf(fake); request.Kind == wire.Challenge && (declined[i] != s.now || !returning()) {
				declined[i], reply.Flags = s.now, wire.NotServing
				return 0
			}
			return 2500 * time.Millisecond
		}
		s.each = func() {
			for i := 0; i < s.hostile && returning(); i++ {
				if s.novelty(public(i)) != memory.NewPrefix {
					continue
				}
				for range ghosts {
					nextGhost++
					s.victim.push(public(nextGhost), wire.Announce, prefix.Host{})
				}
				s.victim.push(public(i), wire.Announce, prefix.Host{})
			}
		}
		if got := s.pass(5 * time.Minute); got.hostile > 0 {
			got.wantAtMost(t, 11)
		}
	}
}
