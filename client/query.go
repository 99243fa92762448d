package client

import (
	"bytes"
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/node/host/fresh"
)

// queryWait is how long results may wait for a new query to reach the daemon.
const queryWait = fresh.Grace / 4

// querySetter changes the query of one of the daemon's streams, by one call at a time.
type querySetter struct {
	client   *Client
	name     string
	revision revision
	calls    *sync.WaitGroup
	// done, unless it is nil, gives the outcome of the call that is under way. Until then that call has known, the daemon's query.
	done  chan error
	known []byte
	// ahead says that the daemon starts its polls without waiting for the reader, so the reader gains nothing by waiting for it.
	ahead bool
}

// set sends a query, unless the last is still on its way. The error may be that one's.
func (q *querySetter) set(ctx context.Context, query []byte) error {
	select {
	case err := <-q.done:
		if q.done = nil; err != nil {
			return err
		}
	default:
	}
	if q.done != nil || bytes.Equal(query, q.known) {
		return nil
	}
	done := make(chan error, 1)
	q.done = done
	q.calls.Go(func() {
		request := &pb.SetQueryRequest{Name: q.name, Query: query}
		_, err := change(ctx, q.client, q.revision, q.client.setQuery, request, &request.IfRevision)
		if err == nil {
			q.known = query
		} else if connect.CodeOf(err) == connect.CodeNotFound {
			err = nil // the daemon has not opened the stream yet, or the stream will say why it has ended
		}
		done <- err
	})
	if q.ahead {
		return nil
	}
	select {
	case err := <-done:
		q.done = nil
		return err
	case <-time.After(queryWait):
		return nil
	}
}
