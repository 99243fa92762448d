package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// returnsLate reports whether a node among 12,000 prefixes refuses for 45 s after a long split.
// The model has no churn, so 24.8% stands for a loss of 24%.
func returnsLate(t *testing.T, seed uint64) (r *trial, late bool) {
	r = newTrial(t, 12_000, *sweepSeed+seed)
	r.settle(r.cfg)
	r.cut(50)
	r.idle(2 * time.Minute)
	r.cut(24.8)
	return r, r.during(45*time.Second).all == 0
}

// lacked counts the live prefixes that are not in the victim's memory.
func (r *trial) lacked() (count int) {
	for i := r.hostile + r.blocked; i < r.prefixes; i++ {
		count += oneIf(len(r.victim.memory.AppendHosts(nil, r.victim.x.Rules.Of(r.host(i)))) == 0)
	}
	return count
}

// Lists alone leave 45 to 80 of them out.
func TestNodeRecallsThePrefixesThatItDroppedInASplit(t *testing.T) {
	t.Parallel()
	// A node that is lucky with its proof serves before it has pinged them all.
	short := allowMisses(t, 1)
	for seed := range uint64(5) {
		r, _ := returnsLate(t, seed)
		if lacked := r.lacked(); !short.want(lacked <= 30, "seed %d: it lacks %d live prefixes", seed, lacked) && !r.serving() {
			t.Errorf("seed %d: it still refuses", seed)
		}
	}
}

// Attackers answer on both sides, so each honest prefix that a cut has cost the memory adds to their share.
func TestANodeKnowsEveryLivePrefixAsItServesAfterAHeal(t *testing.T) {
	t.Parallel()
	for seed, span := range []time.Duration{45 * time.Second, 110 * time.Second, 10 * time.Minute} {
		for _, size := range []int{300, 2000, 12_000} {
			r := newTrial(t, size, uint64(seed))
			r.settle(r.cfg)
			r.cut(50)
			r.hidden = r.hostile + r.blocked
			r.idle(span)
			r.blocked, r.hidden = 0, 0
			if r.passUntil(true, 15*time.Second); r.lacked() > size/500+1 {
				t.Errorf("after %v it lacks %d of %d", span, r.lacked(), size)
			}
		}
	}
}

func TestSomeOf12000RefuseForOver45SecondsAfterASplitEndsAt76Percent(t *testing.T) {
	t.Parallel()
	late := false
	for seed := uint64(0); seed < 200 && !late; seed++ {
		_, late = returnsLate(t, seed)
	}
	knownbug.Shows(t, "slow-return-among-many", late, "a node still refuses: %v", late)
}

// healFarAway returns how long a node on a slow link takes to serve after a long split, with 24% lost.
// Churn has replaced the other side, so over half of the memory is dead at the heal.
func healFarAway(t *testing.T, seed uint64) (s *siege, took time.Duration) {
	s = newSiege(t, 12_000, seed)
	s.lag = 2 * Step
	s.settle(Config{})
	s.answerPulls(func(prefix.Host) (live []prefix.Host) {
		for range 200 {
			i := s.random.IntN(s.live())
			live = append(live, s.host(choose(i < s.hostile, i, i+s.blocked)))
		}
		return live
	})
	s.honest = func(i int, request, reply *wire.Packet) time.Duration {
		return s.tactic(s.host(i), request, reply) + Step*time.Duration(s.random.IntN(3))
	}
	s.blocked = s.prefixes - s.hostile
	s.pass(130 * time.Second)
	s.prefixes += s.prefixes*76/100 - s.hostile
	return s, s.passUntil(true, 2*time.Minute)
}

func TestMostFarNodesServeWithinAMinuteOfALongSplitThatEndsInALoss(t *testing.T) {
	t.Parallel()
	slow := allowMisses(t, 4)
	onSeeds(t, "", 8, func(t *testing.T, seed uint64) {
		s, took := healFarAway(t, seed)
		slow.want(took <= time.Minute, "siege %d takes %v", seed, took)
		s.pass(3*time.Minute).wantAtMost(t, 15)
	})
}

func TestSomeFarNodesTakeOverAMinuteAfterALongSplitThatEndsInALoss(t *testing.T) {
	t.Parallel()
	var took time.Duration
	for seed := uint64(0); seed < 100 && took <= time.Minute; seed++ {
		_, took = healFarAway(t, seed)
	}
	knownbug.Shows(t, "far-node-heals-late", took > time.Minute, "it takes %v", took)
}
