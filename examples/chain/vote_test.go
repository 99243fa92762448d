package main

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/examples/chain/snowman"
)

type standbySwitch struct {
	sampler
	on bool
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
