package sim

import (
	"sync"
	"sync/atomic"
)

// crew is a set of goroutines that share the jobs of one tick after another.
type crew struct {
	wake []chan *shift
	left sync.WaitGroup
}

// shift is one tick's jobs. It ends when they are done, so a member that wakes
// late, as on a busy machine, holds up nobody.
type shift struct {
	do      func(member, job int)
	jobs    int64
	taken   atomic.Int64
	pending sync.WaitGroup
}

// startCrew starts a crew whose member 0 is the caller of share.
func startCrew(members int) *crew {
	c := &crew{}
	for member := 1; member < members; member++ {
		wake := make(chan *shift, 1)
		c.wake = append(c.wake, wake)
		c.left.Go(func() {
			for s := range wake {
				s.work(member)
			}
		})
	}
	return c
}

// share calls do once for each job, and returns when all have returned.
func (c *crew) share(jobs int, do func(member, job int)) {
	s := &shift{do: do, jobs: int64(jobs)}
	s.pending.Add(jobs)
	for _, wake := range c.wake {
		select {
		case wake <- s:
		default: // it has not yet woken for an earlier shift
		}
	}
	s.work(0)
	s.pending.Wait()
}

func (s *shift) work(member int) {
	done := 0
	for job := s.taken.Add(1) - 1; job < s.jobs; job = s.taken.Add(1) - 1 {
		s.do(member, int(job))
		done++
	}
	if done > 0 {
		s.pending.Add(-done)
	}
}

func (c *crew) stop() {
	for _, wake := range c.wake {
		close(wake)
	}
	c.left.Wait()
}
