package sim

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/lab/network"
)

func TestAStepWaitsForEveryStepThatCouldReachIt(t *testing.T) {
	const workers, cycles = 8, 6
	for _, count := range []int{1, 3, 40, 400} {
		stations := make([]station, count)
		for i := range stations {
			stations[i] = newStation(1, i)
		}
		slices.SortFunc(stations, func(a, b station) int { return cmp.Compare(a.phase, b.phase) })
		s, steps := newSchedule(cutBatches(stations, 1, false)), make([]atomic.Int64, count)
		nextStep := func(i int) time.Duration { return time.Duration(steps[i].Load())*core.Step + stations[i].phase }
		step := func(i int, now time.Duration) {
			for other := range stations {
				if at := nextStep(other); at+network.MinDelay <= now || other == i && at != now {
					t.Errorf("station %d of %d steps at %v, and station %d has yet to at %v", i, count, now, other, at)
				}
			}
			runtime.Gosched()
			steps[i].Add(1)
		}
		var all sync.WaitGroup
		for range workers {
			all.Go(func() {
				for j := range s.jobs(job(cycles * len(s.batches))) {
					for i := s.batch(j).from; i < s.batch(j).to; i++ {
						step(i, s.cycle(j)+stations[i].phase)
					}
				}
			})
		}
		all.Wait()
		for i := range steps {
			if made := steps[i].Load(); made != cycles {
				t.Fatalf("station %d of %d made %d steps", i, count, made)
			}
		}
	}
}
