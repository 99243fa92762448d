package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/snowman"
)

// clones is a network in which one validator answers for every prefix.
type clones struct {
	sampler
	of *validator
}

func (c clones) Poll(_ context.Context, request peersample.PollRequest) (result peersample.PollResult, err error) {
	q, _ := parseQuery(request.Query)
	r, err := c.of.replyTo(q)
	if err != nil {
		return result, err
	}
	key, err := peersample.NewServiceKey(c.of.store.Key.Public().(ed25519.PublicKey))
	signed := r.sign(q.kind, c.of.store.Key, peersample.ID{})
	for i := range uint32(snowman.PollSize) {
		peer := peersample.Peer{ServiceKey: key, Prefix: peersample.Prefix{AS: 1 + i}}
		result.Votes = append(result.Votes, peersample.Vote{Peer: peer, Reply: signed})
	}
	return result, err
}

func TestAMakerWithANewDiskJoinsOnceThePeersThatItAsksHave(t *testing.T) {
	for _, peersJoined := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			v, peer := openValidator(t, dir), openValidator(t, t.TempDir())
			b := extend(t, peer)
			_, err := v.ledger.offer(b)
			must(t, err)
			for _, each := range []*validator{v, peer} {
				_, chain, err := each.store.Read(0, maxIDs)
				must(t, err)
				must(t, each.ledger.settle(chain))
			}
			peer.ledger.joined.Store(peersJoined)
			v.sampler, v.log = clones{of: peer}, slog.New(slog.DiscardHandler)
			ctx, cancel := context.WithCancel(t.Context())
			ended := make(chan error)
			go func() { ended <- v.catchUp(ctx) }()
			for range 4 * snowman.Streak {
				result, err := v.sampler.Poll(ctx, peersample.PollRequest{Query: query{askPreferred, 1}.encode()})
				must(t, err)
				_, err = v.ledger.record(v.collect(askPreferred, result.Votes), &facts{required: 16})
				must(t, err)
				time.Sleep(peersample.DefaultInterval)
			}
			cancel()
			if err := <-ended; !errors.Is(err, context.Canceled) {
				t.Fatal(err)
			}
			must(t, v.store.Close())
			if joined, isNew := v.ledger.joined.Load(), openValidator(t, dir).store.New; joined != peersJoined || isNew == peersJoined {
				t.Errorf("among peers that have joined (%t), joined is %t, and its store is new: %t", peersJoined, joined, isNew)
			}
		})
	}
}
