package server

import (
	"bytes"
	"io"
	"net/http"
)

// keptBytes is the largest buffer that a stream keeps for its next message.
const keptBytes = 16 << 10

// wholeMessages keeps Connect from ever waiting for a client: it gets the request
// once that is complete, and its writes are held until it flushes or returns.
//
// Connect waits with a pooled buffer in hand, and large replies leave large buffers
// in the pool. Each stalled call, however small, could thus pin half a megabyte.
func wholeMessages(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Connect refuses what is cut off here, as too large.
		body, err := io.ReadAll(io.LimitReader(r.Body, 2*maxRequestBytes))
		if err != nil {
			http.Error(w, "the request is incomplete: "+err.Error(), http.StatusBadRequest)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		held := &heldWriter{ResponseWriter: w}
		next.ServeHTTP(held, r)
		held.release()
	})
}

type heldWriter struct {
	http.ResponseWriter
	held []byte
	err  error
}

// Write reports the failure of an earlier one.
func (w *heldWriter) Write(p []byte) (int, error) {
	if w.err != nil {
		return 0, w.err
	}
	// A large write that fills half of its buffer pins about as much as a copy would.
	if len(p) > keptBytes && 2*len(p) >= cap(p) {
		w.release()
		return w.ResponseWriter.Write(p)
	}
	w.held = append(w.held, p...)
	return len(p), nil
}

func (w *heldWriter) Flush() {
	w.release()
	if w.err == nil {
		w.err = http.NewResponseController(w.ResponseWriter).Flush()
	}
}

func (w *heldWriter) release() {
	if len(w.held) > 0 {
		_, w.err = w.ResponseWriter.Write(w.held)
		w.held = w.held[:0]
		if cap(w.held) > keptBytes {
			w.held = nil
		}
	}
}
