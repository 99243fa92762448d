package client

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/apiconv"
)

const sampleHead = "POST " + peersamplev1connect.SamplerServiceSampleProcedure + " HTTP/1.1\r\n" +
	"Host: localhost\r\nContent-Type: " + apiconv.ProtoType + "\r\nContent-Length: "

// line is a connection with at most one call on it.
type line struct {
	conn   net.Conn
	reader *bufio.Reader
	// out holds the request, and body the reply's body.
	out, body []byte
	// hangUp closes conn, and forget cancels its closing with the client.
	hangUp func()
	forget func() bool
}

// exchange leaves the reply's body in l.body, and returns the rest of the reply
// unless that says only that the body is a round. After an error the line is
// useless, so no call ever reads the late reply to an earlier one.
func (l *line) exchange(ctx context.Context, request peersample.Request) (response *http.Response, err error) {
	stop := context.AfterFunc(ctx, l.hangUp)
	defer func() {
		if !stop() {
			err = ctx.Err()
		}
	}()
	l.body = apiconv.AppendRequest(l.body[:0], request)
	l.out = strconv.AppendInt(append(l.out[:0], sampleHead...), int64(len(l.body)), 10)
	l.out = append(append(l.out, apiconv.EndOfHead...), l.body...)
	if _, err := l.conn.Write(l.out); err != nil {
		return nil, err
	}
	if _, err := l.reader.Peek(1); err != nil {
		return nil, err
	}
	if length, ok := l.skipUsualHead(); ok {
		l.body = slices.Grow(l.body[:0], length)[:length]
		_, err = io.ReadFull(l.reader, l.body)
		return nil, err
	}
	if response, err = http.ReadResponse(l.reader, nil); err != nil {
		return nil, err
	}
	l.body, err = io.ReadAll(http.MaxBytesReader(nil, response.Body, maxReplyBytes))
	if response.StatusCode == http.StatusOK && response.Header.Get("Content-Type") == apiconv.ProtoType {
		return nil, err
	}
	return response, err
}

// skipUsualHead recognises the very bytes that the daemon puts before a round,
// and returns the round's length. Any other reply is left to net/http.
func (l *line) skipUsualHead() (length int, ok bool) {
	waiting, _ := l.reader.Peek(l.reader.Buffered())
	head, _, ended := bytes.Cut(waiting, []byte(apiconv.EndOfHead))
	digits, usual := bytes.CutPrefix(head, []byte(apiconv.RoundHead))
	if !ended || !usual {
		return 0, false
	}
	stated, err := strconv.ParseUint(string(digits), 10, 32)
	if err != nil || stated > maxReplyBytes {
		return 0, false
	}
	_, _ = l.reader.Discard(len(head) + len(apiconv.EndOfHead)) // they are buffered
	return int(stated), true
}
