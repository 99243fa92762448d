package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/snowman"
	"github.com/tessellate/peersample/examples/chain/transfer"
)

const (
	// maxFetches bounds the blocks on their way. Liars in a fifth of the prefixes, who name
	// blocks and never send them, keep about 50 busy.
	maxFetches = 128
	// usualTime is what a block may take. It has room for three round trips of 300 ms, and for
	// the largest block at 1 Mbit/s.
	usualTime = 3 * time.Second
)

// fetches are the blocks on their way. Each comes only once, so that it has the whole link.
type fetches struct {
	mu     sync.Mutex
	coming map[block.ID]bool
	// slowness doubles usualTime so many times, for blocks that the node can't do without. One long
	// limit would let each liar hold such a block up, and one short limit would shut out slow links.
	slowness int
}

// begin reserves a block, and returns how long it may take.
func (f *fetches) begin(id block.ID, patient bool) (limit time.Duration, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.coming[id] || len(f.coming) >= maxFetches {
		return 0, false
	}
	if f.coming == nil {
		f.coming = map[block.ID]bool{}
	}
	f.coming[id] = true
	if !patient {
		return usualTime, true
	}
	return usualTime << f.slowness, true
}

func (f *fetches) end(id block.ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.coming, id)
}

// learn takes the time that a patient fetch has taken, whether or not its block has come.
func (f *fetches) learn(took time.Duration, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch limit := usualTime << f.slowness; {
	case errors.Is(err, context.DeadlineExceeded) && limit < transfer.MaxTime:
		f.slowness++
	case err == nil && took < limit/4 && f.slowness > 0:
		f.slowness--
	}
}

// startFetch gets blocks in the background from one of their holders, unless the first is on its
// way. If that fails, a later poll names them again, with other holders.
func (v *validator) startFetch(ctx context.Context, want snowman.Want) {
	holder := want.Holders[rand.IntN(len(want.Holders))]
	if holder.Peer.Expired(time.Now()) {
		return
	}
	v.jobs.Go(func() error {
		// One connection for all: a new one for each block would take longer than blocks do to be made.
		client := transfer.NewClient(v.local.Addr(), *holder.Peer)
		defer client.Close()
		for i, id := range want.IDs {
			height := want.From + uint64(i)
			if !holder.Has(height, id) {
				break
			}
			if taken, err := v.fetch(ctx, client, height, id, want.Patient); !taken || err != nil {
				return err
			}
		}
		return nil
	})
}

// fetch offers a block to the ledger, and says whether that has taken it.
func (v *validator) fetch(ctx context.Context, from *transfer.Client, height uint64, id block.ID, patient bool) (bool, error) {
	limit, ok := v.fetches.begin(id, patient)
	if !ok {
		return false, nil
	}
	defer v.fetches.end(id)
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	began := time.Now()
	b, err := from.Fetch(ctx, height, id)
	if patient {
		v.fetches.learn(time.Since(began), err)
	}
	if err != nil {
		v.log.Debug("cannot fetch block", "height", height, "why", err)
		return false, nil
	}
	return v.ledger.offer(b)
}
