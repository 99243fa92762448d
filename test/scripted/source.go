// Package scripted gives tests a source of neighbours that says what they choose.
package scripted

import (
	"context"
	"iter"

	"github.com/tessellate/peersample"
)

// Source yields each Neighbourhood or error that the test sends it.
type Source chan any

func (s Source) Neighbours(ctx context.Context, _ peersample.NeighboursRequest) iter.Seq2[peersample.Neighbourhood, error] {
	return func(yield func(peersample.Neighbourhood, error) bool) {
		for {
			var event any
			select {
			case event = <-s:
			case <-ctx.Done():
				event = ctx.Err()
			}
			hood, _ := event.(peersample.Neighbourhood)
			if err, _ := event.(error); !yield(hood, err) || err != nil {
				return
			}
		}
	}
}
