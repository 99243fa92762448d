package server

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

func (f *fakeNode) ClearReply(context.Context) error { return nil }

// watchedNode is a real node, which tells how each call of TakeQueries has ended.
type watchedNode struct {
	*peersample.Node
	ended chan error
}

func (n watchedNode) TakeQueries(ctx context.Context, answers []peersample.Answer) ([]peersample.Query, error) {
	queries, err := n.Node.TakeQueries(ctx, answers)
	n.ended <- err
	return queries, err
}

func startWatchedNode(t *testing.T) watchedNode {
	node, err := peersample.Start(t.Context(), peersample.Config{Network: "test", Private: true, Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	check(t, err)
	t.Cleanup(func() { node.Close() })
	return watchedNode{node, make(chan error, 4)}
}

// The caller gives a call up and sets a reply, and only then does the call arrive, without its hang-up.
func TestATakeThatOutlivesItsHangUpOverridesNoLaterReply(t *testing.T) {
	for name, callerRestarts := range map[string]bool{"of this run": false, "of an earlier run": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startWatchedNode(t)
			_, daemon := newTCPRig(t, func(s *service) { s.node = node })
			link := &badLink{held: make(chan func())}
			address := link.to(t, daemon)
			c := newClient(t, address)
			take := func(ctx context.Context) error {
				_, err := c.TakeQueries(ctx, nil)
				return err
			}
			check(t, take(t.Context()))
			check(t, <-node.ended)
			deliver := link.giveUp(t, take)
			if callerRestarts {
				c = newClient(t, address)
			}
			check(t, c.SetReply(t.Context(), []byte("blue"), time.Hour))
			deliver()
			if err := <-node.ended; !errors.Is(err, peersample.ErrReplyStands) {
				t.Errorf("the late call gave %v", err)
			}
			if err := take(t.Context()); !errors.Is(err, peersample.ErrReplyStands) {
				t.Errorf("a live call gave %v", err)
			}
			check(t, c.ClearReply(t.Context()))
			check(t, take(t.Context()))
		})
	}
}

func TestOnlyAClearWithThePresentRevisionEndsAReply(t *testing.T) {
	node := startWatchedNode(t)
	r := newRig(t, func(s *service) { s.node = node })
	api := r.grpc(t)
	check(t, r.client.SetReply(t.Context(), []byte("blue"), time.Hour))
	for _, request := range []*pb.SetReplyRequest{{Clear: true}, {Clear: true, IfRevision: new(uint64)}} {
		if _, err := api.SetReply(t.Context(), request); err == nil {
			t.Errorf("%v is taken", request)
		}
	}
	// The numbers are those that callers of release 0.8 send.
	code, reply := postJSON(t, r.httpClient(t, false), "TakeQueries", `{"call":{"caller":"8146","number":"7"}}`)
	if code != http.StatusBadRequest || !strings.Contains(reply, `"failed_precondition","message":"reply_stands`) {
		t.Errorf("%d %v", code, reply)
	}
	code, reply = postJSON(t, r.httpClient(t, false), "SetReply", `{"clear":true,"reply":"cmVk","ifRevision":"0"}`)
	if !strings.Contains(reply, "invalid_argument") {
		t.Errorf("a reply with clear: %d %v", code, reply)
	}
}

func TestAJSONCallerFindsThePresentRevisionInAField(t *testing.T) {
	r := newRig(t)
	_, text := postJSON(t, r.httpClient(t, false), "SetReply", `{"ifRevision":"0"}`)
	var refusal struct {
		Details []struct{ Debug struct{ Revision string } }
	}
	if err := json.Unmarshal([]byte(text), &refusal); err != nil || len(refusal.Details) != 1 {
		t.Fatal(text, err)
	}
	if code, text := postJSON(t, r.httpClient(t, false), "SetReply", `{"ifRevision":"`+refusal.Details[0].Debug.Revision+`"}`); code != http.StatusOK {
		t.Error(code, text)
	}
}
