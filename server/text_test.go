package server

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

const latin1, mended = "Ung\xfcltig", "Ung\ufffdltig"

// foreignNode has outside text in a field, in a list of messages and in an error.
type foreignNode struct{ *fakeNode }

func (foreignNode) Status() peersample.Status {
	return peersample.Status{Advice: latin1, Seeds: []peersample.SeedStatus{{Error: latin1}}}
}

func (foreignNode) SetMinPrefixes(peersample.Floors) error { return errors.New(latin1) }

func TestOutsideTextBreaksNoReply(t *testing.T) {
	node := foreignNode{&fakeNode{}}
	r := &rig{service: newService(node, node.newClient, node.newClient()), path: socketPath(t)}
	listener, err := listenUnix(r.path)
	check(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer r.serve(ctx, listener, slog.New(slog.DiscardHandler), make(chan error, 1))()
	defer cancel()

	code, body := postJSON(t, r.httpClient(t, false), "Status", "{}")
	if code != http.StatusOK || strings.Count(body, mended) != 2 {
		t.Errorf("JSON: %d %s", code, body)
	}
	status, err := r.grpc(t).Status(ctx, &pb.StatusRequest{})
	if err != nil || status.GetAdvice() != mended {
		t.Errorf("gRPC: %v, %v", status, err)
	}
	r.subjects.settings.turn <- struct{}{} // it guards the revision
	revision := r.subjects.settings.revision
	<-r.subjects.settings.turn
	_, err = r.grpc(t).SetMinPrefixes(ctx, &pb.SetMinPrefixesRequest{MinPrefixes: 10, IfRevision: &revision})
	if err == nil || connect.CodeOf(err) == connect.CodeInternal || !strings.Contains(err.Error(), mended) {
		t.Errorf("an error over gRPC: %v", err)
	}
}
