package server

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

// The call was sent before the reply was set, and a tunnel has kept both it and its hang-up back.
func TestALateTakeQueriesOverridesALaterReply(t *testing.T) {
	r := newRig(t)
	check(t, r.client.SetReply(t.Context(), []byte("blue"), 0))
	code, _ := postJSON(t, r.httpClient(t, false), "TakeQueries", `{"answers":[{"id":1}]}`)
	knownbug.Shows(t, "k40-late-take", r.fake.answers.Load() > 0, "it reached the node, and got %d", code)
}
