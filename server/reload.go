package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// maxRefusalLength cuts a reason that quotes a line of some file that holds no settings.
const maxRefusalLength = 1000

// verdict is the outcome of a reload.
type verdict struct {
	// refusal says why nothing was applied, or is empty.
	refusal string
	// needRestart names the changed settings that only a start applies.
	needRestart []string
}

// reloader runs one reload at a time, whether a signal or a call asks for it.
type reloader struct {
	// calls is nil if the daemon has no files to read.
	calls chan func(verdict)
	last  atomic.Pointer[verdict]
}

// serve may hang on a file, so nothing waits for it to return.
func (r *reloader) serve(ctx context.Context, hangups <-chan os.Signal, apply func() ([]string, error), log *slog.Logger) {
	for {
		var caller func(verdict)
		select {
		case <-ctx.Done():
			return
		case <-hangups:
		case caller = <-r.calls:
		}
		needRestart, err := apply()
		v := verdict{needRestart: needRestart}
		if err != nil {
			// The API's text must be UTF-8, and the file's need not be.
			v.refusal = strings.ToValidUTF8(fmt.Sprintf("%.*s", maxRefusalLength, err), "?")
			log.Error("not reloaded, so the old settings stay", "error", v.refusal)
		}
		r.last.Store(&v)
		if caller != nil {
			caller(v)
		}
	}
}

// addTo puts the last verdict in a status.
func (r *reloader) addTo(status *pb.StatusResponse) {
	last := r.last.Load()
	if last == nil {
		return
	}
	status.ReloadError, status.NeedRestart = last.refusal, last.needRestart
	// The advice of a node that gives no samples is more pressing.
	if last.refusal != "" && status.GetServing() {
		status.Advice = "The last reload was refused, so the old settings stay: mend the files, and reload again."
	}
}

func (s *service) Reload(ctx context.Context, request *pb.ReloadRequest) (*pb.ReloadResponse, error) {
	if s.reloader.calls == nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("this node reads no settings files"))
	}
	reply := make(chan verdict, 1)
	// The turn lasts as long as the reload, even if its caller gives up meanwhile.
	revision, err := s.subjects.settings.begin(ctx, request.IfRevision)
	if err != nil {
		return nil, err
	}
	select {
	case s.reloader.calls <- func(v verdict) { s.subjects.settings.end(); reply <- v }:
	case <-ctx.Done():
		s.subjects.settings.end()
		return nil, whyEnded(ctx)
	}
	select {
	case v := <-reply:
		if v.refusal != "" {
			return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("not reloaded, so the old settings stay: "+v.refusal))
		}
		return &pb.ReloadResponse{NeedRestart: v.needRestart, Revision: revision}, nil
	case <-ctx.Done():
		return nil, whyEnded(ctx)
	}
}
