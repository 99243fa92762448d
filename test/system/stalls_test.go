//go:build linux

package system

import (
	"context"
	"slices"
	"sync"
	"time"
)

// stalls knows when the test's own process has stood still. No daemon has a say in that, and what
// is timed then shows nothing about one. So a test leaves it out, and measures for that much longer.
type stalls struct {
	mu sync.Mutex
	// seen is when the process last ran, and past has the beginning and the end of each stall.
	seen time.Time
	past [][2]time.Time
}

const (
	leastStall = 100 * time.Millisecond
	// aftermath is how long the packets that a stall has held up take to pass.
	aftermath = 300 * time.Millisecond
)

func watchStalls(ctx context.Context) *stalls {
	s := &stalls{seen: time.Now()}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(leastStall / 10) {
			s.mu.Lock()
			s.noteRunning()
			s.mu.Unlock()
		}
	}()
	return s
}

func (s *stalls) noteRunning() {
	now := time.Now()
	if now.Sub(s.seen) >= leastStall {
		s.past = append(s.past, [2]time.Time{s.seen, now})
	}
	s.seen = now
}

// touch reports whether a stall or its aftermath lies in a time that has passed.
func (s *stalls) touch(from, to time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteRunning()
	return slices.ContainsFunc(s.past, func(stall [2]time.Time) bool { return stall[0].Before(to) && stall[1].Add(aftermath).After(from) })
}
