package server

import (
	"sync"
	"time"
)

const (
	// Making one kind of costly reply for strangers may take one part in rationParts of the time.
	rationParts = 50
	// Within rationBurst of that, each gets a new one.
	rationBurst = 5 * time.Second
	// oldestRation bounds a reply's age, since a stall of the process passes for work.
	oldestRation = 5 * time.Second
)

// ration makes a reply that anybody may ask for, one at a time. Beyond its share of the processor, it gives the last again.
type ration[Reply any] struct {
	now   func() time.Duration
	build func() (Reply, error)

	mu    sync.Mutex
	reply Reply
	err   error
	// paidAt is when the replies so far will have been within the share. It is zero before the first.
	paidAt time.Duration
}

// get returns a reply that others may be reading.
func (r *ration[Reply]) get() (Reply, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if began := r.now(); r.paidAt == 0 || r.paidAt-rationBurst <= began {
		r.reply, r.err = r.build()
		ended := r.now()
		r.paidAt = min(max(r.paidAt, began)+(ended-began)*rationParts, ended+rationBurst+oldestRation)
	}
	return r.reply, r.err
}
