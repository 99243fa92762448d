package main

import (
	"context"
	"iter"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/lab/snowball"
)

// overPolls carries votes over the sampler's own port, through an embedded node or a daemon.
type overPolls struct{ node peersample.Voter }

func (p overPolls) answer(ctx context.Context, vote snowball.Colour) error {
	return p.node.SetReply(ctx, []byte{byte(vote)}, peersample.DefaultReplyExpiry)
}

func (p overPolls) polls(ctx context.Context) iter.Seq2[outcome, error] {
	schedule := peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: request}}
	return func(yield func(outcome, error) bool) {
		for event, err := range p.node.Polls(ctx, schedule) {
			o := outcome{fault: event.Refusal}
			for _, vote := range event.Votes {
				o.count(vote.Reply, vote.Err)
			}
			if !yield(o, err) {
				return
			}
		}
	}
}
