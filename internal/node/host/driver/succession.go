package driver

import (
	"context"
	"slices"
	"sync"
)

// maxSucceeded is more streams than a program replaces at one time. Any more get newly drawn peers.
const maxSucceeded = 64

// Succession lets a new stream carry on from one that has ended. As a new user it would
// be independent too, but would need as many draws again as the last one has just had.
type Succession struct {
	mu sync.Mutex
	// streams are in the order of their starts.
	streams []succeeded
}

type succeeded struct {
	user *User
	// done is closed when the stream ends. Its context must not be kept, since that refers to all that the stream had.
	done <-chan struct{}
}

func (s succeeded) ended() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

// Take returns the user of the latest stream that has ended, or else the given one. It is taken until running ends.
func (s *Succession) Take(running context.Context, user *User) *User {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, earlier := range slices.Backward(s.streams) {
		if earlier.ended() {
			user, s.streams = earlier.user, slices.Delete(s.streams, i, i+1)
			break
		}
	}
	if len(s.streams) == maxSucceeded {
		s.streams = slices.Delete(s.streams, 0, 1)
	}
	s.streams = append(s.streams, succeeded{user, running.Done()})
	return user
}
