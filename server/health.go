package server

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/node/host/descriptors"
)

const (
	// hangTime is forty steps of the node's loop.
	hangTime   = 10 * time.Second
	watchEvery = time.Second
	// serviceUnknown is SERVICE_UNKNOWN of health.proto, for which grpchealth has no name.
	serviceUnknown grpchealth.Status = 3
)

// health answers probes. A live node's loop runs; a ready one also gives samples.
// A refusal is no reason for a restart, so only readiness depends on it.
type health struct{ node node }

func (h health) live() error {
	if idle := h.node.Status().LastStep; idle > hangTime {
		return fmt.Errorf("the node's loop has not run for %v", idle.Round(time.Second))
	}
	return nil
}

func (h health) ready() error {
	if refusal := h.node.Status().Refusal; refusal != nil {
		return refusal
	}
	return h.live()
}

// Check implements grpchealth.Checker. The process is live, and the service ready.
func (h health) Check(ctx context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	probe := map[string]func() error{"": h.live, peersamplev1connect.SamplerServiceName: h.ready}[request.Service]
	if probe == nil && isWatch(ctx) {
		return &grpchealth.CheckResponse{Status: serviceUnknown}, nil
	}
	if probe == nil {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("service %q: want %s, or none", request.Service, peersamplev1connect.SamplerServiceName))
	}
	reply := &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}
	if probe() == nil {
		reply.Status = grpchealth.StatusServing
	}
	return reply, nil
}

// isWatch tells the two calls apart, since grpchealth answers both with Check.
func isWatch(ctx context.Context) bool {
	call, ok := connect.CallInfoForHandlerContext(ctx)
	return ok && call.Spec().StreamType == connect.StreamTypeServer
}

// Watch implements grpchealth.Watcher, which sends only the changes.
func (h health) Watch(_ context.Context, _ *grpchealth.CheckRequest, check func()) (stop func(), _ error) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for ticks := time.Tick(watchEvery); ; {
			select {
			case <-ticks:
				check()
			case <-ctx.Done():
				return
			}
		}
	}()
	return stop, nil
}

// serveMonitoring answers scrapes and probes until the returned function is called.
func (s *service) serveMonitoring(ctx context.Context, listener net.Listener, log *slog.Logger, failed chan<- error) (shutDown func()) {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", pageHandler(s))
	mux.Handle("GET /metrics", metricsHandler(s))
	mux.Handle("GET /healthz", probeHandler(health{s.node}.live))
	mux.Handle("GET /readyz", probeHandler(health{s.node}.ready))
	return serveHTTP(ctx, mux, newDoor(listener, newScraperRoom(), descriptors.Budget().ScrapersWaiting), false, log, failed)
}

func probeHandler(probe func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := probe(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(w, "ok") // the prober sees any failure
	}
}
