package server

import (
	"context"
	"testing"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
)

// A request for a stream that was given up can come after its successor, and its hang-up later still.
func TestALateStreamKeepsNoChangeFromTheLiveOne(t *testing.T) {
	s := new(service)
	ctx := context.WithValue(t.Context(), callKey{}, &call{occupant: occupant{conn: openConn(t)}})
	open := func(text string) (*streamQuery, func()) {
		query := new(streamQuery)
		query.Store(new([]byte(text)))
		return query, s.queries.join("blocks", query)
	}
	set := func(text string, revision uint64) (next uint64, made bool) {
		reply, err := s.SetQuery(ctx, &pb.SetQueryRequest{Name: "blocks", Query: []byte(text), IfRevision: &revision})
		if present, stale := apiconv.DecodeStale(err); stale {
			return present, false
		}
		check(t, err)
		return reply.GetRevision(), true
	}
	live, leave := open("present")
	want := func(text string) {
		t.Helper()
		if got := string(*live.Load()); got != text {
			t.Fatalf("the live stream asks %q, want %q", got, text)
		}
	}
	before, _ := set("", 0)
	_, hangUp := open("stale")
	want("present")
	present, made := set("from before", before)
	if made {
		t.Fatal("a change from before a stream began fits its query")
	}
	set("next", present)
	want("next")
	_, hangUpLater := open("stale too")
	hangUp()
	hangUpLater()
	want("next")
	if leave(); len(s.queries.byName) != 0 {
		t.Error("the name outlives its streams")
	}
}
