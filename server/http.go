package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/tessellate/peersample/internal/api/share"
)

const (
	maxHeaderBytes = 4 << 10
	// callsPerConnection lets one gRPC channel hold every stream, and still call.
	callsPerConnection = 2 * maxStreams
	// headerTimeout and idleTimeout give back the connections that a client has
	// forgotten.
	headerTimeout = 10 * time.Second
	idleTimeout   = 10 * time.Minute
	// shutdownGrace is ample for a call that never waits. Only a client that
	// does not read needs longer.
	shutdownGrace = 500 * time.Millisecond
)

// newServer returns a server of HTTP/1.1, and of HTTP/2 without TLS as gRPC needs.
// Its streams end with ctx.
func newServer(ctx context.Context, handler http.Handler, log *slog.Logger) *http.Server {
	server := &http.Server{
		Handler:   handler,
		Protocols: new(http.Protocols),
		// The buffers are the smallest that HTTP/2 allows.
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: callsPerConnection, MaxReadFrameSize: 16 << 10,
			MaxReceiveBufferPerConnection: 64 << 10, MaxReceiveBufferPerStream: 64 << 10,
		},
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		// A client's mistakes are reported to the client.
		ErrorLog:    slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	return server
}

// run serves until the returned function is called.
func run(server *http.Server, listener net.Listener, clients *share.Ledger, failed chan<- error) (shutDown func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := clients.Serve(server, listener); !errors.Is(err, http.ErrServerClosed) {
			failed <- err
		}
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
