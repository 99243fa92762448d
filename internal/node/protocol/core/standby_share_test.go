package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// standBy puts every honest peer on standby.
func (s *siege) standBy() {
	s.honest = func(_ int, _, reply *wire.Packet) time.Duration {
		if reply.Kind == wire.Answer {
			reply.Flags |= wire.Standby
		}
		return 0
	}
}

// Going by a floor of two thirds, or by the usual size, would give attackers 15% on average with no cut at all.
func TestStandbyUnderAStaleFloorGivesAttackersNoMoreThanUnderTheRightOne(t *testing.T) {
	t.Parallel()
	for _, floor := range []int{1400, 800} {
		t.Run(fmt.Sprint(floor), func(t *testing.T) {
			t.Parallel()
			s := newSiege(t, 2000, 1)
			s.floor = floor
			s.standBy()
			s.settle(Config{})
			s.pass(20*time.Minute).wantAtMost(t, 13.4)
		})
	}
}

func TestFirstRoundsAmongPeersOnStandbyAreFair(t *testing.T) {
	t.Parallel()
	var first share
	// Attackers are due 12.5%. With so many starts, the limit is over three standard errors beyond that.
	for seed := range uint64(240) {
		s := newSiege(t, 2000, seed)
		s.standBy()
		disk := s.decayedDisk(1)
		for i := range s.prefixes {
			disk.Hosts = append(disk.Hosts, public(s.prefixes+i))
		}
		s.join(Config{Saved: disk})
		s.passUntil(true, time.Minute)
		got := s.pass(5 * time.Second)
		first = share{first.hostile + got.hostile, first.all + got.all}
	}
	first.wantAtMost(t, 13)
}

// joinInALoss starts a node while 22% are lost. The floor is outgrown, so only its peers, who are on standby, tell it so.
func joinInALoss(t *testing.T, seed uint64) *siege {
	s := newSiege(t, 2000, seed)
	s.honest = func(_ int, _, reply *wire.Packet) time.Duration {
		if reply.Kind == wire.Answer {
			reply.Flags |= wire.Standby
			reply.Facts.Size = 2000
		}
		return 0
	}
	s.floor, s.blocked = 1200, 440
	s.join(Config{})
	s.askEvery(Step)
	return s
}

// It hastens while it knows too few, so most of its first minute's tries say that there is no hope.
func TestTriesOfAHalfLearntMemoryDelayNoStartInALoss(t *testing.T) {
	t.Parallel()
	late := allowMisses(t, 4)
	for seed := range uint64(200) {
		took := joinInALoss(t, seed).passUntil(true, 90*time.Second)
		late.want(took <= 52*time.Second, "siege %d takes %v", seed, took)
	}
}

func TestNewcomerThatIsToldOfALossPassesOverNobody(t *testing.T) {
	t.Parallel()
	var first, later share
	for seed := range uint64(20) {
		s := joinInALoss(t, seed)
		s.passUntil(true, time.Minute)
		s.each = nil
		for began := s.now; s.now < began+time.Minute; {
			got := &later
			if s.now < began+5*time.Second {
				got = &first
			}
			s.step()
			got.add(s.victim.sample(), s.isHostile)
		}
	}
	first.wantAtMost(t, 14.3)
	later.wantAtMost(t, 13.5)
}

func TestNodeDrawsMoreForThePeersThatItPassesOver(t *testing.T) {
	t.Parallel()
	o := newOutage(t, 2000, *sweepSeed)
	o.standBy()
	each := o.each
	o.each = func() {
		each()
		o.chances[o.now-Step] = 0.125
	}
	o.settle(Config{})
	o.steps = nil
	o.during(10*time.Minute).wantServed(t, 100, 100)
	if _, margin := o.worstWindows(1); margin < 6.6 {
		t.Errorf("the least margin is %.2f standard errors", margin)
	}
}

func TestSecondUserTakesNothingOffTheMarginNearTheFloor(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{Step, time.Second, 4 * time.Second} {
		o, other := newOutage(t, 2000, *sweepSeed), new(Client)
		o.standBy()
		o.ask = func() {
			o.chances[o.now-Step] = 0.125
			o.take(other, oneIf(o.now%every == 0), 20)
			o.round(&o.victim.client)
		}
		o.settle(Config{})
		o.steps = nil
		o.during(6*time.Minute).wantServed(t, 100, 100)
		if _, margin := o.worstWindows(1); margin < 6.5 {
			t.Errorf("beside a round every %v the least margin is %.2f standard errors", every, margin)
		}
	}
}
