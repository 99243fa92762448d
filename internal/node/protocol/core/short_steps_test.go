package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// eachShortStep runs a test at the steps that a driver takes after an overflow, and under ever heavier floods.
func eachShortStep(t *testing.T, test func(t *testing.T, step time.Duration)) {
	t.Helper()
	for _, step := range []time.Duration{Step / 8, Step / 16, Step / 25, Step / 125} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			test(t, step)
		})
	}
}

// stepEvery has the victim advance between the siege's steps too.
func (s *siege) stepEvery(step time.Duration) {
	each := s.each
	s.each = func() {
		for at := s.now - Step + step; at < s.now; at += step {
			s.victim.Advance(at, s.victim)
		}
		if s.advanced = s.now - Rest; each != nil {
			each()
		}
	}
}

func TestDrawsFollowDemandAtShortSteps(t *testing.T) {
	t.Parallel()
	eachShortStep(t, func(t *testing.T, step time.Duration) {
		s, c := idleSiege(t, 1000), &caller{habit: habit{gap: usualGap, unstated: true}}
		s.stepEvery(step)
		s.serve(jumpTime, c)
		if challenges := s.serve(30*time.Second, c); c.tooSoon > 0 || challenges > 100 {
			t.Errorf("%d seats came too soon, at %.0f challenges a second", c.tooSoon, challenges)
		}
	})
}

func TestLossOfAQuarterIsServedThroughAtShortSteps(t *testing.T) {
	t.Parallel()
	stops := allowMisses(t, 1)
	eachShortStep(t, func(t *testing.T, step time.Duration) {
		for seed := range uint64(3) {
			o := newOutage(t, 1500, uint64(step)+seed)
			o.settle(Config{})
			o.stepEvery(step)
			o.lose(25)
			stops.wantServed(o, 90*time.Second)
		}
	})
}

func TestACutIsSoundedAtShortSteps(t *testing.T) {
	t.Parallel()
	eachShortStep(t, func(t *testing.T, step time.Duration) {
		s, soundings := idleSiege(t, 2000), 0
		s.stepEvery(step)
		s.sent = func(d datagram) {
			if p := d.parse(); p.Kind == wire.Challenge && p.Flags&wire.Seat == 0 {
				soundings++
			}
		}
		s.blocked = s.prefixes * 34 / 100
		if s.passUntil(false, time.Minute); soundings < 80 {
			t.Errorf("it has made %d soundings", soundings)
		}
	})
}
