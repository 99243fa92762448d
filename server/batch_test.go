package server

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tessellate/peersample"
)

// watched is a user that tells of each of its rounds.
type watched struct {
	user
	deals func(peersample.Request)
}

func (w *watched) SampleInto(buffer []peersample.Peer, request peersample.Request) (peersample.Round, error) {
	w.deals(request)
	return w.user.SampleInto(buffer, request)
}

func TestPipesWithBatchesOfRequestsTakeTurnsOnOneThread(t *testing.T) {
	const batch = 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var written sync.WaitGroup
	var begun, latest, turns atomic.Int32
	written.Add(1)
	r := newRig(t, func(s *service) {
		s.users.unnamed.user = &watched{s.users.unnamed.user, func(request peersample.Request) {
			begun.Add(1)
			if written.Wait(); latest.Swap(int32(request.Count)) != int32(request.Count) {
				turns.Add(1)
			}
		}}
	})
	for _, request := range []string{`{"count":1}`, `{"count":2}`} {
		send, _ := r.openPipe(t, "Sample", request)
		for range batch - 1 {
			send(request)
		}
	}
	await(t, "both pipes have begun", func() bool { return begun.Load() == 2 })
	postJSON(t, r.httpClient(t, false), "Status", "{}") // by then the server has seen that both have more
	written.Done()
	await(t, "all are served", func() bool { return r.fake.drawn() == 2*batch })
	if turns.Load() < batch/2 {
		t.Errorf("they took %d turns", turns.Load())
	}
}
