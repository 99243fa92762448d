package client

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
)

// maxLines bounds the Sample calls in flight. The daemon answers one at a time.
const maxLines = 16

const sampleHead = "POST " + peersamplev1connect.SamplerServiceSampleProcedure + " HTTP/1.1\r\n" +
	"Host: localhost\r\nContent-Type: application/proto\r\nContent-Length: %d\r\n\r\n%s"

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

// line is a connection with at most one call on it.
type line struct {
	conn   net.Conn
	reader *bufio.Reader
	body   bytes.Buffer
	// forget cancels the closing of conn with the client.
	forget func() bool
}

func (d *direct) Sample(ctx context.Context, request *pb.SampleRequest) (*pb.SampleResponse, error) {
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	select {
	case d.turns <- struct{}{}:
		defer func() { <-d.turns }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for {
		l, reused, err := d.take(ctx)
		if err != nil {
			return nil, err
		}
		response, err := l.exchange(ctx, body) //nolint:bodyclose // exchange has read it to its end
		if err == nil {
			defer d.keep(l)
			return decode(ctx, response, l.body.Bytes())
		}
		l.forget()
		_ = l.conn.Close()
		// The daemon may have restarted, or closed a line that was idle.
		if !reused || ctx.Err() != nil {
			return nil, err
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
	forget := context.AfterFunc(d.open, func() { _ = conn.Close() })
	return &line{conn: conn, reader: bufio.NewReaderSize(conn, 8<<10), forget: forget}, false, nil
}

func (d *direct) keep(l *line) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.idle = append(d.idle, l)
}

// exchange leaves the reply's body in l.body. After an error the line is
// useless, so no call ever reads the late reply to an earlier one.
func (l *line) exchange(ctx context.Context, request []byte) (response *http.Response, err error) {
	stop := context.AfterFunc(ctx, func() { _ = l.conn.Close() })
	defer func() {
		if !stop() {
			err = ctx.Err()
		}
	}()
	if _, err := fmt.Fprintf(l.conn, sampleHead, len(request), request); err != nil {
		return nil, err
	}
	if response, err = http.ReadResponse(l.reader, nil); err != nil {
		return nil, err
	}
	l.body.Reset()
	_, err = l.body.ReadFrom(http.MaxBytesReader(nil, response.Body, maxReplyBytes))
	return response, err
}

// decode leaves everything but a good reply to Connect, which knows its errors.
func decode(ctx context.Context, response *http.Response, body []byte) (*pb.SampleResponse, error) {
	reply := new(pb.SampleResponse)
	if response.StatusCode == http.StatusOK && response.Header.Get("Content-Type") == "application/proto" {
		return reply, proto.Unmarshal(body, reply)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	replay := connect.NewClient[pb.SampleRequest, pb.SampleResponse](replayed{response}, baseURL+peersamplev1connect.SamplerServiceSampleProcedure)
	decoded, err := replay.CallUnary(ctx, connect.NewRequest(&pb.SampleRequest{}))
	if err != nil {
		return nil, err
	}
	return decoded.Msg, nil
}

// replayed is a connect.HTTPClient that sends nothing and has one response.
type replayed struct{ response *http.Response }

func (r replayed) Do(*http.Request) (*http.Response, error) { return r.response, nil }
