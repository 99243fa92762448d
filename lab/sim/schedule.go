package sim

import (
	"iter"
	"sync"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/trace"
)

const (
	// ticksPerStep cuts a step into ticks no longer than the fastest packet takes. About one tick's stations can run at once.
	ticksPerStep = int((core.Step + network.MinDelay - 1) / network.MinDelay)
	// A tick has jobsPerWorker for each worker, so that the others have work while one is held up. A batch has at most mostBatch stations.
	jobsPerWorker, mostBatch = 8, 32
)

// batch is a run of stations within one tick.
type batch struct {
	from, to int
	// first and last are the phases of its first and last station.
	first, last time.Duration
	trace       *trace.Writer // nil if the run is not traced
}

// cutBatches divides the stations, which are in order of phase. A traced run has a file for
// each batch, so its batches are few and the same for any number of workers.
func cutBatches(stations []station, workers int, traced bool) (batches []batch) {
	size := min(len(stations)/(ticksPerStep*jobsPerWorker*workers)+1, mostBatch)
	if traced {
		size = max(len(stations)/(ticksPerStep*tracesPerTick)+1, leastTraced)
	}
	const tick = core.Step / time.Duration(ticksPerStep)
	for i := range stations {
		phase, last := stations[i].phase, len(batches)-1
		if last < 0 || i-batches[last].from == size || phase/tick != batches[last].first/tick {
			batches, last = append(batches, batch{from: i, first: phase}), last+1
		}
		batches[last].to, batches[last].last = i+1, phase
	}
	return batches
}

// job is one step of one batch. Jobs are numbered in order of time, from the start of the run.
type job int

// schedule hands out the jobs in order. One may start once all have ended whose packets
// could reach it in time, so workers never have to wait for each other all at once.
type schedule struct {
	batches []batch

	lock  sync.Mutex
	moved sync.Cond
	// All jobs before oldest have ended, and next is the first that nobody has taken.
	oldest, next job
	// ended holds the jobs between those that have ended.
	ended map[job]bool
}

func newSchedule(batches []batch) *schedule {
	s := &schedule{batches: batches, ended: map[job]bool{}}
	s.moved.L = &s.lock
	return s
}

func (s *schedule) batch(j job) *batch { return &s.batches[int(j)%len(s.batches)] }

// cycle returns the start of the step that holds a job.
func (s *schedule) cycle(j job) time.Duration {
	return time.Duration(int(j)/len(s.batches)) * core.Step
}

// jobs yields one worker's jobs before end, each when it may start.
func (s *schedule) jobs(end job) iter.Seq[job] {
	return func(yield func(job) bool) {
		s.lock.Lock()
		for more := true; more && s.next < end; {
			j := s.next
			for s.next++; !s.mayStart(j); {
				s.moved.Wait()
			}
			s.lock.Unlock()
			more = yield(j)
			s.lock.Lock()
			s.end(j)
		}
		s.lock.Unlock()
	}
}

func (s *schedule) mayStart(j job) bool {
	return s.cycle(j)+s.batch(j).last < s.cycle(s.oldest)+s.batch(s.oldest).first+network.MinDelay
}

func (s *schedule) end(j job) {
	if j != s.oldest {
		s.ended[j] = true
		return
	}
	for s.oldest++; s.ended[s.oldest]; s.oldest++ {
		delete(s.ended, s.oldest)
	}
	s.moved.Broadcast()
}
