package poller

import (
	"sync"

	"github.com/tessellate/peersample"
)

// holders has the node that each lease of this process offers. Pollers share a daemon only if they
// share the host that it publishes, and the daemon can't tell the end of one from a Leave.
var holders = leaseTable{nodes: map[*lease]peersample.ID{}}

type leaseTable struct {
	mu    sync.Mutex
	nodes map[*lease]peersample.ID
}

func (t *leaseTable) enter(l *lease, node peersample.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.nodes[l] = node
}

func (t *leaseTable) remove(l *lease) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.nodes, l)
}

func (t *leaseTable) has(node peersample.ID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, held := range t.nodes {
		if held == node {
			return true
		}
	}
	return false
}

// allServe reports whether each poller of a node can vote.
func (t *leaseTable) allServe(node peersample.ID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for l, held := range t.nodes {
		if held == node && !l.serving.Load() {
			return false
		}
	}
	return true
}
