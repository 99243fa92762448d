package daemon

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// maxConnections leaves room for ordinary calls when every stream is taken.
	maxConnections = 4 * maxStreams
	maxHeaderBytes = 16 << 10
	// headerTimeout and idleTimeout give back the connections that a client has
	// forgotten.
	headerTimeout = 10 * time.Second
	idleTimeout   = 10 * time.Minute
	// shutdownGrace is ample for a call that never waits. Only a client that
	// does not read needs longer.
	shutdownGrace = 500 * time.Millisecond
)

// connKey finds a request's net.Conn in its context.
type connKey struct{}

// serveHTTP answers HTTP/1.1, and HTTP/2 without TLS as gRPC needs, until the
// returned function is called. Streams end with ctx.
func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler, log *slog.Logger, failed chan<- error) (shutDown func()) {
	var open atomic.Int32
	server := &http.Server{
		Handler:           handler,
		Protocols:         new(http.Protocols),
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: 2 * maxStreams, MaxReadFrameSize: 16 << 10},
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		// A client's mistakes are reported to the client.
		ErrorLog:    slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
		// Closing a connection over the limit fails its client at once, where
		// leaving it in the queue would make it hang.
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				open.Add(-1)
			} else if state == http.StateNew && open.Add(1) > maxConnections {
				_ = conn.Close()
			}
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	done := make(chan struct{})
	go func() {
		defer close(done)
		failed <- server.Serve(listener)
	}()
	return func() {
		grace, cancel := context.WithTimeout(context.Background(), shutdownGrace)
		defer cancel()
		if server.Shutdown(grace) != nil {
			_ = server.Close()
		}
		<-done
	}
}
