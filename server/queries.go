package server

import (
	"context"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/node/host/latest"
)

// streamQuery is what a stream's next poll asks.
type streamQuery = latest.Query

// namesakes are the open streams of one name. SetQuery changes them all, since the
// newest may be a request that was given up and came late.
type namesakes struct {
	*subject
	// members counts those that have joined or wait to. It and queries are guarded by streamQueries.mu.
	members int
	queries map[*streamQuery]struct{}
}

// streamQueries has the open streams that have names.
type streamQueries struct {
	mu     sync.Mutex
	byName map[string]*namesakes
}

func (q *streamQueries) locked(use func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	use()
}

// join gives a stream a name until leave is called. That raises the name's revision, so that no earlier change fits its query.
func (q *streamQueries) join(name string, query *streamQuery) (leave func()) {
	var all *namesakes
	q.locked(func() {
		if q.byName == nil {
			q.byName = map[string]*namesakes{}
		}
		if all = q.byName[name]; all == nil {
			all = &namesakes{subject: newSubject(), queries: map[*streamQuery]struct{}{}}
			q.byName[name] = all
		}
		all.members++
	})
	all.turn <- struct{}{}
	q.locked(func() { all.queries[query] = struct{}{} })
	all.end()
	return func() {
		q.locked(func() {
			delete(all.queries, query)
			if all.members--; all.members == 0 {
				delete(q.byName, name)
			}
		})
	}
}

func (s *service) SetQuery(ctx context.Context, m *pb.SetQueryRequest) (*pb.SetQueryResponse, error) {
	var all *namesakes
	if s.queries.locked(func() { all = s.queries.byName[m.GetName()] }); all == nil {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no open stream of polls has the name %q", m.GetName()))
	}
	revision, err := all.change(ctx, m.IfRevision, func() error {
		s.queries.locked(func() {
			for query := range all.queries {
				query.Store(new(m.GetQuery()))
			}
		})
		return nil
	})
	return &pb.SetQueryResponse{Revision: revision}, err
}
