package main

import (
	"context"
	"iter"
	"log/slog"
	"slices"
	"testing"

	"github.com/tessellate/peersample/lab/snowball"
)

// script is a carrier whose polls are given, and which keeps the node's own vote.
type script struct {
	tallies []snowball.Tally
	vote    snowball.Colour
}

func (s *script) answer(_ context.Context, vote snowball.Colour) error {
	s.vote = vote
	return nil
}

func (s *script) polls(context.Context) iter.Seq2[outcome, error] {
	return func(yield func(outcome, error) bool) {
		for _, votes := range s.tallies {
			if !yield(outcome{votes: votes}, nil) {
				return
			}
		}
	}
}

func TestAPreferenceFromASplitGivesWayAfterTheHeal(t *testing.T) {
	split := slices.Repeat([]snowball.Tally{{snowball.Blue: snowball.PollSize}}, 200)
	healed := slices.Repeat([]snowball.Tally{{snowball.Red: 16, snowball.Blue: 4}}, snowball.Streak)
	c := &script{tallies: slices.Concat(split, healed)}
	var reports []snowball.Colour
	err := vote(t.Context(), c, snowball.Red, slog.New(slog.DiscardHandler), func(colour snowball.Colour) { reports = append(reports, colour) })
	if err != nil || !slices.Equal(reports, []snowball.Colour{snowball.Blue, snowball.Red}) || c.vote != snowball.Red {
		t.Errorf("it reported %v and votes %v, with the error %v", reports, c.vote, err)
	}
}
