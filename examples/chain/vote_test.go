package main

import (
	"context"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/snowman"
)

type standbySwitch struct {
	sampler
	on bool
	// refusals are the results of its polls.
	refusals []error
}

func (s *standbySwitch) Polls(context.Context, peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		for _, refusal := range s.refusals {
			if !yield(peersample.PollEvent{Refusal: refusal}, nil) {
				return
			}
		}
	}
}

func TestAValidatorThatLongLacksPeersLeavesStandby(t *testing.T) {
	short := slices.Repeat([]error{peersample.ErrTooFewPeers}, shortPolls)
	for name, c := range map[string]struct {
		refusals []error
		stays    bool
	}{
		"short of peers for long": {short, false},
		"twice briefly":           {slices.Concat(short[1:], []error{peersample.ErrCatchingUp}, short[1:]), true},
		"cut off":                 {slices.Repeat([]error{peersample.ErrCutOff}, 2*shortPolls), true},
	} {
		v, standby := openValidator(t, t.TempDir()), &standbySwitch{on: true, refusals: c.refusals}
		v.sampler = standby
		v.node.Store(new(facts))
		if must(t, v.vote(t.Context())); standby.on != c.stays {
			t.Errorf("%s: standby is %t", name, standby.on)
		}
	}
}

func (s *standbySwitch) SetStandby(_ context.Context, on bool, _ time.Duration) error {
	s.on = on
	return nil
}

func TestOnlyMostOfARoundCanShowANodeToBeBehind(t *testing.T) {
	v, standby := openValidator(t, t.TempDir()), new(standbySwitch)
	v.sampler, v.behind = standby, make(chan struct{}, 1)
	extend(t, v)
	for _, c := range []struct {
		peers            int
		final            uint64
		stale, catchesUp bool
	}{
		{snowman.Majority - 1, 1000, false, false},
		{snowman.Majority, 2, true, false},
		{snowman.PollSize, 1, false, false},
		{snowman.Majority, maxLag + 1, true, true},
	} {
		must(t, v.keepUp(t.Context(), slices.Repeat([]snowman.Vote{{Final: c.final}}, c.peers)))
		if standby.on != c.stale || v.current.Load() == c.stale || (len(v.behind) == 1) != c.catchesUp {
			t.Errorf("%+v: standby %v, current %v, catching up %v", c, standby.on, v.current.Load(), len(v.behind) == 1)
		}
	}
}
