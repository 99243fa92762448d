package main

import (
	"context"
	"iter"
	"log/slog"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/lab/snowball"
)

// reportEvery is how many polls pass between two reports of why no colour is steady.
const reportEvery = 20

// request is for a round without repeats, so that no peer votes twice.
var request = peersample.Request{Count: snowball.PollSize, MinDistinct: snowball.PollSize}

// A carrier takes votes between this node and others.
type carrier interface {
	// answer has the node give this vote for some seconds at least.
	answer(ctx context.Context, vote snowball.Colour) error
	// polls yields the outcome of each poll, in the order of their rounds. An error ends it.
	polls(ctx context.Context) iter.Seq2[outcome, error]
}

// outcome is that of one poll. A refused poll has no votes, which ends a streak. A missing
// vote stays missing: drawing again would favour whoever answers fastest.
type outcome struct {
	votes snowball.Tally
	// fault is the refusal, or why one of the missing votes is missing.
	fault error
}

func (o *outcome) count(reply []byte, err error) {
	if err != nil {
		o.fault = err
		return
	}
	o.votes.Add(reply)
}

// vote polls until ctx ends, and reports each new colour that a streak of polls backs. None is
// final: in a split each side can have a streak for its own, and one must give way afterwards.
func vote(ctx context.Context, c carrier, initial snowball.Colour, log *slog.Logger, prefers func(snowball.Colour)) error {
	state, reported, count := snowball.State{Preferred: initial}, snowball.Colours, 0
	if err := c.answer(ctx, initial); err != nil {
		return err
	}
	for poll, err := range c.polls(ctx) {
		if err != nil {
			return err
		}
		state.Record(poll.votes)
		// Were this program to stop, its answer would expire and the node leave others' polls.
		if err := c.answer(ctx, state.Preferred); err != nil {
			return err
		}
		switch count++; {
		case state.Steady() && state.Preferred != reported:
			reported = state.Preferred
			prefers(reported)
		case !state.Steady() && count%reportEvery == 0 && poll.fault != nil:
			log.Info("no colour is steady", "red", poll.votes[snowball.Red], "blue", poll.votes[snowball.Blue], "missing", poll.fault)
		}
	}
	return nil
}
