package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	api "github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/internal/api/rawconn"
)

const (
	// maxConnections is for the calls that go over HTTP. It is over the daemon's limit on streams.
	maxConnections = 128
	// quickCalls is how many calls of a method that never waits may be under way. More would only queue in the daemon.
	quickCalls = 4
	// maxReplyBytes is twice the largest reply: a thousand of the longest votes.
	maxReplyBytes = 3 << 20
	// mostTries is how often a call is made if the daemon hangs up on it each time.
	mostTries = 4
	// baseURL is never looked up: every connection goes to the daemon.
	baseURL = "http://localhost"
)

// connect sets up the ways to the daemon. None is opened yet.
func (c *Client) connect() {
	c.api = c.newAPI()
	c.waitReady = piped[pb.WaitReadyRequest, pb.WaitReadyResponse](c.newPipes(api.SamplerServiceWaitReadyProcedure, maxConnections))
	c.sample = piped[pb.SampleRequest, pb.SampleResponse](c.newPipes(api.SamplerServiceSampleProcedure, quickCalls))
	c.poll = piped[pb.PollRequest, pb.PollResponse](c.newPipes(api.SamplerServicePollProcedure, endpoint.MaxOpenPolls))
	c.setQuery = piped[pb.SetQueryRequest, pb.SetQueryResponse](c.newPipes(api.SamplerServiceSetQueryProcedure, quickCalls))
	c.setReply = piped[pb.SetReplyRequest, pb.SetReplyResponse](c.newPipes(api.SamplerServiceSetReplyProcedure, quickCalls))
	c.takeQueries = piped[pb.TakeQueriesRequest, pb.TakeQueriesResponse](c.newPipes(api.SamplerServiceTakeQueriesProcedure, maxConnections))
	c.streamRounds = c.newPipes(api.SamplerServiceStreamRoundsProcedure, 0)
	c.streamPolls = c.newPipes(api.SamplerServiceStreamPollsProcedure, 0)
	c.streamVotes = c.newPipes(api.SamplerServiceStreamVotesProcedure, 0)
}

// newAPI returns the generated client, for the methods that have no pipe.
func (c *Client) newAPI() api.SamplerServiceClient {
	c.transport.Store(&http.Transport{
		DialContext:        func(ctx context.Context, _, _ string) (net.Conn, error) { return c.dial(ctx) },
		DisableCompression: true,
		MaxConnsPerHost:    maxConnections,
		IdleConnTimeout:    time.Minute,
	})
	return api.NewSamplerServiceClient(repeatable{&c.transport}, baseURL, connect.WithCodec(apiconv.Proto{}),
		connect.WithReadMaxBytes(maxReplyBytes), connect.WithAcceptCompression("gzip", nil, nil))
}

// closeIdle follows a silence. Each kept connection would take as long to show that it is dead.
func (c *Client) closeIdle() {
	// A dial that is under way outlasts its call, and net/http would give that connection to a later one.
	c.transport.Swap(c.transport.Load().Clone()).CloseIdleConnections()
	for _, p := range c.allPipes {
		for end := p.take(); end != nil; end = p.take() {
			end.hangUp()
		}
	}
}

// socket is a connection that ends with the client, unless it is detached. So a call needs no context for that.
type socket struct {
	net.Conn
	detach func() bool
}

func (s socket) Close() error {
	s.detach()
	return s.Conn.Close()
}

// dial waits for room in a Unix socket's queue, as it would with TCP.
func (c *Client) dial(ctx context.Context) (socket, error) {
	ctx, cancel := c.untilClosed(ctx)
	defer cancel()
	ctx, cancel = context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		conn, err := endpoint.Dial(ctx, c.at.Network, c.at.Address)
		if tcp, ok := conn.(*net.TCPConn); ok {
			// Or the kernel would go on sending a call that was given up, which could then undo a later one.
			_ = tcp.SetLinger(0) // it fails only for a closed socket
		}
		if err == nil {
			return socket{rawconn.New(conn), context.AfterFunc(c.open, func() { _ = conn.Close() })}, nil
		}
		if !errors.Is(err, syscall.EAGAIN) {
			return socket{}, err
		}
		time.Sleep(time.Millisecond)
	}
}

// persist makes a call again if the daemon has hung up, unless try says that it is too late. At a limit the daemon
// does that to whoever seems to have stalled, as any client can on a busy machine. Every method is safe to repeat.
func (c *Client) persist(ctx context.Context, try func() (tooLate bool, _ error)) (first error) {
	for range mostTries {
		tooLate, err := try()
		// Connect takes a hang-up during its write for a cancellation.
		code := connect.CodeOf(err)
		if tooLate || c.ended(ctx) != nil || errors.Is(err, errSilent) || connect.IsWireError(err) || code != connect.CodeUnavailable && code != connect.CodeCanceled {
			return err
		}
		// If the daemon has gone, the first error says that the call may have been served.
		if first = cmp.Or(first, err); failedDial(err) != nil {
			break
		}
	}
	return first
}

// disguisesHangUp reports whether Connect has given a hang-up another code. It takes one
// during its write for a cancellation, and a reply that is cut short for a fault of the daemon's or of the request.
func disguisesHangUp(err error) bool {
	switch code := connect.CodeOf(err); {
	case code == connect.CodeUnavailable || connect.IsWireError(err):
		return false
	case code == connect.CodeCanceled:
		return !errors.Is(err, context.Canceled)
	}
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
}

// failedDial returns why no connection could be made, if that is what err says.
func failedDial(err error) error {
	if dial, ok := errors.AsType[*net.OpError](err); ok && dial.Op == "dial" {
		return dial.Err
	}
	return nil
}

// repeatable lets net/http send a call again if its kept connection turns out to
// be closed, as after a restart of the daemon. Every method is safe to repeat.
type repeatable struct {
	transport *atomic.Pointer[http.Transport]
}

// countedTries is the key that marks the context of a call which only persist may repeat.
type countedTries struct{}

func (r repeatable) Do(request *http.Request) (*http.Response, error) {
	if request.Context().Value(countedTries{}) == nil {
		request.Header["Idempotency-Key"] = nil // marks the request, and is not sent
	}
	return r.transport.Load().RoundTrip(request)
}
