package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/api/apiconv"
)

const (
	// maxConnections stays under the daemon's limit, and over its limit on streams.
	maxConnections = 128
	// maxReplyBytes is twice the largest reply: a thousand of the longest votes.
	maxReplyBytes = 3 << 20
	// baseURL is never looked up: every connection goes to the daemon.
	baseURL = "http://localhost"
)

// newAPI returns a generated client with connections of its own.
func (c *Client) newAPI(connections int) peersamplev1connect.SamplerServiceClient {
	transport := &http.Transport{
		DialContext:        c.dial,
		DisableCompression: true,
		MaxConnsPerHost:    connections,
		IdleConnTimeout:    time.Minute,
	}
	c.transports = append(c.transports, transport)
	return peersamplev1connect.NewSamplerServiceClient(repeatable{transport}, baseURL, connect.WithCodec(apiconv.Proto{}),
		connect.WithReadMaxBytes(maxReplyBytes), connect.WithAcceptCompression("gzip", nil, nil))
}

// dial waits for room in a Unix socket's queue, as it would with TCP.
func (c *Client) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, c.at.Network, c.at.Address)
		if !errors.Is(err, syscall.EAGAIN) {
			return conn, err
		}
		time.Sleep(time.Millisecond)
	}
}

// repeatable lets net/http send a call again if its kept connection turns out to
// be closed, as after a restart of the daemon. Every method is safe to repeat.
type repeatable struct{ *http.Transport }

func (r repeatable) Do(request *http.Request) (*http.Response, error) {
	request.Header["Idempotency-Key"] = nil // marks the request, and is not sent
	return r.RoundTrip(request)
}
