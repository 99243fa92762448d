package server

import (
	"sync"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/limit"
)

const (
	// Callers that keep a pace get fewer than promptRate refusals a second.
	promptRate, promptBurst = 120, 100
	spinTime                = 5 * time.Second
)

// spin notices callers that ask again as soon as they are refused, and so would take the CPU that an overloaded node lacks.
type spin struct {
	mu     sync.Mutex
	prompt limit.Bucket
	until  time.Duration
}

func newSpin(now time.Duration) *spin {
	return &spin{prompt: limit.NewBucket(now, promptRate, promptBurst), until: now}
}

// holds counts a refusal, and reports whether it must wait.
func (s *spin) holds(now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.prompt.Take(now) {
		s.until = now + spinTime
	}
	return now < s.until
}
