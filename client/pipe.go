package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/internal/api/pipe"
)

// maxIdlePipes is for each method.
const maxIdlePipes = 16

// lastWrite bounds the wait for a daemon that does not read, once a stream has ended.
const lastWrite = time.Second

// pipes carry the calls of one method.
type pipes struct {
	client    *Client
	procedure string
	// calls holds a token for each call that is under way.
	calls chan struct{}

	mu   sync.Mutex
	idle []*pipeEnd
}

func (c *Client) newPipes(procedure string, calls int) *pipes {
	p := &pipes{client: c, procedure: procedure, calls: make(chan struct{}, calls)}
	c.allPipes = append(c.allPipes, p)
	return p
}

// pipeEnd is the client's end of a pipe.
type pipeEnd struct {
	socket
	in     *bufio.Reader
	buffer []byte
	// trip is how long the upgrade took.
	trip time.Duration
	// watch is set for a paced stream.
	watch *pacedWatch
}

// piped returns a method that goes through a pipe.
func piped[Request, Reply any](p *pipes) func(context.Context, *Request) (*Reply, error) {
	return func(ctx context.Context, request *Request) (*Reply, error) {
		select {
		case p.calls <- struct{}{}:
			defer func() { <-p.calls }()
		case <-ctx.Done():
			return nil, broken(ctx, nil)
		}
		reply := new(Reply)
		err := p.exchange(ctx, request, func(end *pipeEnd) (bool, error) { return false, end.receive(reply) })
		return reply, err
	}
}

// exchange sends a request, and has receive read each reply. It sends the request again if its kept
// pipe turns out to be closed, as after a restart of the daemon. Every method is safe to repeat.
func (p *pipes) exchange(ctx context.Context, request any, receive func(*pipeEnd) (more bool, _ error)) error {
	for p.client.ended(ctx) == nil {
		end := p.take()
		doubtful := end != nil
		if !doubtful {
			var err error
			if end, err = p.open(ctx, ""); err != nil {
				return err
			}
		}
		stop := context.AfterFunc(ctx, end.hangUp)
		err := end.send(request)
		for more := true; more && err == nil; {
			if more, err = receive(end); more || errors.Is(err, errStopped) {
				doubtful = false
			}
		}
		answered := err == nil || connect.IsWireError(err)
		if stop() && answered {
			p.keep(end)
		} else {
			end.hangUp()
		}
		if answered {
			return err
		}
		if countLost(request); !doubtful {
			return broken(ctx, err)
		}
	}
	return broken(ctx, peersample.ErrClosed)
}

// countLost comes before a request is sent again. The daemon may have dealt a round whose reply was lost.
func countLost(request any) {
	switch r := request.(type) {
	case *pb.SampleRequest:
		r.Missed = min(r.Missed, math.MaxInt32-1) + 1
	case *pb.PollRequest:
		r.Missed = min(r.Missed, math.MaxInt32-1) + 1
	}
}

// openPaced returns a pipe for one stream, whose reads fail once ctx has ended, which it must with the client. The caller must leave it.
// The first event may take so long after the request, and each later one an interval more after it is asked for.
func (p *pipes) openPaced(ctx context.Context, takes, interval time.Duration, silence *atomic.Int32) (*pipeEnd, error) {
	ctx, w := p.client.watchTry(ctx, takes, silence)
	context.AfterFunc(ctx, w.end)
	end, err := p.open(ctx, pipe.PacedHeader+": 1\r\n")
	if err != nil {
		return nil, w.blame(err)
	}
	// Interval is for two events, since a daemon may drop one without a word. It may do so with the first too.
	end.watch = &pacedWatch{watch: w, owed: 1, next: takes + interval/2, later: takes + interval}
	end.detach()
	context.AfterFunc(ctx, end.interrupt)
	return end, nil
}

// measure returns the round trip to the daemon, or zero. A stream's own pipe can't tell: replies wait there for the reader.
func (p *pipes) measure(ctx context.Context) time.Duration {
	end, err := p.open(ctx, "")
	if err != nil {
		return 0
	}
	end.hangUp()
	return end.trip
}

// broken returns the error of a call that got no answer, with the code that Connect would give it. It keeps the daemon's own.
func broken(ctx context.Context, err error) error {
	switch {
	case connect.IsWireError(err):
		return err
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
	case ctx.Err() != nil:
		return connect.NewError(connect.CodeCanceled, ctx.Err())
	}
	return connect.NewError(connect.CodeUnavailable, err)
}

func (p *pipes) open(ctx context.Context, headers string) (*pipeEnd, error) {
	conn, err := p.client.dial(ctx)
	if err != nil {
		return nil, broken(ctx, err)
	}
	end := &pipeEnd{socket: conn}
	end.in = bufio.NewReaderSize(end.Conn, 16<<10)
	defer context.AfterFunc(ctx, end.hangUp)()
	began := time.Now()
	// The read finds any failure of the write.
	_, _ = fmt.Fprintf(end, "GET %s HTTP/1.1\r\nHost: localhost\r\nConnection: upgrade\r\nUpgrade: %sproto\r\n%s: %s\r\n%s\r\n",
		p.procedure, pipe.Protocol, endpoint.ClientHeader, url.PathEscape(p.client.Name), headers)
	response, err := http.ReadResponse(end.in, nil) //nolint:bodyclose // it ends with the socket
	if err == nil && response.StatusCode == http.StatusSwitchingProtocols {
		end.trip = time.Since(began)
		return end, nil
	}
	end.hangUp()
	if err != nil {
		return nil, broken(ctx, err)
	}
	if isAway(response.StatusCode) {
		return nil, broken(ctx, fmt.Errorf("a proxy says %s", response.Status))
	}
	return nil, connect.NewError(connect.CodeUnimplemented, fmt.Errorf("it has no pipe for %s, or a proxy does not pass one on: %s", p.procedure, response.Status))
}

// isAway reports whether a status is one by which a proxy says that it can't reach the daemon for now.
func isAway(status int) bool {
	return status == http.StatusRequestTimeout || status == http.StatusTooManyRequests ||
		status >= http.StatusInternalServerError && status != http.StatusNotImplemented
}

func (p *pipes) take() (end *pipeEnd) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		end, p.idle = p.idle[last], p.idle[:last]
	}
	return end
}

func (p *pipes) keep(end *pipeEnd) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == maxIdlePipes {
		end.hangUp()
		return
	}
	p.idle = append(p.idle, end)
}

func (e *pipeEnd) hangUp() { _ = e.Close() } // nothing more is wanted of it

// interrupt ends a read, and leaves time for a last write.
func (e *pipeEnd) interrupt() {
	// These fail only for a closed socket.
	_ = e.SetReadDeadline(time.Now())
	_ = e.SetWriteDeadline(time.Now().Add(lastWrite))
}

// leave ends a paced stream with word of the rounds that were dropped. Without that the daemon assumes the worst.
func (e *pipeEnd) leave(dropped int) {
	_, _ = e.Write(pipe.AppendAsk(nil, pipe.Ask{Missed: dropped})) // it fails only if the pipe has
	e.hangUp()
}

func (e *pipeEnd) send(request any) (err error) {
	e.buffer, err = pipe.Append(e.buffer[:0], apiconv.Proto{}, request, false)
	if err == nil {
		_, err = e.Write(e.buffer)
	}
	return err
}

// ask lets the daemon send so many more events of a paced stream, and tells it of the rounds that were dropped.
func (e *pipeEnd) ask(events, dropped int) {
	frames := pipe.AppendAsk(nil, pipe.Ask{Missed: dropped, WantsMore: true})
	for range events - 1 {
		frames = pipe.AppendAsk(frames, pipe.Ask{WantsMore: true})
	}
	e.watch.asked(events)
	_, _ = e.Write(frames) // the next read finds any failure
}

// receiveEvent is receive for a paced stream. It returns why that has ended.
func (e *pipeEnd) receiveEvent(ctx context.Context, event any) error {
	err := e.watch.read(func() (bool, error) {
		err := e.receive(event)
		polls, _ := event.(*pb.StreamPollsResponse)
		return polls.GetArrived() == nil, err // single votes come unasked
	})
	if err != nil {
		return e.watch.blame(broken(ctx, err))
	}
	return nil
}

// receive returns a wire error if the daemon has failed the call.
func (e *pipeEnd) receive(reply any) error {
	message, failed, err := pipe.Read(e.in, e.buffer, maxReplyBytes)
	if err != nil {
		return err
	}
	e.buffer = message
	if !failed {
		return apiconv.Proto{}.Unmarshal(message, reply)
	}
	failure := new(pb.Failure)
	if err := (apiconv.Proto{}).Unmarshal(message, failure); err != nil {
		return err
	}
	return apiconv.DecodeFailure(failure)
}
