package gossip

import "sync"

// maxAuthored bounds each half of the table, and is far more than gossipsub holds between validating and sending.
const maxAuthored = 8192

// authored has the hashes of the host's latest own messages, and of their IDs. A tracer is shown such a message
// only as it is sent, and without its ID. Until then a validator may yet refuse it, so it does not count as delivered.
type authored struct {
	mu           sync.Mutex
	newer, older map[uint64]uint64
}

func (a *authored) add(content, id uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.newer == nil || len(a.newer) >= maxAuthored {
		a.newer, a.older = map[uint64]uint64{}, a.newer
	}
	a.newer[content] = id
}

func (a *authored) idOf(content uint64) (id uint64, own bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if id, own = a.newer[content]; !own {
		id, own = a.older[content]
	}
	return id, own
}
