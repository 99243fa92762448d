package main

import (
	"context"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/finality"
)

const (
	// syncPolls are 5 s. Validators finalise a block at different times, so each is often behind for less.
	syncPolls = 20
	// leaseTerm is how long a validator that has stalled, as on a hung disk, stays off standby.
	leaseTerm = 10 * time.Second
)

// round takes the samples of a node that is cut off too. Attackers may have more than their share of
// those, so allow this only where, as here, no sample can make anything final.
var round = peersample.Request{Count: finality.PollSize, AllowPartial: true}

// vote runs one schedule of polls for as long as it can. Its results come in order, while the
// question changes with what the validator has heard.
func (v *validator) vote(ctx context.Context) error {
	schedule := peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: round}, NextQuery: v.ledger.Query}
	var behind int
	for event, err := range v.sampler.Polls(ctx, schedule) {
		if err != nil {
			return samplerError{err}
		}
		v.polled.Store(&polled{at: time.Now(), refusal: event.Refusal})
		outcome, err := v.count(ctx, event)
		if err != nil {
			return err
		}
		v.polled.Store(&polled{at: time.Now(), refusal: event.Refusal, counted: true})
		// A validator that is syncing is of no use to those who sample it. A refused poll ends its
		// standby too, since the peers that it lacks may be waiting for this one.
		if behind++; !outcome.Behind {
			behind = 0
		}
		standby, expiry := behind >= syncPolls, leaseTerm
		if standby {
			expiry = 0
		}
		if err := v.sampler.SetStandby(ctx, standby, expiry); err != nil {
			return samplerError{err}
		}
	}
	return nil
}

// count gives a poll to the ledger, and fetches what that wants. A missing vote stays missing: asking
// another peer in its place would favour whoever answers fastest.
func (v *validator) count(ctx context.Context, event peersample.PollEvent) (finality.Outcome, error) {
	if event.Refusal != nil {
		return finality.Outcome{}, nil
	}
	replies := make([][]byte, len(event.Votes))
	for i, vote := range event.Votes {
		if vote.Err != nil {
			v.log.Debug("missing vote", "peer", vote.Peer.Addr, "why", vote.Err)
		} else {
			replies[i] = vote.Reply
		}
	}
	outcome, err := v.ledger.Count(time.Now(), event.Query, replies)
	for _, want := range outcome.Wants {
		v.startFetch(ctx, want, event.Votes[want.Peer].Peer)
	}
	return outcome, err
}
