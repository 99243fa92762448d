package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/api/rawconn"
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

// serveHTTP serves HTTP/1.1, and HTTP/2 without TLS as gRPC needs, until the returned
// function is called. Its streams end with ctx.
func serveHTTP(ctx context.Context, handler http.Handler, listener *door, log *slog.Logger, failed chan<- error) (shutDown func()) {
	server := &http.Server{
		Handler:   handler,
		Protocols: new(http.Protocols),
		// The buffers are the smallest that HTTP/2 allows.
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: callsPerConnection, MaxReadFrameSize: 16 << 10,
			MaxReceiveBufferPerConnection: 64 << 10, MaxReceiveBufferPerStream: 64 << 10,
		},
		MaxHeaderBytes: maxHeaderBytes,
		IdleTimeout:    idleTimeout,
		// A client's mistakes are reported to the client.
		ErrorLog:    slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ConnState: func(c net.Conn, state http.ConnState) {
			// A request is waited for until its handler says that it is whole.
			if state == http.StateNew || state == http.StateIdle {
				c.(*conn).waitingSince.Store(int64(time.Since(epoch)))
			}
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	var serving sync.WaitGroup
	serving.Go(listener.open)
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

// conn is a client's connection.
type conn struct {
	*rawconn.Conn
	guest
	socket  net.Conn
	room    *room
	arrived time.Time
	opened  time.Time
	number  uint64
	closed  atomic.Bool
	writing sync.RWMutex
	// late says that the connection waited long at the door, until its first call has seen that.
	late atomic.Bool
	// process names the client's process, or over TCP its host. ancestors name what started it, nearest first.
	process   string
	ancestors func() []string
}

type connKey struct{}

var connections atomic.Uint64

// Read takes no more from a client until the work that it has caused has begun, and
// waits while a write does. HTTP/2 would otherwise pile up calls that no room has
// yet seen, and answers for a client that takes none.
func (c *conn) Read(p []byte) (int, error) {
	runtime.Gosched()
	c.writing.RLock()
	c.writing.RUnlock() //nolint:staticcheck // it only waits
	return c.Conn.Read(p)
}

func (c *conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.Conn.Write(p)
}

func (c *conn) Close() error {
	c.closed.Store(true)
	c.room.leave(&c.guest)
	return c.Conn.Close()
}

func hostOf(socket net.Conn) string {
	host, _, _ := net.SplitHostPort(socket.RemoteAddr().String()) // nameless clients count as one
	return host
}

func noAncestors() []string { return nil }
