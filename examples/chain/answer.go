package main

import (
	"context"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/snowman"
)

// answer replies to every kind of query. It does so from the start, even while the node is
// refused or behind: if nodes waited for each other, a network that restarts would never vote.
func (v *validator) answer(ctx context.Context) error {
	err := peersample.AnswerQueries(ctx, v.sampler, func(asked peersample.Query) ([]byte, bool) {
		node := v.node.Load().id
		q, ok := parseQuery(asked.Data)
		if !ok || node == (peersample.ID{}) {
			return nil, false
		}
		r, err := v.replyTo(q)
		if err != nil {
			return nil, false
		}
		return r.sign(q.kind, v.store.Key, node), true
	})
	return samplerError{err}
}

func (v *validator) replyTo(q query) (reply, error) {
	if q.kind == askJoined && !v.ledger.joined.Load() {
		return reply{branch: snowman.Branch{From: q.from}}, nil
	}
	final, branch, err := v.store.Read(q.from, maxIDs)
	for q.kind == askFinal && len(branch.IDs) > 0 && q.from+uint64(len(branch.IDs)-1) > final {
		branch.IDs = branch.IDs[:len(branch.IDs)-1]
	}
	return reply{final, branch, q.kind == askPreferred && v.leaving.Load()}, err
}
