package server

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
)

// costlyNode's reports each take so long, by a clock that the test keeps.
type costlyNode struct {
	*fakeNode
	cost         time.Duration
	clock, spent *atomic.Int64
}

func (n costlyNode) Status() peersample.Status {
	n.clock.Add(int64(n.cost))
	n.spent.Add(int64(n.cost))
	return n.fakeNode.Status()
}

func (costlyNode) Census() peersample.Census { return peersample.Census{} }

func TestStrangersGetAFixedShareOfTheProcessorAndRecentReplies(t *testing.T) {
	for refusing, handlerOf := range map[string]func(*service) http.Handler{
		"<h1>Refusing</h1>":    func(s *service) http.Handler { return pageHandler(s) },
		"peersample_serving 0": metricsHandler,
	} {
		for _, cost := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond} {
			node := costlyNode{&fakeNode{}, cost, new(atomic.Int64), new(atomic.Int64)}
			s := newService(node, nil, nil)
			s.now = func() time.Duration { return time.Duration(node.clock.Load()) }
			handler := handlerOf(s)
			fetch := func() string {
				reply := httptest.NewRecorder()
				handler.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/", nil))
				return reply.Body.String()
			}
			var strangers sync.WaitGroup
			for range 4 {
				strangers.Go(func() {
					for range 150 {
						node.clock.Add(int64(50 * time.Millisecond))
						fetch()
					}
				})
			}
			strangers.Wait()
			if spent := time.Duration(node.spent.Load()); spent > s.now()*3/100 {
				t.Errorf("replies of %v have taken %v of %v", cost, spent, s.now())
			}
			node.refuse(&peersample.Refusal{Reason: peersample.ErrCutOff})
			if node.clock.Add(int64(oldestRation)); !strings.Contains(fetch(), refusing) {
				t.Errorf("%v after a change, no reply has %q", oldestRation, refusing)
			}
		}
	}
}
