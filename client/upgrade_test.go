package client

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
)

// Only a pipe carries the client's name.
func TestADaemonWithoutPipesIsAskedForOneAgain(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	_, old := peersamplev1connect.NewSamplerServiceHandler(new(steppingDaemon))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Upgrade") != "" {
			asked.Add(1)
		}
		old.ServeHTTP(w, r)
	}))
	defer server.Close()
	c := newClient(t, "tcp:"+server.Listener.Addr().String())
	for _, pause := range []time.Duration{askAgainAfter, 0} {
		if _, err := c.Sample(2); err != nil {
			t.Fatal(err)
		}
		time.Sleep(pause)
	}
	if asked.Load() < 2 {
		t.Errorf("it was asked %d times", asked.Load())
	}
}
