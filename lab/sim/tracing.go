package sim

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/tessellate/peersample/lab/trace"
)

const (
	// tracesPerGroup keeps a traced run's open files to a few hundred. It is also
	// the most workers that such a run can keep busy.
	tracesPerGroup = 16
	// leastTraced is the fewest stations to a file.
	leastTraced = 4
)

func (s *simulation) openTraces(dir string) (err error) {
	files := 0
	for _, batches := range s.batches {
		for i := range batches {
			files++
			if batches[i].trace, err = trace.Create(filepath.Join(dir, fmt.Sprintf("trace-%03d.jsonl", files))); err != nil {
				return err
			}
		}
	}
	return trace.WriteSplits(filepath.Join(dir, "trace-000.jsonl"), &s.plan.Network, s.plan.Duration)
}

func (s *simulation) closeTraces() (err error) {
	for _, batches := range s.batches {
		for _, b := range batches {
			if b.trace != nil {
				err = errors.Join(err, b.trace.Close())
			}
		}
	}
	return err
}
