package main

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"time"

	"github.com/tessellate/peersample/examples/chain/block"
)

// propose makes blocks of random bytes at random times, as a miner would. Validators take no
// turns, so two often build on one parent, and the polls must choose between the rivals.
// A block is not sent anywhere: peers see it in this node's votes, and fetch it.
func (v *validator) propose(ctx context.Context, meanGap time.Duration) error {
	for meanGap > 0 {
		select {
		case <-time.After(time.Duration(mathrand.ExpFloat64() * float64(meanGap))):
		case <-ctx.Done():
			return ctx.Err()
		}
		if !v.current.Load() || !v.ledger.joined.Load() {
			continue
		}
		payload := make([]byte, mathrand.IntN(block.MaxPayload+1))
		rand.Read(payload)
		height, parent := v.ledger.tip()
		b, err := block.Make(v.store.Key, parent, height+1, time.Now(), payload)
		if err != nil {
			return err
		}
		if _, err := v.ledger.offer(b); err != nil {
			return err
		}
	}
	return nil
}
