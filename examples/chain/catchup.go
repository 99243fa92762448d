package main

import (
	"context"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/snowman"
)

// compareEvery is how often a new validator that is not behind asks whether it is level.
const compareEvery = 2 * time.Second

// catchUp finalises a stretch of blocks each time that the votes show the node to be behind.
// It believes no single peer: polls say which blocks are final. The votes bring the blocks, as ever.
func (v *validator) catchUp(ctx context.Context) error {
	for {
		select {
		case <-v.behind:
		case <-time.After(compareEvery):
			v.compare(ctx)
			continue
		case <-ctx.Done():
			return ctx.Err()
		}
		final, err := v.askWitnesses(ctx)
		if err != nil {
			v.log.Debug("cannot catch up yet", "why", err)
			continue
		}
		if err := v.ledger.settle(final); err != nil {
			return err
		}
	}
}

// askWitnesses makes polls of the second kind, beside the schedule of votes.
func (v *validator) askWitnesses(ctx context.Context) (snowman.Branch, error) {
	q := query{askFinal, v.ledger.final()}
	var polls [snowman.WitnessPolls][]snowman.Vote
	for i := range polls {
		result, err := v.sampler.Poll(ctx, peersample.PollRequest{Request: round, Query: q.encode()})
		if err != nil {
			return snowman.Branch{}, err
		}
		polls[i] = v.collect(askFinal, result.Votes)
	}
	return snowman.Witness(q.from, polls), nil
}

// compare lets a new validator join a chain that stands still, as one does whose only maker is new.
func (v *validator) compare(ctx context.Context) {
	if !v.ledger.follows() {
		return
	}
	result, err := v.sampler.Poll(ctx, peersample.PollRequest{Request: round, Query: query{askJoined, v.ledger.final()}.encode()})
	if err != nil {
		v.log.Debug("cannot compare yet", "why", err)
		return
	}
	v.ledger.compare(v.collect(askJoined, result.Votes))
}
