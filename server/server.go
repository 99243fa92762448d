// Package server serves a node's local API and its metrics. The daemon is a node
// and this server. A program that embeds a node starts one too, so that the commands
// status, census and publish reach it, and so do Prometheus and a browser.
//
// # Limits
//
// One client must not use up the server, so each limit has a share for one process:
//
//	                                          In all   One process
//	Connections, idle for up to 10 minutes       448           420
//	Streams                                       72            64
//	Open calls of Poll and StreamVotes           272           256
//	Peers in open polls                        8,192         7,168
//	Waiting calls of TakeQueries                  48            32
//	Calls over HTTP/2                            320           288
//	Peers in unsent replies of over 32         6,000         2,000
//
// At a limit, the server hangs up on the client that has kept it waiting longest. If none has, a call is refused, a
// connection waits, a stream of polls skips intervals, and TakeQueries gets an empty reply. A large reply counts
// as at least 250 peers and a census as 1,000, and each waits up to 10 s for its place, or a result until it is stale. Connections take at most half of the
// limit on open files. The metrics port has 32 of its own, each for one call of HTTP/1.1. Its page and its metrics may each take a
// fiftieth of the time. Beyond that the last reply is given again, for up to 5 s.
//
// Over TCP an IP address counts as a process. Outside Linux all processes count as one. Before Linux 6.9,
// so do all of a user's processes outside the server's PID namespace.
//
// Of over 2,560 callers' names, the server keeps the 512 that call most often, and takes the others for new ones.
// The node has 15 MiB for what it knows of callers' rounds. Beyond that, those of the largest rounds count as unnamed for a while.
//
// # Health
//
// In grpc.health.v1.Health, the service peersample.v1.SamplerService follows /readyz, and the service "" follows /healthz.
package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/endpoint"
)

// Config says what to serve, and where.
type Config struct {
	// API is where the local API listens: unix:PATH or tcp:HOST:PORT. If empty, nothing does.
	API string
	// Metrics is the HOST:PORT that serves /metrics, /healthz, /readyz and a page at /.
	// If empty, nothing does.
	Metrics string
	// Version is what the status and the metrics give as the program's version.
	Version string
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// WallClock is the node's, if its Config has one.
	WallClock func() time.Time
	// Reload, if set, applies the program's settings again, or else changes nothing. It
	// names the settings that need a restart. The API calls it, as does each of Hangups.
	Reload  func() (needRestart []string, _ error)
	Hangups <-chan os.Signal
	// Called, if set, runs before the first call for a single round, whose caller waits for it.
	Called func()
}

// Server serves one node.
type Server struct {
	stop      context.CancelFunc
	shutDowns []func()
	closing   sync.Once
	failed    chan error
}

// Start returns once the server listens. Close it before the node.
func Start(node *peersample.Node, config Config) (*Server, error) {
	api := newService(node, func() user { return node.NewClient() }, node.NewAnonymousClient())
	log := cmp.Or(config.Logger, slog.Default())
	api.version = cmp.Or(config.Version, "unknown")
	if config.Called != nil {
		api.called = sync.OnceFunc(config.Called)
	}
	if config.WallClock != nil {
		api.wallClock = config.WallClock
	}
	ctx, stop := context.WithCancel(context.Background())
	s := &Server{stop: stop, failed: make(chan error, 2)}
	if config.Reload != nil {
		api.reloader.calls = make(chan func(verdict))
		go api.reloader.serve(ctx, config.Hangups, config.Reload, log)
	}
	if config.API != "" {
		listener, err := listenAPI(config.API, log)
		if err != nil {
			s.Close()
			return nil, err
		}
		s.shutDowns = append(s.shutDowns, api.serve(ctx, listener, log, s.failed))
	}
	if config.Metrics != "" {
		listener, err := listenMetrics(ctx, config.Metrics)
		if err != nil {
			s.Close()
			return nil, fmt.Errorf("metrics %q: want a free HOST:PORT: %w", config.Metrics, err)
		}
		s.shutDowns = append(s.shutDowns, api.serveMonitoring(ctx, listener, log, s.failed))
	}
	return s, nil
}

func listenAPI(address string, log *slog.Logger) (net.Listener, error) {
	at, err := endpoint.Parse(address)
	if err != nil {
		return nil, err
	}
	listener, err := listen(at)
	if err != nil {
		return nil, fmt.Errorf("api %s: %w", at, err)
	}
	log.Info("api listening", "api", at.String())
	if tcp, ok := listener.Addr().(*net.TCPAddr); ok && !tcp.IP.IsLoopback() {
		log.Warn("the api has no authentication, and other hosts can reach it", "api", at.String())
	}
	return listener, nil
}

func listenMetrics(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: awaitRequests}
	config.SetMultipathTCP(false) // its sockets ignore that option
	return config.Listen(ctx, "tcp", address)
}

// Failed gives the error of a listener that has stopped working.
func (s *Server) Failed() <-chan error { return s.failed }

// Close ends all calls and streams, and removes the socket. The node keeps running.
func (s *Server) Close() {
	s.closing.Do(func() {
		s.stop()
		for _, shutDown := range s.shutDowns {
			shutDown()
		}
	})
}
