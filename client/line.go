package client

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
)

// line makes calls one at a time over one connection, on the caller's goroutine.
// An http.Transport passes each call through two more, and waking them takes longer than the call.
type line struct {
	client *Client
	// idle holds the connection while no call uses it. That is nil until it is dialled.
	idle chan *connection
}

type connection struct {
	net.Conn
	buffers *bufio.ReadWriter
	// forget cancels its closing with the client.
	forget func() bool
}

func newLine(client *Client) *line {
	l := &line{client: client, idle: make(chan *connection, 1)}
	l.idle <- nil
	return l
}

// Do implements connect.HTTPClient.
func (l *line) Do(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	var conn *connection
	select {
	case conn = <-l.idle:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { l.idle <- conn }()
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	for {
		kept := conn != nil
		if !kept {
			conn, err = l.connect(ctx)
		}
		if err != nil {
			return nil, err
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		response, err := conn.exchange(request)
		if err == nil {
			return response, nil
		}
		// No call may read the late reply to an earlier one.
		conn.forget()
		_ = conn.Close()
		conn = nil
		// A kept connection may have been closed meanwhile, as by a restart of the daemon.
		if !kept || ctx.Err() != nil {
			return nil, err
		}
	}
}

func (l *line) connect(ctx context.Context) (*connection, error) {
	socket, err := l.client.dial(ctx, "", "")
	if err != nil {
		return nil, err
	}
	return &connection{
		Conn:    socket,
		buffers: bufio.NewReadWriter(bufio.NewReader(socket), bufio.NewWriter(socket)),
		forget:  context.AfterFunc(l.client.open, func() { _ = socket.Close() }),
	}, nil
}

// exchange returns a reply that has been read to its end.
func (c *connection) exchange(request *http.Request) (*http.Response, error) {
	defer context.AfterFunc(request.Context(), func() { _ = c.Close() })()
	if err := request.Write(c.buffers); err != nil {
		return nil, err
	}
	if err := c.buffers.Flush(); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.buffers.Reader, request)
	if err != nil {
		return nil, err
	}
	var body bytes.Buffer
	body.Grow(int(min(max(response.ContentLength, 0), maxReplyBytes)) + bytes.MinRead)
	_, err = body.ReadFrom(http.MaxBytesReader(nil, response.Body, maxReplyBytes))
	response.Body = io.NopCloser(&body)
	return response, err
}
