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
// A block is not sent anywhere: peers see it in this node's replies, and fetch it.
func (v *validator) propose(ctx context.Context, meanGap time.Duration) error {
	for meanGap > 0 {
		select {
		case <-time.After(time.Duration(mathrand.ExpFloat64() * float64(meanGap))):
		case <-ctx.Done():
			return ctx.Err()
		}
		payload := make([]byte, mathrand.IntN(block.MaxPayload+1))
		rand.Read(payload)
		b, err := v.ledger.Propose(time.Now(), payload)
		if err != nil {
			return err
		}
		if b != nil {
			v.log.Debug("made", "height", b.Height, "id", b.ID.String())
		}
	}
	return nil
}
