package main

import (
	"context"

	"github.com/tessellate/peersample"
)

// answer replies to queries. It does so from the start, even while the node is refused or behind:
// if nodes waited for each other, a network that restarts would never vote.
func (v *validator) answer(ctx context.Context) error {
	return samplerError{peersample.AnswerQueries(ctx, v.sampler, func(q peersample.Query) ([]byte, bool) {
		return v.ledger.Answer(q.Data)
	})}
}
