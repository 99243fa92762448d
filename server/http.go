package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"time"
)

const (
	// maxHeaderBytes is what gRPC suggests for metadata, twice over.
	maxHeaderBytes = 16 << 10
	// callsPerConnection lets one gRPC channel hold all the polls of a process, and still call.
	callsPerConnection = 288
	// idleTimeout gives back the connections that a client has forgotten. A request has no deadline, since
	// one would also run while the server itself is paused. The room hangs up on those that stall.
	idleTimeout = 10 * time.Minute
	// shutdownGrace is ample for a call that never waits. Only a client that
	// does not read needs longer.
	shutdownGrace = 500 * time.Millisecond
)

// serveHTTP serves until the returned function is called. Its streams end with ctx. Trusted clients get HTTP/2
// without TLS, as gRPC needs. Strangers get one call of HTTP/1.1 on a connection, so the door bounds their calls.
func serveHTTP(ctx context.Context, handler http.Handler, listener *door, trusted bool, log *slog.Logger, failed chan<- error) (shutDown func()) {
	server := &http.Server{
		Handler:   logPanics(log, handler),
		Protocols: new(http.Protocols),
		// The buffers are the smallest that HTTP/2 allows.
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: callsPerConnection, MaxReadFrameSize: 16 << 10,
			MaxReceiveBufferPerConnection: 64 << 10, MaxReceiveBufferPerStream: 64 << 10,
		},
		MaxHeaderBytes: maxHeaderBytes,
		// A client's mistakes are reported to the client.
		ErrorLog:    slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ConnState: func(c net.Conn, state http.ConnState) {
			c.(*conn).setIdle(state == http.StateIdle)
			// A request is waited for until its handler says that it is whole.
			switch state {
			case http.StateNew, http.StateIdle:
				c.(*conn).mark(0, int64(time.Since(epoch)))
			case http.StateActive:
				c.(*conn).asked.Store(true)
			default:
			}
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(trusted)
	server.SetKeepAlivesEnabled(trusted)
	var serving sync.WaitGroup
	serving.Go(func() { listener.open(log) })
	serving.Go(func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) && ctx.Err() == nil {
			failed <- err
		}
	})
	return func() {
		grace, cancel := context.WithTimeout(context.Background(), shutdownGrace)
		defer cancel()
		if server.Shutdown(grace) != nil {
			_ = server.Close()
		}
		serving.Wait()
	}
}

// logPanics reports a handler's panic, which net/http would log among the clients' mistakes. It then cuts the call off.
func logPanics(log *slog.Logger, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			if cause := recover(); cause != nil {
				if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) {
					log.Error("a call has panicked, which is a bug: please report it", "path", r.URL.Path, "panic", cause, "stack", string(debug.Stack()))
				}
				panic(http.ErrAbortHandler)
			}
		}()
		next.ServeHTTP(w, r)
	})
}
