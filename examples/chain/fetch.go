package main

import (
	"context"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/finality"
	"github.com/tessellate/peersample/examples/chain/transfer"
)

// startFetch gets a block in the background, and the final ones after it in the same reply.
// If that fails, a later poll names the block again, with another peer.
func (v *validator) startFetch(ctx context.Context, first finality.Want, peer peersample.Peer) {
	if peer.Expired(time.Now()) {
		return
	}
	v.jobs.Go(func() (err error) {
		client := transfer.NewClient(v.local.Addr(), peer)
		defer client.Close()
		for want := &first; want != nil; {
			want, err = v.fetch(ctx, client, *want)
		}
		return err
	})
}

// fetch gives the ledger a block, unless it is on its way already, and returns the next one to get.
func (v *validator) fetch(ctx context.Context, from *transfer.Client, want finality.Want) (*finality.Want, error) {
	began := time.Now()
	limit, end := v.fetches.Begin(began, want)
	if end == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	arrival, err := from.Fetch(ctx, want)
	took := time.Since(began)
	defer end(took, err)
	if err != nil {
		v.fetchFault.Store(&err)
		v.log.Debug("cannot fetch block", "height", want.Height, "why", err)
		return nil, nil
	}
	return v.ledger.Take(arrival)
}
