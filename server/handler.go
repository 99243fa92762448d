package server

import (
	"context"
	"log/slog"
	"net"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/node/host/descriptors"
)

// serve answers the API's calls until the returned function is called.
func (s *service) serve(ctx context.Context, listener net.Listener, log *slog.Logger, failed chan<- error) (shutDown func()) {
	return serveHTTP(ctx, s.admit(ctx, s.handler()), newDoor(listener, s.rooms.connections, descriptors.Budget().API-s.rooms.connections.size), true, log, failed)
}

func (s *service) handler() http.Handler {
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequestBytes),
		// Most HTTP clients ask for gzip unbidden, and it only costs on a local socket.
		connect.WithCompressMinBytes(1<<30),
		withShortGzip(),
		connect.WithCodec(apiconv.Proto{}),
		connect.WithCodec(apiconv.JSON("json")),
		connect.WithCodec(apiconv.JSON("json; charset=utf-8")),
	)
	reflector := grpcreflect.NewStaticReflector(peersamplev1connect.SamplerServiceName, grpchealth.HealthV1ServiceName)
	mux := http.NewServeMux()
	path, sampler := peersamplev1connect.NewSamplerServiceHandler(s, options)
	mux.Handle(path, wholeMessages(sampler))
	mux.Handle("POST "+peersamplev1connect.SamplerServiceStreamVotesProcedure, wholeMessages(inLines(s.streamVotes, sampler)))
	mux.Handle("POST "+peersamplev1connect.SamplerServiceStreamNeighboursProcedure, wholeMessages(inLines(s.streamNeighbours, sampler)))
	for procedure, method := range s.pipedMethods() {
		mux.HandleFunc("GET "+procedure, func(w http.ResponseWriter, r *http.Request) { method.serve(w, r, s.idleTimeout) })
	}
	mux.Handle(lasting(grpchealth.NewHandler(health{s.node}, options)))
	mux.Handle(lasting(grpcreflect.NewHandlerV1(reflector, options)))
	mux.Handle(lasting(grpcreflect.NewHandlerV1Alpha(reflector, options)))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Only browsers send Origin. Any web page could otherwise reach an API on
		// a loopback port, by pointing its own name there.
		if _, ok := r.Header["Origin"]; ok {
			http.Error(w, "web pages may not call this API", http.StatusForbidden)
			return
		}
		// This is what curl -d sends unless told, and Connect's refusal has no text.
		if r.Header.Get("Content-Type") == "application/x-www-form-urlencoded" {
			http.Error(w, "add the header 'content-type: application/json'", http.StatusUnsupportedMediaType)
			return
		}
		mux.ServeHTTP(w, r)
	})
}
