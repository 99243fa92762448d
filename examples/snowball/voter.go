package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/backing"
	"github.com/tessellate/peersample/lab/snowball"
)

// reportEvery is how many polls pass between two reports that nothing is decided.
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
	// backers are the peers that gave them.
	backers [snowball.Colours][]peersample.Peer
	// fault is the refusal, or why one of the missing votes is missing.
	fault error
}

func (o *outcome) count(peer peersample.Peer, reply []byte, err error) {
	if err != nil {
		o.fault = err
		return
	}
	o.votes.Add(reply)
	for colour, backers := range o.backers {
		if o.votes[colour] > len(backers) {
			o.backers[colour] = append(backers, peer)
		}
	}
}

// decision is the rule of Snowball, which is final only with the backing that one side of a split can't give.
type decision struct {
	snowball.State
	backing [snowball.Colours]backing.Count
	roll    backing.Roll
}

// record takes the next poll. It calls required only when a streak is long enough.
func (d *decision) record(o outcome, required func() int) {
	if d.Final {
		return
	}
	d.roll.Add(slices.Concat(o.backers[:]...), 0)
	for colour, backers := range o.backers {
		if len(backers) > snowball.PollSize/2 {
			d.backing[colour].Add(backers)
		} else {
			d.backing[colour] = backing.Count{}
		}
	}
	d.Record(o.votes)
	d.Final = d.Final && d.backing[d.Preferred].Enough(&d.roll, required())
}

// vote polls, and reports the colour once it is final. It goes on until ctx ends, since the
// others still need this node's votes.
func vote(ctx context.Context, c carrier, required func() int, initial snowball.Colour, log *slog.Logger, decided func(snowball.Colour)) error {
	state := decision{State: snowball.State{Preferred: initial}}
	var last outcome
	count := 0
	err := c.answer(ctx, initial)
	if err != nil {
		return err
	}
	for next, ended := range c.polls(ctx) {
		if ended != nil {
			err = ended
			break
		}
		last = next
		count++
		wasFinal := state.Final
		state.record(last, required)
		// Were this program to stop, its answer would expire and the node leave others' polls.
		if err = c.answer(ctx, state.Preferred); err != nil {
			break
		}
		switch {
		case state.Final && !wasFinal:
			decided(state.Preferred)
		case !state.Final && count%reportEvery == 0 && last.fault != nil:
			log.Info("undecided", "red", last.votes[snowball.Red], "blue", last.votes[snowball.Blue], "missing", last.fault)
		}
	}
	switch {
	case !state.Final:
		return fmt.Errorf("undecided: %w", errors.Join(err, last.fault))
	case ctx.Err() != nil:
		return nil
	}
	return err
}
