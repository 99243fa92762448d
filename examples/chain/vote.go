package main

import (
	"context"
	"errors"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/snowman"
)

// maxLag is how far a node's final block may trail the network's before it asks witnesses.
// Nodes finalise a block at slightly different times, so a small lag is usual.
const maxLag = 2

// shortPolls are 20 s. A start is usually short of peers for less than that.
const shortPolls = 80

// vote runs one schedule of polls for as long as it can. Its rounds stay independent, and its
// results in order, while the question moves up with the last final block.
func (v *validator) vote(ctx context.Context) error {
	schedule := peersample.PollSchedule{
		PollRequest: peersample.PollRequest{Request: round},
		NextQuery:   func() []byte { return query{askPreferred, v.ledger.final()}.encode() },
	}
	short := 0
	for event, ended := range v.sampler.Polls(ctx, schedule) {
		// A refusal or an error comes with no votes, which ends every streak.
		votes := v.collect(askPreferred, event.Votes)
		wants, err := v.ledger.record(votes, v.node.Load())
		if err != nil {
			return err
		}
		for _, want := range wants {
			v.startFetch(ctx, want)
		}
		if ended != nil || event.Refusal != nil {
			v.current.Store(false)
		} else {
			ended = v.keepUp(ctx, votes)
		}
		if short++; !errors.Is(event.Refusal, peersample.ErrTooFewPeers) {
			short = 0
		}
		// Only a poll shows that the node may leave standby, and the peers that it lacks may be
		// on standby for want of this one.
		if ended == nil && short >= shortPolls {
			ended = v.sampler.SetStandby(ctx, false, 0)
		}
		if ended != nil {
			return samplerError{ended}
		}
	}
	return nil
}

// keepUp compares the node's chain with the network's.
func (v *validator) keepUp(ctx context.Context, votes []snowman.Vote) error {
	if len(snowman.FinalAbove(votes, v.ledger.final()+maxLag)) >= snowman.Majority && v.ledger.canSettle(votes) {
		select {
		case v.behind <- struct{}{}:
		default: // it is catching up already
		}
	}
	// A node that lacks final blocks is a missing vote for whoever samples it. On standby it is
	// sampled only if the network needs it for its floor, so this can't halt the network.
	tip, _ := v.ledger.tip()
	stale := len(snowman.FinalAbove(votes, tip)) >= snowman.Majority
	v.current.Store(!stale)
	return v.sampler.SetStandby(ctx, stale, 0)
}
