package server

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
)

// overtaken is an application that stands still after its clear, while something else happens. It then takes once.
type overtaken struct {
	*client.Client
	meanwhile func()
}

var errTookOnce = errors.New("the take has succeeded")

func (o overtaken) TakeQueries(ctx context.Context, answers []peersample.Answer) ([]peersample.Query, error) {
	o.meanwhile()
	if _, err := o.Client.TakeQueries(ctx, answers); err != nil {
		return nil, err
	}
	return nil, errTookOnce
}

func TestADaemonsAnswererLearnsWhatHasHappenedSinceItsClear(t *testing.T) {
	t.Parallel()
	start := func(path string) *rig {
		return newRigAt(t, path, func(s *service) { s.node = startWatchedNode(t).Node })
	}
	r := start(socketPath(t))
	own := newClient(t, "unix:"+r.path)
	answer := func(meanwhile func()) error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		return peersample.AnswerQueries(ctx, overtaken{own, meanwhile}, nil)
	}
	if err := answer(func() {
		check(t, r.client.SetReply(t.Context(), []byte("bridge"), time.Hour))
		check(t, r.client.ClearReply(t.Context()))
	}); !errors.Is(err, peersample.ErrReplyStands) {
		t.Errorf("after a reply that is gone again: %v", err)
	}
	if err := answer(func() { check(t, r.client.ClearReply(t.Context())) }); !errors.Is(err, errTookOnce) {
		t.Errorf("after another answerer has begun: %v", err)
	}
	if err := answer(func() { r.stop(); start(r.path) }); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("after a restart: %v", err)
	}
}
