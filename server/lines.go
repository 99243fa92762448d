package server

import (
	"fmt"
	"io"
	"mime"
	"net/http"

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
	request, _ := io.ReadAll(r.Body) // wholeMessages has put it in memory
	if len(request) > maxRequestBytes {
		return full(fmt.Sprintf("the request is over %d bytes", maxRequestBytes))
	}
	return method.call(r.Context(), codec, request, func(reply *Reply) error {
		line, err := codec.Marshal(reply)
		if err != nil {
			return err
		}
		return lines.send(line)
	})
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
