package client

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/apiconv"
	"github.com/tessellate/peersample/internal/rawconn"
)

// maxLines bounds the Sample calls in flight. The daemon answers one at a time.
const maxLines = 16

// direct makes Sample calls on the caller's goroutine, over connections that
// carry nothing else. An http.Transport would pass each call through two more
// goroutines, and a call of another kind would end the daemon's shortcut.
type direct struct {
	dial func(context.Context) (net.Conn, error)
	// open ends with the client, and closes every line.
	open  context.Context
	turns chan struct{}

	mu   sync.Mutex
	idle []*line
}

func (d *direct) Sample(ctx context.Context, request peersample.Request) (peersample.Round, error) {
	select {
	case d.turns <- struct{}{}:
		defer func() { <-d.turns }()
	case <-ctx.Done():
		return peersample.Round{}, ctx.Err()
	}
	for {
		l, reused, err := d.take(ctx)
		if err != nil {
			return peersample.Round{}, err
		}
		response, err := l.exchange(ctx, request) //nolint:bodyclose // exchange has read it to its end
		if err == nil {
			defer d.keep(l)
			return decode(ctx, response, l.body)
		}
		l.forget()
		l.hangUp()
		// The daemon may have restarted, or closed a line that was idle.
		if !reused || ctx.Err() != nil {
			return peersample.Round{}, err
		}
	}
}

func (d *direct) take(ctx context.Context) (l *line, reused bool, err error) {
	d.mu.Lock()
	if last := len(d.idle) - 1; last >= 0 {
		l, d.idle = d.idle[last], d.idle[:last]
	}
	d.mu.Unlock()
	if l != nil {
		return l, true, nil
	}
	conn, err := d.dial(ctx)
	if err != nil {
		return nil, false, err
	}
	conn = rawconn.Wrap(conn)
	l = &line{conn: conn, reader: bufio.NewReaderSize(conn, 8<<10), hangUp: func() { _ = conn.Close() }}
	l.forget = context.AfterFunc(d.open, l.hangUp)
	return l, false, nil
}

func (d *direct) keep(l *line) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.idle = append(d.idle, l)
}

// decode leaves everything but a round to Connect, which knows its errors.
func decode(ctx context.Context, response *http.Response, body []byte) (peersample.Round, error) {
	if response != nil {
		response.Body = io.NopCloser(bytes.NewReader(body))
		reply, err := replay().CallUnary(context.WithValue(ctx, replayed{}, response), connect.NewRequest(&pb.SampleRequest{}))
		if err != nil {
			return peersample.Round{}, err
		}
		body = *reply.Msg
	}
	return apiconv.ParseRound(body)
}

var replay = sync.OnceValue(func() *connect.Client[pb.SampleRequest, encoded] {
	return connect.NewClient[pb.SampleRequest, encoded](replayed{}, baseURL+peersamplev1connect.SamplerServiceSampleProcedure, leaveEncoded)
})

// replayed is a connect.HTTPClient that sends nothing. It is also the key under
// which it finds the response in the call's context.
type replayed struct{}

func (replayed) Do(r *http.Request) (*http.Response, error) {
	return r.Context().Value(replayed{}).(*http.Response), nil
}
