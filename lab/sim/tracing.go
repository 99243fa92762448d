package sim

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/trace"
)

// tracesPerGroup keeps a traced run's open files near 200 at most. It is also
// the most workers that such a run can keep busy.
const tracesPerGroup = 16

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
	return s.traceSplits(filepath.Join(dir, "trace-000.jsonl"))
}

func (s *simulation) traceSplits(path string) error {
	type change struct {
		at   time.Duration
		name string
	}
	var changes []change
	for _, window := range s.plan.Network.Windows {
		if window.Cuts() {
			changes = append(changes, change{window.From, "split"}, change{window.To, "heal"})
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	file, err := trace.Create(path)
	if err != nil {
		return err
	}
	for _, c := range changes {
		if c.at < s.plan.Duration {
			file.Network(c.at, c.name)
		}
	}
	return file.Close()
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
