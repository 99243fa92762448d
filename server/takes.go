package server

import (
	"context"
	"slices"
	"sync"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// mostTakers bounds the callers whose word is remembered. The one that has been silent longest is forgotten.
const mostTakers = 256

// takes ends the calls of TakeQueries that their callers have said are over. Behind a tunnel such a call
// can arrive after that word, and its hang-up later still. It would then override its caller's standing reply.
type takes struct {
	mu sync.Mutex
	// over has the last such call of each caller, the latest word last.
	over []takeID
	open map[*takeID]context.CancelFunc
}

type takeID struct{ caller, number uint64 }

func (last takeID) covers(id takeID) bool {
	return id.caller == last.caller && id.number <= last.number
}

// begin returns a context that ends once the call is over, which it may be already. A call without an ID never is.
func (t *takes) begin(ctx context.Context, m *pb.CallID) (_ context.Context, end func()) {
	if m == nil {
		return ctx, func() {}
	}
	id := &takeID{m.GetCaller(), m.GetNumber()}
	ctx, cancel := context.WithCancel(ctx)
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.ContainsFunc(t.over, func(last takeID) bool { return last.covers(*id) }) {
		cancel()
	}
	if t.open == nil {
		t.open = map[*takeID]context.CancelFunc{}
	}
	t.open[id] = cancel
	return ctx, func() {
		cancel()
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.open, id)
	}
}

// endUpTo ends a call and its caller's earlier ones, whether they are open or still to come.
func (t *takes) endUpTo(m *pb.CallID) {
	if m == nil {
		return
	}
	last := takeID{m.GetCaller(), m.GetNumber()}
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.over, func(id takeID) bool { return id.caller == last.caller }); i >= 0 {
		last.number = max(last.number, t.over[i].number) // this word may be late too
		t.over = slices.Delete(t.over, i, i+1)
	} else if len(t.over) == mostTakers {
		t.over = slices.Delete(t.over, 0, 1)
	}
	t.over = append(t.over, last)
	for id, cancel := range t.open {
		if last.covers(*id) {
			cancel()
		}
	}
}
