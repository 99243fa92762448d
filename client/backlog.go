package client

import (
	"sync"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/clock"
)

// maxBacklog is more events than any valid stream has under way.
const maxBacklog = int(peersample.MaxAhead/peersample.MinInterval) + 2

// backlog holds the events that have come, until the application takes them or
// they are of no more use.
type backlog struct {
	added chan struct{}

	mu       sync.Mutex
	arrivals []arrival
}

func newBacklog() *backlog {
	return &backlog{added: make(chan struct{}, 1)}
}

func (b *backlog) add(a arrival) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.Refusal != nil {
		b.arrivals = nil
	}
	b.arrivals = append(b.arrivals, a)
	b.dropOvertaken()
	select {
	case b.added <- struct{}{}:
	default:
	}
}

// close lets all end. No add may follow.
func (b *backlog) close() { close(b.added) }

func (b *backlog) all(yield func(arrival) bool) {
	for range b.added {
		for a, ok := b.take(); ok; a, ok = b.take() {
			if !yield(a) {
				return
			}
		}
	}
}

func (b *backlog) take() (a arrival, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.dropOvertaken()
	if len(b.arrivals) == 0 {
		return arrival{}, false
	}
	a, b.arrivals = b.arrivals[0], b.arrivals[1:]
	return a, true
}

// dropOvertaken keeps a refusal until the round after it is due. By then so are all
// the rounds that it withdrew, and no reader holds them any more.
func (b *backlog) dropOvertaken() {
	for len(b.arrivals) > maxBacklog || len(b.arrivals) > 1 && b.arrivals[1].due <= clock.Now() {
		b.arrivals = b.arrivals[1:]
	}
}
