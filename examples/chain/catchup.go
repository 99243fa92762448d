package main

import (
	"context"
	"errors"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/snowman"
	"github.com/tessellate/peersample/examples/chain/store"
)

// catchUp takes a stretch of final blocks each time that the votes show the node to be behind.
// It believes no single peer: polls say which blocks are final, and each ID proves its block.
func (v *validator) catchUp(ctx context.Context) error {
	for {
		select {
		case <-v.behind:
		case <-ctx.Done():
			return ctx.Err()
		}
		final, witnesses, err := v.askWitnesses(ctx)
		if err != nil {
			v.log.Debug("cannot catch up yet", "why", err)
			continue
		}
		if err := v.settleAll(ctx, final, witnesses); err != nil {
			return err
		}
	}
}

// askWitnesses makes polls of the second kind, beside the schedule of votes.
func (v *validator) askWitnesses(ctx context.Context) (final snowman.Branch, witnesses ballots, err error) {
	q := query{askFinal, v.ledger.final() + 1}
	var polls [snowman.WitnessPolls][]snowman.Branch
	for i := range polls {
		result, err := v.sampler.Poll(ctx, peersample.PollRequest{Request: round, Query: q.encode()})
		if err != nil {
			return final, nil, err
		}
		witnesses = v.collect(askFinal, result.Votes)
		polls[i] = witnesses.branches()
	}
	return snowman.Witness(q.from, polls), witnesses, nil
}

// settleAll stops at a block that it can't fetch, and the next attempt has other witnesses.
func (v *validator) settleAll(ctx context.Context, final snowman.Branch, witnesses ballots) error {
	for i, id := range final.IDs {
		height := final.From + uint64(i)
		b, err := v.ledger.load(height, id)
		if errors.Is(err, store.ErrNoBlock) {
			if b, err = v.fetch(ctx, witnesses, snowman.Want{Height: height, ID: id}); err != nil {
				v.log.Debug("cannot catch up yet", "why", err)
				return nil
			}
		}
		if err != nil {
			return err
		}
		if err := v.ledger.settle(b); err != nil {
			return err
		}
	}
	return nil
}
