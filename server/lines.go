package server

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample/internal/api/apiconv"
)

// inLines lets a caller with plain JSON, such as curl, read a stream: each message is a line. Connect
// would want every message framed. Requests of any other type go to framed.
func inLines[Request, Reply any](method streamMethod[Request, Reply], framed http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind != "application/json" {
			framed.ServeHTTP(w, r)
			return
		}
		lines := &lineWriter{ResponseWriter: w}
		if err := method.callInLines(r, lines); err != nil {
			// The client sees any failure of these.
			_ = connect.NewErrorWriter().Write(lines, r, err)
			_, _ = io.WriteString(w, "\n")
		}
	})
}

func (method streamMethod[Request, Reply]) callInLines(r *http.Request, lines *lineWriter) error {
	const codec = apiconv.JSON("json")
	ctx, cancel, err := withDeadline(r)
	if err != nil {
		return err
	}
	defer cancel()
	request, err := unpacked(r)
	if err != nil {
		return err
	}
	return method.call(ctx, codec, request, func(reply *Reply) error {
		line, err := codec.Marshal(reply)
		if err != nil {
			return err
		}
		return lines.send(line)
	})
}

// withDeadline reads the header that Connect reads for any other call.
func withDeadline(r *http.Request) (context.Context, context.CancelFunc, error) {
	timeout := r.Header.Get("Connect-Timeout-Ms")
	if timeout == "" {
		return r.Context(), func() {}, nil
	}
	ms, err := strconv.ParseInt(timeout, 10, 64)
	if err != nil || len(timeout) > 10 {
		return nil, nil, invalid("Connect-Timeout-Ms must be a number of up to ten digits")
	}
	ctx, cancel := context.WithTimeout(r.Context(), time.Duration(ms)*time.Millisecond)
	return ctx, cancel, nil
}

// unpacked returns the request's message, which wholeMessages has put in memory.
func unpacked(r *http.Request) (request []byte, err error) {
	body := io.Reader(r.Body)
	switch r.Header.Get("Content-Encoding") {
	case "", "identity":
	case "gzip":
		body, err = gzip.NewReader(body)
	default:
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("the only compression is gzip"))
	}
	if err == nil {
		request, err = io.ReadAll(io.LimitReader(body, maxRequestBytes+1))
	}
	switch {
	case err != nil:
		return nil, invalid("the request can't be unpacked: " + err.Error())
	case len(request) > maxRequestBytes:
		return nil, full(fmt.Sprintf("the request is over %d bytes", maxRequestBytes))
	}
	return request, nil
}

type lineWriter struct {
	http.ResponseWriter
	begun bool
}

// WriteHeader does nothing after the first line, so that a later error is only the last line.
func (w *lineWriter) WriteHeader(status int) {
	if !w.begun {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *lineWriter) send(line []byte) error {
	w.begun = true
	w.Header().Set("Content-Type", "application/x-ndjson")
	if _, err := w.Write(append(line, '\n')); err != nil {
		return err
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}
