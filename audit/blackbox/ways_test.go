package blackbox

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

// A daemon writes two results, and freezes before it answers SetQuery. A reader that waited
// for that call would date the second result after the freeze, and so call its votes stale.
func TestResultsAreReadWhileSetQueryWaits(t *testing.T) {
	t.Chdir(t.TempDir()) // which keeps the socket's name short
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", "api.sock")
	if err != nil {
		t.Fatal(err)
	}
	frozen, thawed := make(chan struct{}), make(chan struct{})
	freeze := sync.OnceFunc(func() { close(frozen) })
	daemon := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/SetQuery") {
			freeze()
			<-thawed
			return
		}
		_, _ = w.Write(envelope(`{"number":"1"}`))
		_ = http.NewResponseController(w).Flush()
		<-frozen
		// It is larger than the trace's buffer, so it shows in the file as soon as it is recorded.
		_, _ = w.Write(envelope(`{"number":"second"}` + strings.Repeat(" ", 1<<17)))
		_ = http.NewResponseController(w).Flush()
		<-thawed
	})}
	var running sync.WaitGroup
	running.Go(func() { _ = daemon.Serve(listener) })
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	trace, err := record.Create(path, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	running.Go(func() { newClient("node", "api.sock", trace).changeQueries(ctx) })
	recorded := false
	for !recorded && sleep(ctx, 10*time.Millisecond) {
		text, _ := os.ReadFile(path)
		recorded = strings.Contains(string(text), "second")
	}
	cancel()
	close(thawed)
	_ = daemon.Close()
	running.Wait()
	if err := trace.Close(); err != nil || !recorded {
		t.Errorf("the second result was recorded during the freeze: %v (%v)", recorded, err)
	}
}
