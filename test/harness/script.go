package harness

import (
	"context"
	"iter"

	"github.com/tessellate/peersample"
)

// Script is a source of neighbours that yields each Neighbourhood or error that the test sends it.
type Script chan any

func (s Script) Neighbours(ctx context.Context, _ peersample.NeighboursRequest) iter.Seq2[peersample.Neighbourhood, error] {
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
