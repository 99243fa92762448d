package server

import (
	"errors"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/knownbug"
)

func TestAnAnswererThatIsReplacedJustBeforeARestartGoesOn(t *testing.T) {
	start := func(path string) *rig {
		return newRigAt(t, path, func(s *service) { s.node = startWatchedNode(t).Node })
	}
	r := start(socketPath(t))
	err := peersample.AnswerQueries(t.Context(), overtaken{newClient(t, "unix:"+r.path), func() {
		check(t, r.client.SetReply(t.Context(), []byte("bridge"), time.Hour))
		r.stop()
		start(r.path)
	}}, nil)
	knownbug.Shows(t, "replaced-answerer-outlasts-restart", errors.Is(err, errTookOnce), "its next take gives: %v", err)
}
