package main

import (
	"context"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/snowman"
)

const (
	// maxLag is how far a node's final block may trail the network's before it asks witnesses.
	// Nodes finalise a block at slightly different times, so a small lag is usual.
	maxLag = 2
	// maxFetches bounds the blocks on their way. Liars in a fifth of the prefixes, who name
	// blocks and never send them, keep about 50 busy.
	maxFetches = 128
)

// vote runs one schedule of polls for as long as it can. Its rounds stay independent, and its
// results in order, while the question moves up with the last final block.
func (v *validator) vote(ctx context.Context) error {
	schedule := peersample.PollSchedule{
		PollRequest: peersample.PollRequest{Request: round},
		NextQuery:   func() []byte { return query{askPreferred, v.ledger.final()}.encode() },
	}
	for event, ended := range v.sampler.Polls(ctx, schedule) {
		// A refusal or an error comes with no votes, which ends every streak.
		votes := v.collect(askPreferred, event.Votes)
		wants, err := v.ledger.record(votes.branches())
		if err != nil {
			return err
		}
		for _, want := range wants {
			v.startFetch(ctx, votes, want)
		}
		if ended != nil || event.Refusal != nil {
			v.current.Store(false)
		} else {
			ended = v.keepUp(ctx, votes)
		}
		if ended != nil {
			return samplerError{ended}
		}
	}
	return nil
}

// keepUp compares the node's chain with the network's.
func (v *validator) keepUp(ctx context.Context, votes ballots) error {
	if votes.finalBeyond(v.ledger.final() + maxLag) {
		select {
		case v.behind <- struct{}{}:
		default: // it is catching up already
		}
	}
	// A node that lacks final blocks is a missing vote for whoever samples it. On standby it is
	// sampled only if the network needs it for its floor, so this can't halt the network.
	tip, _ := v.ledger.tip()
	stale := votes.finalBeyond(tip)
	v.current.Store(!stale)
	return v.sampler.SetStandby(ctx, stale, 0)
}

// startFetch gets a block in the background, unless it is on its way. If that fails, a later
// poll names the block again, with other peers.
func (v *validator) startFetch(ctx context.Context, from ballots, want snowman.Want) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.fetching[want] || len(v.fetching) == maxFetches {
		return
	}
	v.fetching[want] = true
	v.jobs.Go(func() error {
		defer v.endFetch(want)
		b, err := v.fetch(ctx, from, want)
		if err != nil {
			v.log.Debug("no block", "why", err)
			return nil
		}
		return v.ledger.offer(b)
	})
}

func (v *validator) endFetch(want snowman.Want) {
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.fetching, want)
}
